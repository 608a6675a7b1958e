"""The examples under a real mpiexec, on three ranks so that the blocks differ in size."""

import sys

import pytest

import tailrace
from tests.cluster.native import BARE, EXAMPLES, check_drift, config, drifted, run, running
from tests.system import BIN, PATIENCE_S, need


@pytest.fixture(scope="module")
def built(tmp_path_factory):
    need("cmake", "make", "c++", "gfortran", "mpicc", "mpicxx", "mpifort", "mpiexec")
    folder = tmp_path_factory.mktemp("cmake")
    run("cmake", "-S", EXAMPLES, "-B", folder, f"-DTailrace_DIR={config('--cmake-dir')[0]}", env=BARE)
    run("cmake", "--build", folder, "--parallel", "2", env=BARE)
    return folder


def test_python_ranks():
    check_drift(BIN / "mpiexec", "-n", "3", sys.executable, EXAMPLES / "drift.py")


def test_two_trainers_learn_the_stencil_from_a_sharded_stream():
    launch = BIN / "mpiexec", "-n"
    with (
        tailrace.LocalCluster(workers=2) as cluster,
        running(*launch, "3", sys.executable, EXAMPLES / "drift.py", cluster.address, "8") as ranks,
        running(*launch, "2", sys.executable, EXAMPLES / "train.py", cluster.address) as trainers,
    ):
        output = trainers.stdout.read()
        assert (trainers.wait(PATIENCE_S), ranks.wait(PATIENCE_S)) == (0, 0)
    assert output.endswith("stencil: [[0.0, 0.5, 0.0], [0.25, 0.25, 0.0], [0.0, 0.0, 0.0]]\n")


@pytest.mark.parametrize("language", ["c", "cpp", "fortran"])
def test_compiled_ranks(built, language):
    check_drift("mpiexec", "-n", "3", built / f"drift_{language}", env=BARE)


@pytest.mark.parametrize("language", ["c", "fortran"])
def test_compiled_ranks_say_which_run_they_follow(built, tmp_path, language):
    """Two runs write a checkpoint for step 10, so only its id tells which one the third goes on from."""

    def recipe(arrays):
        return {"mean": tailrace.time_average(arrays["phi"].mean(axis=1))}

    with tailrace.LocalCluster(workers=1) as cluster, tailrace.Client(cluster.address) as client:
        job = client.submit(recipe, "wave")
        for folder, steps in ("kept", "10"), ("other", "10"), ("kept", "12"):
            (tmp_path / folder).mkdir(exist_ok=True)
            command = "mpiexec", "-n", "2", built / f"restart_{language}", cluster.address, steps
            run(*command, env=BARE, cwd=tmp_path / folder)
        first, _, restart = job.present_listing().history.segments
        assert (restart.first_step, restart.follows) == (10, first.run)


def test_steering_halts_a_fortran_run_that_blows_up(built):
    with tailrace.LocalCluster(workers=1) as cluster:
        command = ("mpiexec", "-n", "3", built / "drift_fortran", cluster.address, "1200", "2")
        with running(*command, env=BARE) as ranks:
            blown_up = int(run(sys.executable, EXAMPLES / "guard.py", cluster.address).split()[1])
            said, totals = ranks.stdout.read().splitlines()
            assert ranks.wait(PATIENCE_S) == 0
    assert blown_up >= next(step for step, phi in enumerate(drifted(9)) if 2**step * phi.max() >= 10)
    assert said.startswith("halted after step") and blown_up <= int(said.split()[-1]) < 1199, totals
