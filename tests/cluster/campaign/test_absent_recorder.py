"""A recorder and its job that are apart for a while."""

from contextlib import ExitStack, contextmanager, nullcontext

import pytest

import tailrace
from tests.cluster.batch_jobs import RECIPE, bridge_at, put, simulate
from tests.cluster.commands import Command, run, without_scheduler
from tests.promises.harness.processes import paused
from tests.system import PATIENCE_S, eventually

LARGE = "import numpy as np\n" + RECIPE.replace("u[:, 0] > 100", "u[:, :1] * np.ones(250_000)")
OVERFLOW = 24
"""So many of its results are twice as many as a worker has room for."""


@pytest.fixture
def cluster():
    with tailrace.LocalCluster(workers=3, memory_limit="600MB") as cluster:
        yield cluster


@contextmanager
def recorder(cluster, folder, recipe=LARGE):
    (path := folder / "edge.py").write_text(recipe)
    with Command("submit", cluster.address, path, "--keep", folder / "kept") as command:
        command.line("Recording job")
        yield command


@pytest.mark.parametrize("loses_coordinator", [False, True])
def test_every_accepted_step_is_recorded_although_the_recorder_was_killed(
    cluster, client, tmp_path, loses_coordinator
):
    with recorder(cluster, tmp_path) as first:
        first.process.kill()
    with bridge_at(cluster.address, 0) as bridge:
        put(bridge, range(OVERFLOW))
        if loses_coordinator:
            placement = client.job("edge").directory.placement
            address = placement.members[placement.jobs[-1].by_name()["high"].coordinators[0]].address
            next(worker for worker in cluster.workers if worker.address == address).kill()
        with recorder(cluster, tmp_path) as second:
            bridge.close()
            assert second.wait() == 0
    for rows in tailrace.open_results(tmp_path / "kept").values():
        assert list(rows.status.values) == ["ok"] * OVERFLOW


def test_captures_that_displace_each_other_before_they_are_whole_are_all_saved(cluster, tmp_path):
    """Each takes 5 MB, so that an analysis holds at most 16. Here 18 are growing at once."""
    capture = "tailrace.capture(u[:, :1] * np.ones(16_000), when=u[:, 0] % 2 == 1, after=36)"
    with recorder(cluster, tmp_path, LARGE.replace("u[:, :1] * np.ones(250_000)", capture)) as command:
        simulate(cluster.address, range(40))
        assert command.wait() == 0
    assert len(list((tmp_path / "kept/captures/high").glob("*.zarr"))) == 20


@pytest.mark.slow
def test_an_unsaved_capture_keeps_its_room_and_the_next_run_starts_once_it_is_saved(tmp_path):
    """The next run's job fits in this limit, but not beside the unsaved capture."""
    capture = "tailrace.capture(u[:, :1] * np.ones(1_000_000), when=u[:, 0] == 15, before=15)"
    recipe = LARGE.replace("u[:, :1] * np.ones(250_000)", capture)
    with (
        tailrace.LocalCluster(1, memory_limit="564MB") as cluster,
        tailrace.Client(cluster.address) as client,
    ):
        with recorder(cluster, tmp_path, recipe) as first:
            first.process.kill()
        simulate(cluster.address, range(16))
        # Only a job that is over could be made to give up its captures.
        eventually(lambda: client.job("edge").directory.placement.jobs[-1].is_over)
        with bridge_at(cluster.address, 16) as bridge:
            eventually(lambda: len(client.job("edge").present_listing().compiled_runs) == 2)
            assert not bridge.wait_for_analysis(2)
            with recorder(cluster, tmp_path, recipe) as second:
                put(bridge, [16])
                bridge.close()
                assert second.wait() == 0
    assert len(list((tmp_path / "kept/captures/high").glob("step-15-*.zarr"))) == 1


@pytest.mark.parametrize("lacks_scheduler", [False, True])
def test_a_job_goes_on_without_a_recorder_that_was_stopped_on_purpose(
    cluster, client, tmp_path, lacks_scheduler
):
    with (
        recorder(cluster, tmp_path) as first,
        without_scheduler(cluster) if lacks_scheduler else nullcontext(),
    ):
        first.process.terminate()
        first.wait()
    if lacks_scheduler:
        cluster.restart_scheduler()
    with bridge_at(cluster.address, 0) as bridge:
        put(bridge, range(OVERFLOW))
        results = client.job("edge").results("high", start=OVERFLOW - 1, timeout=PATIENCE_S)
        assert next(results).status == "ok"


def test_a_recorder_waits_for_its_workers_and_no_other_job_takes_their_place(cluster, tmp_path):
    with recorder(cluster, tmp_path) as command, ExitStack() as stack:
        with paused([worker.pids[0] for worker in cluster.workers]):
            cluster.restart_scheduler()
            cluster._start_worker(None)
            with tailrace.Client(cluster.address) as client:
                eventually(lambda: "may hold the only copies" in client.status().waiting_for)
            other = stack.enter_context(
                Command("submit", cluster.address, tmp_path / "edge.py", "--name", "other")
            )
        assert other.wait() == 0
        eventually(lambda: run("status", cluster.address)[1].count("edge"))
        simulate(cluster.address, range(2))
        assert command.wait() == 0
    assert list(tailrace.open_results(tmp_path / "kept")["sum"].value) == [0, 1]
