"""The pause between two starts of a role."""

from unittest import mock

from tailrace.pool import processes
from tailrace.pool.folder import PoolFolder


def test_only_a_start_for_the_same_task_has_to_wait(tmp_path):
    own = processes.Processes(PoolFolder(tmp_path), "m1", "cluster", "a", False)
    with (
        mock.patch.object(processes, "starting") as starting,
        mock.patch.object(processes, "_born", return_value=None),
        mock.patch.object(processes, "time", monotonic=lambda: 100.0),
    ):
        for task in "first", "first", "second", "third":
            own.start("job flux", print, task=task)
    assert starting.start_unwatched.call_count == 3
