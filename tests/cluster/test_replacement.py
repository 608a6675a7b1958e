"""A whole cluster is replaced under a running simulation, and nobody submits or reads anew."""

import re
import shutil
import signal
import threading
from contextlib import ExitStack, suppress
from itertools import pairwise

import numpy as np
import psutil
import pytest

import tailrace
from tailrace.campaign import files
from tailrace.dashboard.monitor import Monitor
from tailrace.net import contact
from tailrace.protocol.control.jobs import COORDINATOR
from tailrace.protocol.control.status import LAST_COPIES
from tailrace.protocol.state_machine import TICK_S
from tailrace.protocol.timeouts import TIMEOUTS
from tailrace.recording.recorder import Recorder
from tests.cluster.commands import Command, run
from tests.promises.harness.processes import paused, send
from tests.system import PATIENCE_S, eventually

RANKS, MOST_STEPS, CHECKPOINT_EVERY = 2, 4096, 10
RECIPE = """
import tailrace

def analyses(arrays):
    u = arrays["u"]
    counts = tailrace.scan(lambda n, step: (n + step, n + step), lambda step: step * 0, u)
    return {"counts": counts, "at": u.sum(axis=1), "mean": tailrace.time_average(u * 1.0)}
"""


class Allocation(ExitStack):
    """A scheduler and its workers."""

    def __init__(self, path, *options, workers=2):
        super().__init__()
        self.scheduler = self.enter_context(Command("scheduler", "--contact-file", path, *options))
        self.scheduler.line("listening")
        self.workers = self.enter_context(Command("worker", path, "--count", workers))

    def send(self, number):
        send(number, [process.pid for own in (self.scheduler, self.workers) for process in own.family()])

    def kill(self):
        self.send(signal.SIGSTOP)  # No stand-in is to see the others die.
        self.send(signal.SIGKILL)


class Simulation(threading.Thread):
    """Each rank's block is 1 at the step's number. So a sum over time shows which steps it has, how often."""

    def __init__(self, path):
        super().__init__()
        self.receipts, self._has_ended = [], threading.Event()
        self.must_redistribute = False
        self._blocks = [
            tailrace.Block((RANKS, MOST_STEPS), (n, 0), (1, MOST_STEPS), "int32") for n in range(RANKS)
        ]
        self.bridges = [
            tailrace.Bridge(path, rank=rank, size=RANKS, arrays={"u": block})
            for rank, block in enumerate(self._blocks)
        ]

    def run(self):
        while not self._has_ended.wait(0.1):
            if self.must_redistribute:
                self.must_redistribute = False
                for bridge, own in zip(self.bridges, self._blocks, strict=True):
                    bridge.redistribute({"u": own})
            step = len(self.receipts)
            block, is_marked = (
                np.int32(np.arange(MOST_STEPS) == step)[None],
                (step + 1) % CHECKPOINT_EVERY == 0,
            )
            self.receipts.append(
                [
                    own.put({"u": block}, time=float(step), checkpoint=is_marked, wait=False)
                    for own in self.bridges
                ]
            )

    def steps(self, status):
        return [step for step, own in enumerate(self.receipts) if any(n.status == status for n in own)]

    def await_skip(self):
        """Waits until it has skipped ten steps in a row, and so has put all that it had promised."""
        first = len(self.receipts)
        eventually(
            lambda: (
                len(self.receipts) > first + 10
                and all(n.status == "skipped" for own in self.receipts[-10:] for n in own)
            )
        )

    def __enter__(self):
        assert all(bridge.wait_for_analysis(PATIENCE_S) for bridge in self.bridges)
        self.start()
        return self

    def __exit__(self, *_):
        self._has_ended.set()
        self.join()
        for bridge in self.bridges:
            bridge.close()


class Reader(threading.Thread):
    """A plain loop over a job's results."""

    def __init__(self, job, analysis):
        super().__init__(daemon=True)
        self.results, self.error, self._source = [], None, job.results(analysis)
        self.start()

    def run(self):
        try:
            self.results.extend(self._source)
        except Exception as error:
            self.error = error

    def values_by_run(self):
        assert self.error is None
        found = {}
        for result in (result for result in self.results[:] if result.status == "ok"):
            found.setdefault(result.run, []).append(result)
        return list(found.values())

    def await_values(self, runs, count=5):
        eventually(lambda: len(found := self.values_by_run()) >= runs and len(found[runs - 1]) >= count)
        return self.values_by_run()[runs - 1]


def check_coverage(step, value, since, reason, skipped):
    """Returns the steps that the value has. Each other one is in a gap that it names, or has no result."""
    gaps = re.findall(r"steps? (?:from )?(\d+)(?: to (\d+))?", reason.partition("the value lacks")[2])
    lacking = {n for first, last in gaps for n in range(int(first), int(last or first) + 1)}
    covered = set(range(since, step + 1)) - lacking - set(skipped)
    np.testing.assert_array_equal(value, [np.isin(np.arange(MOST_STEPS), list(covered))] * RANKS)
    return covered


def check_reader(reader):
    skipped = [result.step for result in reader.results if result.status == "skipped"]
    assert all(one.step < other.step for one, other in pairwise(reader.results))
    assert {result.status for result in reader.results} <= {"ok", "skipped"}
    for result in (result for own in reader.values_by_run() for result in own):
        covered = check_coverage(result.step, result.value, result.since, result.reason, skipped)
    return covered


def check_rows(directory):
    """Returns the last row that has a value."""
    rows = tailrace.open_results(directory)["counts"]
    assert rows.step.values.tolist() == list(range(int(rows.step[-1]) + 1))
    skipped = rows.step.values[rows.status.isin(["skipped", "lost"])]
    for row in (rows.sel(step=step) for step in rows.step.values[rows.status == "ok"]):
        check_coverage(int(row.step), row.value.values, int(row.since), row.reason.item(), skipped)
    return row


def has_recipes(path):
    """A file without recipes has only its first line."""
    with suppress(FileNotFoundError):
        return any(own.read_bytes().partition(b"\n")[2] for own in contact.log_folder(path).glob("recipes-*"))
    return has_recipes(path)


@pytest.fixture
def stack():
    with ExitStack() as stack:
        yield stack


@pytest.fixture
def path(tmp_path):
    (tmp_path / "edge.py").write_text(RECIPE)
    return tmp_path / "contact.json"


def last_save(directory):
    states = files.read_history(directory / "states").snapshots
    return max((state.state_version for state in states if state.analysis == "counts"), default=-1)


@pytest.mark.slow
def test_a_simulation_runs_on_through_a_retired_a_killed_and_a_given_up_cluster(stack, path, tmp_path):
    kept, cluster = tmp_path / "kept", stack.enter_context(Allocation(path))
    recorder = stack.enter_context(Command("submit", path, tmp_path / "edge.py", "--keep", kept))
    recorder.line("Recording job")
    watch = stack.enter_context(Command("watch", path, "edge", "--analysis", "at"))
    client = stack.enter_context(tailrace.Client(path))
    monitor = stack.enter_context(Monitor(stack.enter_context(tailrace.Client(path))))
    with Simulation(path) as simulation:
        reader = Reader(client.job("edge"), "counts")
        reader.await_values(runs=1)

        cluster.send(signal.SIGTERM)
        simulation.await_skip()
        eventually(
            lambda: not simulation.steps("pending") and last_save(kept) == simulation.steps("accepted")[-1]
        )
        accepted = simulation.steps("accepted")
        cluster.kill()
        cluster = stack.enter_context(Allocation(path))
        first = reader.await_values(runs=2)[0]
        assert check_reader(reader) >= set(accepted)

        for runs, end in enumerate([Allocation.kill, lambda own: own.send(signal.SIGSTOP)], 3):
            live_step = len(simulation.receipts)
            eventually(lambda step=live_step: last_save(kept) > step)  # The ranks have then caught up.
            end(frozen := cluster)
            simulation.await_skip()
            replaced_at = max(simulation.steps("pending"))
            consent = () if end is Allocation.kill else ("--lost-timeout", 16)
            cluster = stack.enter_context(Allocation(path, *consent))
            assert end is Allocation.kill or eventually(
                lambda: "`tailrace give-up`" in run("status", path)[1]
            )
            saved, first = last_save(kept), reader.await_values(runs)[0]
            assert (first.since, first.value[0, saved]) == (0, 1)
            # The ranks had promised steps beyond the cluster's end, and have given those to the new one.
            assert first.step < replaced_at
            eventually(lambda first=first: first.step in simulation.steps("accepted"))

        frozen.send(signal.SIGCONT)
        frozen.workers.line("starts again, empty")
        eventually(lambda: len(client.status().workers) == 4)
        last = reader.await_values(runs=4, count=len(reader.values_by_run()[-1]) + 5)[-1]
        assert watch.line(f"step {last.step} ")
        eventually(lambda: min(panel.step or 0 for panel in monitor.snapshot().panels) >= last.step)
    assert recorder.wait() == 0
    assert len(reader.values_by_run()) == 4
    check_reader(reader)
    assert check_rows(kept).step == simulation.steps("accepted")[-1]


@pytest.mark.slow
def test_a_frozen_cluster_loses_nothing_to_a_new_one_that_has_no_consent(stack, path, tmp_path):
    frozen, client = stack.enter_context(Allocation(path)), stack.enter_context(tailrace.Client(path))
    assert run("submit", path, tmp_path / "edge.py")[0] == 0
    with Simulation(path) as simulation:
        reader = Reader(client.job("edge"), "counts")
        reader.await_values(runs=1)
        with paused([process.pid for process in frozen.workers.family()]):
            frozen.scheduler.process.kill()
            frozen.scheduler.process.wait()
            stack.enter_context(Allocation(path))
            # This is longer than any wait that a cluster ends by itself.
            longest_s = (TIMEOUTS.minority + TIMEOUTS.rejoin) * TICK_S
            with tailrace.Client(path) as other:
                eventually(lambda: any(silence.seconds > longest_s for silence in other.status().silent))
                assert other.status().waiting_for.endswith(LAST_COPIES)
        woken_at = len(simulation.receipts)
        eventually(lambda: reader.values_by_run()[-1][-1].step > woken_at)
    eventually(lambda: reader.values_by_run()[-1][-1].step == simulation.steps("accepted")[-1])
    assert len(reader.values_by_run()) == 1
    assert check_reader(reader) == set(simulation.steps("accepted"))


def test_a_recipe_without_a_directory_starts_afresh_says_so_and_gives_way_to_a_submit(stack, path, tmp_path):
    cluster, client = stack.enter_context(Allocation(path)), stack.enter_context(tailrace.Client(path))
    assert run("submit", path, tmp_path / "edge.py", "--priority", 3)[0] == 0
    with Simulation(path) as simulation:
        reader = Reader(client.job("edge"), "counts")
        before = reader.await_values(runs=1)
        eventually(lambda: has_recipes(path))
        eventually(lambda: len(simulation.receipts) > 20)
        cluster.kill()
        simulation.await_skip()
        held = simulation.steps("pending")
        # Each rank promises steps ahead by itself, so one may hold a few that the other has skipped.
        whole = max(set(held).difference(simulation.steps("skipped")))
        stack.enter_context(Allocation(path))
        first = reader.await_values(runs=2)[0]
        eventually(lambda: whole in simulation.steps("accepted"))
        eventually(lambda: not set(simulation.steps("pending")).intersection(range(whole, held[-1] + 1)))
        assert not set(simulation.steps("accepted")).intersection(range(whole + 1, held[-1] + 1))
        assert first.since == first.step > before[-1].step
        assert "starts afresh" in first.reason
        assert run("submit", path, tmp_path / "edge.py", "--priority", 3)[0] == 0
        assert [(own.name, own.priority) for own in client.status().jobs] == [("edge", 3)]
        assert run("submit", path, tmp_path / "edge.py")[0] == 0
        assert "is running: pass --replace" in run("submit", path, tmp_path / "edge.py")[2]
    check_reader(reader)
    eventually(lambda: client.status().run.accepted == len(simulation.steps("accepted")))


@pytest.mark.parametrize("ending", ["cancelled", "stopped", "without its contact file"])
def test_no_recipe_comes_back_that_somebody_has_ended(stack, path, ending):
    cluster = stack.enter_context(Allocation(path, workers=1))
    with tailrace.Client(path) as client:
        job = client.submit(lambda arrays: {"all": arrays["u"]}, name="edge")
        eventually(lambda: has_recipes(path))
        if ending == "cancelled":
            job.cancel()
            eventually(lambda: not has_recipes(path))
        elif ending == "stopped":
            client.stop_cluster()
            assert cluster.scheduler.wait() == 0
    cluster.kill()
    if ending == "without its contact file":
        path.unlink()
    stack.enter_context(Allocation(path, workers=1))
    with tailrace.Client(path) as client:
        assert client.jobs() == []
    eventually(lambda: not has_recipes(path))


@pytest.mark.parametrize(
    "lost",
    [
        "a rank's holders",
        "the coordinators",
        pytest.param("a rank's holders and the files", marks=pytest.mark.slow),
    ],
)
def test_a_state_whose_holders_are_both_killed_goes_on_from_its_last_save(stack, path, tmp_path, lost):
    cluster = stack.enter_context(tailrace.LocalCluster(workers=4))
    client, kept = stack.enter_context(tailrace.Client(cluster.address)), tmp_path / "kept"
    recorder = stack.enter_context(Command("submit", cluster.address, tmp_path / "edge.py", "--keep", kept))
    recorder.line("Recording job")
    with Simulation(cluster.address) as simulation:
        eventually(lambda: last_save(kept) >= 0)
        client.jobs()
        placement = client.directory.placement
        pipeline = placement.running()[0].by_name()["counts"]
        holders = placement.holders(COORDINATOR if "coordinators" in lost else 1, pipeline)
        ports = {contact.split(placement.members[n].address)[1] for n in holders}
        pids = [pid for worker in cluster.workers if listens_on(worker.pids[0], ports) for pid in worker.pids]
        with paused([recorder.process.pid]):
            if "files" in lost:
                for folder in (kept / "states").glob("step-*"):
                    shutil.rmtree(folder)
            # The state must be ahead of its last save, or it would go on without any gap.
            eventually(lambda: max(simulation.steps("accepted")) > last_save(kept) + CHECKPOINT_EVERY)
            send(signal.SIGSTOP, pids)
            send(signal.SIGKILL, pids)
            saved, killed_at = last_save(kept), len(simulation.receipts)
            eventually(lambda: max(simulation.steps("accepted")) > killed_at + 20)
        eventually(lambda: last_save(kept) > killed_at + 20)
    assert recorder.wait() == 0
    last = check_rows(kept)
    if "files" in lost:
        assert last.since > saved
    else:
        assert (last.since, last.value[0, saved]) == (0, 1)
        assert "the value lacks step" in last.reason.item()
    mean = tailrace.open_results(kept)["mean"].sel(step=last.step)
    skipped = tailrace.open_results(kept)["mean"].status.isin(["skipped", "lost"]).values.nonzero()[0]
    check_coverage(int(mean.step), mean.value.values > 0, int(mean.since), mean.reason.item(), skipped)
    np.testing.assert_allclose(mean.value.values.sum(axis=1), 1)


def write_slow_recipe(folder):
    """Returns two paths. While the first exists, the command hangs in the file, and makes the second."""
    hold, held = folder / "hold", folder / "held"
    (folder / "edge.py").write_text(
        "import os, sys, time\n"
        f"while 'submit' in sys.argv and os.path.exists({str(hold)!r}):\n"
        f"    open({str(held)!r}, 'w').close()\n"
        "    time.sleep(0.05)\n" + RECIPE
    )
    return hold, held


@pytest.mark.slow
def test_a_recorder_that_is_signalled_as_it_starts_saves_the_steps_of_a_job_that_goes_on(
    stack, path, tmp_path
):
    kept, (hold, held) = tmp_path / "kept", write_slow_recipe(tmp_path)
    cluster, command = stack.enter_context(Allocation(path)), ("submit", path, tmp_path / "edge.py")
    (first := stack.enter_context(Command(*command, "--keep", kept))).line("Recording job")
    with Simulation(path) as simulation:
        first.line("Saved the states")
        first.process.kill()
        hold.touch()
        recorder = stack.enter_context(Command(*command, "--keep", kept))
        eventually(lambda: held.exists() and simulation.steps("accepted")[-1] > last_save(kept))
        recorder.process.terminate()
        cluster.send(signal.SIGTERM)
        hold.unlink()
        recorder.wait()
        is_saved = last_save(kept) >= simulation.steps("accepted")[-1]
        cluster.kill()
    assert is_saved


@pytest.mark.slow
def test_it_does_so_on_a_new_cluster_whose_scheduler_has_just_died(stack, path, tmp_path):
    kept, (hold, held) = tmp_path / "kept", write_slow_recipe(tmp_path)
    old, command = stack.enter_context(Allocation(path)), ("submit", path, tmp_path / "edge.py")
    (first := stack.enter_context(Command(*command, "--keep", kept))).line("Recording job")
    with Simulation(path) as simulation:
        first.line("Saved the states")
        old.send(signal.SIGTERM)
        first.process.terminate()
        first.wait()
        old.kill()
        hold.touch()
        cluster = stack.enter_context(Allocation(path))
        recorder = stack.enter_context(Command(*command, "--keep", kept))
        eventually(lambda: held.exists() and simulation.steps("accepted")[-1] > last_save(kept) + 5)
        cluster.scheduler.process.kill()
        cluster.workers.process.terminate()
        send(signal.SIGTERM, [process.pid for process in recorder.family()])
        assert recorder.wait() == 128 + signal.SIGINT
        simulation.await_skip()
        assert last_save(kept) == simulation.steps("accepted")[-1]
        cluster.kill()
    assert check_rows(kept).step == last_save(kept)


@pytest.mark.parametrize("cluster_has", ["nothing", "no worker", "no such job"])
def test_sigterm_ends_a_starting_recorder_that_has_nothing_to_save(stack, path, tmp_path, cluster_has):
    kept, (hold, held) = tmp_path / "kept", write_slow_recipe(tmp_path)
    Recorder(kept).close()
    if cluster_has == "no worker":
        stack.enter_context(Command("scheduler", "--contact-file", path)).line("listening")
    elif cluster_has == "no such job":
        stack.enter_context(Allocation(path))
        client = stack.enter_context(tailrace.Client(path))
        eventually(lambda: client.status().workers)
    hold.touch()
    with Command("submit", path, tmp_path / "edge.py", "--keep", kept, "--timeout", 86400) as recorder:
        eventually(held.exists)
        recorder.process.terminate()
        assert recorder.wait() == 128 + signal.SIGINT
    assert cluster_has != "no such job" or not client.jobs()


def listens_on(pid, ports):
    return any(
        own.status == "LISTEN" and own.laddr.port in ports for own in psutil.Process(pid).net_connections()
    )


@pytest.mark.parametrize("is_edited", [False, pytest.param(True, marks=pytest.mark.slow)])
def test_a_batch_script_repeats_its_submit_after_the_recorder_was_killed_too(
    stack, path, tmp_path, is_edited
):
    kept, cluster = tmp_path / "kept", stack.enter_context(Allocation(path))
    command = ("submit", path, tmp_path / "edge.py", "--keep", kept)
    with Command(*command) as recorder:
        recorder.line("Recording job")
        simulation = Simulation(path)
        with simulation:
            recorder.line("Saved the states")  # Only that says that the rows are on disk too.
            recorder.process.kill()
            cluster.kill()
            saved = last_save(kept)
            (tmp_path / "edge.py").write_text(RECIPE.replace('"at"', '"new"' if is_edited else '"at"'))
            stack.enter_context(Allocation(path))
            with tailrace.Client(path) as client:
                first = next(own for own in client.job("edge").results("counts") if own.status == "ok")
            (successor := stack.enter_context(Command(*command))).line("Recording job")
            submitted_at = len(simulation.receipts)
            eventually(lambda: last_save(kept) > submitted_at)
            eventually(lambda: not is_edited or "new" in tailrace.open_results(kept))
    assert successor.wait() == 0
    last = check_rows(kept)
    assert (last.since, last.value[0, saved], last.step) == (0, 1, simulation.steps("accepted")[-1])
    assert tailrace.open_results(kept)["counts"].status.sel(step=first.step) == "ok"


@pytest.mark.parametrize("misses_a_leg", [False, True])
def test_a_lower_recipe_that_is_late_on_the_new_cluster_skips_the_steps_that_a_higher_one_gets(
    stack, path, tmp_path, misses_a_leg
):
    (tmp_path / "late.py").write_text(
        "import os, time\n"
        "def analyses(arrays):\n"
        f"    while os.path.exists({str(hold := tmp_path / 'hold')!r}):\n"
        "        time.sleep(0.05)\n"
        "    return {'at': arrays['u'].sum(axis=1)}\n"
    )
    cluster, client = stack.enter_context(Allocation(path)), stack.enter_context(tailrace.Client(path))
    assert run("submit", path, tmp_path / "edge.py", "--priority", 1)[0] == 0
    assert run("submit", path, tmp_path / "late.py")[0] == 0
    with Simulation(path) as simulation:
        higher, lower = (Reader(client.job(name), "at") for name in ("edge", "late"))
        lower.await_values(runs=1)
        eventually(lambda: has_recipes(path))
        cluster.kill()
        hold.touch()
        simulation.await_skip()
        stack.enter_context(Allocation(path))
        first, *_, last = higher.await_values(runs=2, count=10)
        if misses_a_leg:
            simulation.must_redistribute = True
            higher.await_values(runs=3)
        hold.unlink()
        lower.await_values(runs=2)
    statuses = {result.step: result.status for result in lower.results}
    assert {statuses.get(step) for step in range(first.step, last.step + 1)} == {"skipped"}


def test_a_recorder_ends_with_a_simulation_that_closes_before_the_new_cluster_has_compiled_its_recipe(
    stack, path, tmp_path, monkeypatch
):
    (tmp_path / "edge.py").write_text(
        "import os, time\n"
        "def analyses(arrays):\n"
        "    time.sleep(float(os.environ.get('COMPILING_S', 0)))\n"
        "    return {'at': arrays['u'].sum(axis=1)}\n"
    )
    kept, cluster = tmp_path / "kept", stack.enter_context(Allocation(path, workers=1))
    recorder = stack.enter_context(Command("submit", path, tmp_path / "edge.py", "--keep", kept))
    recorder.line("Recording job")
    with Simulation(path) as simulation:
        eventually(lambda: simulation.steps("accepted") and has_recipes(path))
        cluster.kill()
        monkeypatch.setenv("COMPILING_S", "3600")
        stack.enter_context(Allocation(path, workers=1))
        with tailrace.Client(path) as client:
            eventually(lambda: client.status().run)
    eventually(lambda: recorder.process.poll() is not None, "the recorder to end")
    assert recorder.wait() == 0
