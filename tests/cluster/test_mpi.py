"""The examples under a real mpiexec, on three ranks so that the blocks differ in size."""

import sys

import pytest

from tests.cluster.native import BARE, EXAMPLES, check_drift, config, run
from tests.system import BIN, need


@pytest.fixture(scope="module")
def built(tmp_path_factory):
    need("cmake", "make", "c++", "gfortran", "mpicc", "mpicxx", "mpifort", "mpiexec")
    folder = tmp_path_factory.mktemp("cmake")
    run("cmake", "-S", EXAMPLES, "-B", folder, f"-DTailrace_DIR={config('--cmake-dir')[0]}", env=BARE)
    run("cmake", "--build", folder, "--parallel", "2", env=BARE)
    return folder


def test_python_ranks():
    check_drift(BIN / "mpiexec", "-n", "3", sys.executable, EXAMPLES / "drift.py")


@pytest.mark.parametrize("language", ["c", "cpp", "fortran"])
def test_compiled_ranks(built, language):
    check_drift("mpiexec", "-n", "3", built / f"drift_{language}", env=BARE)
