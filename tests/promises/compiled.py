"""The C, C++ and Fortran examples under mpiexec, amid faults: python -m tests.promises.compiled.

A running sum of the whole field must equal NumPy's over the accepted steps. A broken promise exits with 1.
"""

import tempfile
from pathlib import Path

import dask.array as da
import numpy as np

import tailrace
from tests.cluster.native import BARE, EXAMPLES, config, drifted, run, running
from tests.promises.neighbours import FAULTS_IN_TURN, strikes
from tests.promises.site import Site
from tests.system import PATIENCE_S

STEPS = 900
"""They last longer than the faults."""


def check(program: Path, directory: Path) -> str:
    with (
        Site(directory, ["a", "b", "c"]) as site,
        running("mpiexec", "-n", "3", program, site.address, str(STEPS), env=BARE) as ranks,
        tailrace.Client(site.address) as client,
    ):
        phi = client.array("phi", timeout=PATIENCE_S)
        summed = tailrace.scan(lambda state, step: (state + step,) * 2, da.zeros_like, phi)
        results = client.submit({"sum": summed[:, ::4, ::4]}).results("sum", timeout=PATIENCE_S)
        first = next(results)
        for _ in strikes(site, client, FAULTS_IN_TURN):
            assert ranks.poll() is None, "the simulation ended before the faults"
        results = [first, *results]
        said = ranks.stdout.read()
        assert ranks.wait(PATIENCE_S) == 0
    assert [result.step for result in results] == list(range(STEPS))
    total, used = 0, 0
    for result, field in zip(results, drifted(STEPS), strict=True):
        if result.status != "skipped":
            total, used = total + field, used + 1
            np.testing.assert_allclose(result.value, total[::4, ::4], rtol=1e-9)
    assert said == f"{used} steps accepted, {STEPS - used} skipped\n"
    return said.strip()


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as built:
        run("cmake", "-S", EXAMPLES, "-B", built, f"-DTailrace_DIR={config('--cmake-dir')[0]}", env=BARE)
        run("cmake", "--build", built, env=BARE)
        for language in ("c", "cpp", "fortran"):
            with tempfile.TemporaryDirectory() as scratch:
                print(f"{language}: {check(Path(built) / f'drift_{language}', Path(scratch))}", flush=True)
