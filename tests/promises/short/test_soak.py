"""The recorder's command, on a small load."""

from tests.checker import logs
from tests.promises.harness.processes import Python


def test_jobs_come_and_go_through_a_kill_and_a_restart(tmp_path):
    load = ("--ranks", 4, "--chunk-bytes", 4096, "--period", 0.1)
    faults = ("--seconds", 1, "--faults", "kill", "scheduler-restarted")
    with Python("-m", "tests.promises.soak", tmp_path / "run", *load, *faults, "--allow-queueing") as soak:
        assert soak.process.wait() == 0
    _, record = logs.load([tmp_path])
    assert any(visit.cancelled for visit in record.visits)
