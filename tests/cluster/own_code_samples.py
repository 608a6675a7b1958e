"""Batch jobs of a recipe whose states hang on an analyst's own functions, classes, modules and files.

`python tests/cluster/own_code_samples.py NAME` writes the sample NAME.tar.xz with the Tailrace that runs it.
Version 0.5.0 needs the recipe's folder on `PYTHONPATH`. A name that begins with `lookups` gets that recipe.
"""

import os
import shutil
import subprocess
import sys
import tempfile
from contextlib import chdir
from pathlib import Path
from unittest import mock

import numpy as np

import tailrace

RECIPE_FOLDER = Path(__file__).resolve().parents[1] / "unit/samples/own-code-recipe"
LOOKUPS_FOLDER = RECIPE_FOLDER.with_name("lookups-recipe")
RESTART = 3


def batch_job(folder, steps, workers=1, recipe="edge.py", **variables):
    """Runs the folder's recipe on a new cluster that starts there. The last step is a checkpoint.

    It returns each analysis' rows for those steps.
    """
    arrays = {"u": tailrace.Block((4,), (0,), (4,), "float64")}
    with (
        chdir(folder),
        mock.patch.dict(os.environ, SAMPLE_GAIN="6", **variables),
        tailrace.LocalCluster(workers, memory_limit="16GB") as cluster,
    ):
        command = [sys.executable, "-m", "tailrace", "submit", cluster.address, recipe, "--keep", "kept"]
        with subprocess.Popen(command) as recorder:
            try:
                with tailrace.Bridge(
                    cluster.address, rank=0, size=1, arrays=arrays, first_step=steps[0]
                ) as bridge:
                    for step in steps:
                        assert bridge.wait_for_analysis(120)
                        values = {"u": np.arange(4.0) + step**2}
                        receipt = bridge.put(values, time=float(step), checkpoint=step == steps[-1])
                        assert receipt.wait(60) == "accepted"
                assert recorder.wait(120) == 0
            finally:
                recorder.kill()
        return {
            name: rows.sel(step=list(steps)).load() for name, rows in tailrace.open_results("kept").items()
        }


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        folder = Path(scratch, "recipe")
        if Path(sys.argv[1]).name.startswith("lookups"):
            sys.path.append(str(shutil.copytree(LOOKUPS_FOLDER, folder) / "library"))
            batch_job(folder, range(RESTART), PYTHONPATH=sys.path[-1])
        else:
            batch_job(shutil.copytree(RECIPE_FOLDER, folder), range(RESTART))
        shutil.make_archive(os.path.abspath(sys.argv[1]), "xztar", Path(scratch, "recipe/kept"))
