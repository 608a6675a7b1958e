"""The pause between two starts of a role."""

from inspect import signature
from unittest import mock

from tailrace.pool import hosting, processes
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


def test_each_submit_of_a_name_and_the_rest_of_each_is_a_task_of_its_own(tmp_path):
    own = mock.create_autospec(processes.Processes, instance=True)
    own.running.return_value = set()
    home = hosting.Home(PoolFolder(tmp_path), "a", tmp_path, own, "127.0.0.1", None)
    home._description, home._report = mock.Mock(), mock.Mock()
    with mock.patch.object(hosting.listings, "submitted", list), mock.patch.object(hosting.contact, "write"):
        for job_id in "first", "second":
            job = mock.Mock(id=job_id, keep="kept")
            for wanted in {"flux": job}, {}:
                home._given = {"flux": job}
                home._serve_jobs(mock.MagicMock(), wanted, {})
    starts = [signature(own.start).bind(*call.args, **call.kwargs) for call in own.start.call_args_list]
    assert len({start.arguments.get("task") for start in starts}) == 4


def test_a_recorder_that_has_handed_over_does_not_pass_for_its_successors_successor(tmp_path):
    (pool := PoolFolder(tmp_path)).lay_out()
    (pool.processes / "m1").mkdir()
    first, second = (processes.Processes(pool, machine, "cluster", "a", False) for machine in ("m1", "m2"))
    with (
        mock.patch.object(processes, "starting", start_unwatched=lambda _: 1),
        mock.patch.object(processes, "_born", return_value=1),
        mock.patch("psutil.Process"),
    ):
        first.start("job flux", print)
        assert second.started_on("m1") == {"job flux"}
        first.retire("job flux")
        assert not second.started_on("m1")
