"""For the same calls, analysts get what BP5's files hold."""

import sys

import adios2
import numpy as np
import pytest

from tests.cluster.native import adios2_random, run
from tests.cluster.native.adios2_random import COLUMNS, FIELDS, STEPS
from tests.cluster.native.engine import python_command, submitted
from tests.cluster.playing import published, values


def analyses(arrays):
    """It works alike on a run's arrays, and on one step of the files with a time axis before its fields."""
    e = arrays["e"]
    return {
        "small": arrays["small"][:, :],
        "cube": arrays["cube"][:, :],
        "sample": arrays["large"][:, ::1009],
        "large": arrays["large"].sum(axis=1),
        "rows": (e["x"] * e["id"]).sum(),
    }


def column_in(file, name):
    """ADIOS2's Python layer cannot read an array without elements."""
    return file.read(name) if all(file.inquire_variable(name).shape()) else np.empty(0)


def steps_in(folder):
    for path in sorted(folder.glob("*.bp")):
        with adios2.Stream(str(path), "r") as file:
            for _ in file.steps():
                if not file.available_variables():  # The file was created empty.
                    continue
                arrays = {name: file.read(name)[None] for name in FIELDS}
                arrays["e"] = {name.removeprefix("e/"): column_in(file, name) for name in COLUMNS}
                yield file.read("time").item(), analyses(arrays)


@pytest.mark.parametrize("seed", range(12))
def test_random_calls_give_what_the_files_hold(seed, environment, cluster, client, tmp_path):
    program, options = [adios2_random.__file__, str(seed)], {"env": environment, "cwd": tmp_path}
    run(sys.executable, *program, **options)
    times, expected = zip(*steps_in(tmp_path), strict=True)
    assert len(times) == STEPS
    with submitted(client, analyses, f"seed-{seed}") as job:
        run(*python_command(program, 1 + seed % 3, {"Address": cluster.address, "Particles": "e"}), **options)
        found = published(job.latest())
    for name, results in found.items():
        assert tuple(result.time for result in results) == times
        for value, step in zip(values(results), expected, strict=True):
            np.testing.assert_array_equal(value, np.squeeze(step[name]), name, strict=True)
