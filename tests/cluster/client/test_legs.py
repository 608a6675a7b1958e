"""What analysts do at the border between two legs of a run: submit, replace, cancel, peek and steer."""

import gc
import os
import random
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from itertools import pairwise
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

import tailrace
from tailrace.client.directory import Directory
from tailrace.client.run_job import RunJob
from tests.cluster.commands import Command
from tests.system import eventually

LENGTH = 8
MANY_LEGS = 52
"""The cluster keeps the programs of 32 legs, and merges the spans before the last 48."""


class Rank:
    """Every element of `u` is the number of its step."""

    def __init__(self, cluster, rank=0, size=1):
        share = LENGTH // size
        self.blocks = {"u": tailrace.Block((LENGTH,), (rank * share,), (share,), float, dims=("r",))}
        self.bridge = tailrace.Bridge(cluster.address, rank=rank, size=size, arrays=self.blocks)
        self.step, self.legs, self._share, self._cuts = 0, 0, share, ()

    def put(self, steps=1, *, waits=True):
        for step in range(self.step, self.step + steps):
            assert not waits or self.bridge.wait_for_analysis(60)
            values = np.full(self._share, float(step))
            self.bridge.put({"u": np.split(values, self._cuts) if self._cuts else values})
        self.step += steps

    def cut_at(self, *cuts):
        """Gives the only rank several blocks, from its next redistribution on."""
        self._cuts, spans = cuts, pairwise([0, *cuts, LENGTH])
        blocks = [tailrace.Block((LENGTH,), (at,), (stop - at,), float, dims=("r",)) for at, stop in spans]
        self.blocks = {"u": blocks if cuts else blocks[0]}

    def redistribute(self, client=None):
        """Given a client, it returns once the cluster has opened the new leg."""
        self.bridge.redistribute(self.blocks)
        self.legs += 1
        if client:
            eventually(lambda: client.status().run.id.endswith(f"+{self.legs}"))


class Gate:
    """Holds up the code that passes it, in any process, while it is shut."""

    def __init__(self, folder):
        self._shut, self._reached = folder / "shut", folder / "reached"

    def shut(self):
        self._shut.touch()

    def open(self):
        self._shut.unlink(missing_ok=True)

    def is_reached(self):
        return self._reached.exists()

    def passage(self):
        """Returns a function that gives its argument back once the gate is open."""
        shut, reached = self._shut, self._reached

        def passed(value):
            while shut.exists():
                reached.touch()
                time.sleep(0.02)
            return value

        return passed


@pytest.fixture
def rank(cluster, client):
    with (rank := Rank(cluster)).bridge:
        client.array("u", timeout=60)
        yield rank


@pytest.fixture
def gate(tmp_path):
    yield (gate := Gate(tmp_path))
    gate.open()


@pytest.fixture
def pool():
    yield (pool := ThreadPoolExecutor(64))
    pool.shutdown(wait=False)


@pytest.fixture(autouse=True)
def no_job_is_left(client):
    yield
    for job in client.jobs():
        job.cancel()


def first(arrays):
    return {"x": arrays["u"][:, 0]}


def running_sum(x):
    return tailrace.scan(lambda total, now: (total + now,) * 2, 0.0, x)


def statuses(job, analysis="x"):
    """Each step of the job's run with its status, once that run has ended."""
    table = job.results(analysis, timeout=30).to_xarray()
    return list(zip(table.step.values.tolist(), table.status.values.tolist(), strict=True))


def all_ok(steps):
    return [(step, "ok") for step in steps]


def test_a_step_of_an_earlier_leg_still_steers(client, rank, gate):
    gate.shut()
    verdict = client.array("u")[:1, 0].apply(gate.passage(), shape=(), dtype=float) == 0
    client.submit({"stop": tailrace.steer("stop", verdict)})
    rank.put()
    rank.redistribute(client)
    client.submit(first(client.arrays()))
    gate.open()
    eventually(lambda: rank.put() or rank.bridge.steering() == {"stop": True})


def test_an_analyst_steers_while_legs_come_and_go(client, rank, pool):
    def simulate():
        for _ in range(6):
            rank.put()
            rank.redistribute()

    client.submit(first(client.arrays()))
    simulation, gain = pool.submit(simulate), 0
    while not simulation.done():
        client.steer("gain", gain := gain + 1)
    simulation.result()
    eventually(lambda: rank.bridge.steering() == {"gain": gain})


def test_a_dict_that_is_replaced_just_before_a_redistribution_hands_over_every_step(client, rank, pool):
    old = client.submit(first(client.arrays()), "watch")
    rank.put(12)
    new = client.submit(first(client.arrays()), "watch", replace=True)
    reader = new.results("x", timeout=30)
    assert list(reader.so_far()) == []
    followed = pool.submit(list, reader)
    rank.redistribute(client)
    rank.put(4)
    rank.bridge.close()
    assert [result.step for result in followed.result()] == [12, 13, 14, 15]
    assert statuses(old) == all_ok(range(12))
    assert (old.ending, new.ending) == ("closed", "closed")


def test_a_dict_that_comes_while_only_some_ranks_have_redistributed_starts_in_the_next_leg(cluster, client):
    quick, slow = ranks = [Rank(cluster, number, 2) for number in range(2)]
    with quick.bridge, slow.bridge:
        client.submit(analyses := first(client.arrays(timeout=60)))
        for rank in ranks:
            rank.put()
        quick.redistribute()
        job = client.submit(analyses)
        slow.redistribute()
        for rank in ranks * 3:
            rank.put()
    assert statuses(job) == all_ok([1, 2, 3])


def test_a_dict_goes_on_if_its_replacement_is_refused_after_a_redistribution(client, rank, gate, pool):
    old, passed = client.submit(first(client.arrays()), "watch"), gate.passage()
    rank.put(2)
    gate.shut()
    replacing = pool.submit(client.submit, lambda arrays: passed(arrays)["typo"], "watch", replace=True)
    eventually(gate.is_reached)
    rank.redistribute(client)
    gate.open()
    with pytest.raises(tailrace.JobRefused, match="typo"):
        replacing.result()
    rank.put(2)
    rank.bridge.close()
    assert statuses(old) == all_ok(range(4))


def test_a_dict_goes_on_if_its_replacement_was_refused_before_a_redistribution(client, rank):
    old = client.submit(first(client.arrays()), "watch")
    rank.put(2)
    with pytest.raises(tailrace.JobRefused, match="typo"):
        client.submit(lambda arrays: arrays["typo"], "watch", replace=True)
    client.submit(first(client.arrays()))
    rank.redistribute()
    rank.put(2)
    rank.bridge.close()
    assert statuses(old) == all_ok(range(4))


def test_a_leg_that_ends_before_a_job_is_compiled_is_skipped_and_keeps_its_lags(client, rank, gate):
    def growth(passed, arrays):
        class Gated(float):
            """A later leg does not run the recipe again, but it opens the copies of its operands."""

            def __reduce__(self):
                return passed, (1.0,)

        x = arrays["u"][:, 0] * Gated(1)
        return {"x": running_sum(x - x.lag(1))}

    client.submit(first, "alert", priority=1)
    job = client.submit(partial(growth, gate.passage()))
    rank.put(3)
    gate.shut()
    rank.redistribute(client)
    eventually(gate.is_reached)
    rank.put(2, waits=False)
    rank.redistribute(client)
    gate.open()
    rank.put(2)
    rank.bridge.close()
    assert [status for _, status in statuses(job)] == ["warmup", "ok", "ok", "skipped", "skipped", "ok", "ok"]
    assert next(job.results("x", start=6)).value == 6


@pytest.mark.slow
def test_a_reader_follows_a_dict_through_more_legs_than_the_cluster_keeps(client, rank):
    job = client.submit({"x": client.array("u")})
    client.submit(first(client.arrays()), priority=1)
    reader, steps = job.results("x", timeout=60), MANY_LEGS
    for step in range(steps):
        rank.put()
        assert next(reader).step == step
        rank.redistribute()
    rank.bridge.close()
    assert job.labels("x") and eventually(lambda: job.ending) == "closed"
    gc.collect()
    held = [item for item in gc.get_objects() if type(item) is RunJob and item.name == job.name]
    assert len(held) < 40
    late = job.results("x", timeout=60)
    with pytest.raises(tailrace.ResultsMissed) as missed:
        next(late)
    assert [*missed.value.steps, *(result.step for result in late)] == [*range(steps)]


@pytest.mark.parametrize("later_legs", [0, 1])
def test_a_table_reaches_the_end_of_its_run_while_another_simulation_waits(
    cluster, client, rank, pool, monkeypatch, later_legs
):
    job = client.submit(first)
    rank.put()
    monkeypatch.setenv("TAILRACE_SIMULATION", "second")
    with Rank(cluster).bridge:
        table = pool.submit(statuses, job)
        for _ in range(6):
            rank.redistribute()
            rank.put()
        assert not table.done()
    for _ in range(later_legs):
        rank.redistribute()
        rank.put()
    rank.bridge.close()
    assert table.result() == all_ok(range(7 + later_legs))


def test_a_peek_at_a_state_waits_for_its_job_in_the_next_leg(client, rank, pool):
    total = running_sum(client.array("u")[:, 0])
    client.submit({"x": total})
    rank.put(3)
    peek = pool.submit(client.peek, total, 60)
    eventually(lambda: any(job.name.startswith("peek") for job in client.status().jobs))
    rank.redistribute(client)
    eventually(lambda: rank.put() or peek.done())
    assert peek.result() in np.arange(rank.step).cumsum()[3:]


@pytest.mark.parametrize("is_dict", [False, True])
def test_a_peek_finds_a_state_that_was_traced_on_other_blocks(client, rank, pool, is_dict):
    def analyses(arrays):
        return {"x": running_sum(arrays["u"])}

    client.submit(analyses(client.arrays()) if is_dict else analyses)
    rank.put(3)
    rank.cut_at(3)
    rank.redistribute(client)
    peek = pool.submit(client.peek, analyses(client.arrays())["x"], 60)
    eventually(lambda: rank.put() or peek.done())
    assert peek.result()[0] in np.arange(rank.step).cumsum()[3:]


def test_a_peek_has_one_timeout_for_all_legs(client, rank, pool):
    client.submit(first(client.arrays()))
    peek = pool.submit(client.peek, client.array("u")[10_000:], timeout=5)
    eventually(lambda: rank.put() or rank.redistribute() or peek.done())
    assert isinstance(peek.exception(), TimeoutError)


def test_cancel_counts_the_steps_of_earlier_legs(client, rank):
    job = client.submit(first(client.arrays()))
    rank.put(3)
    rank.redistribute()
    assert rank.bridge.wait_for_analysis(60)
    assert job.cancel() == 2


def test_a_long_job_is_retained_whole_although_many_short_ones_have_come_since(client, rank):
    job = client.submit(first(client.arrays()))
    rank.put(2)
    rank.redistribute(client)
    rank.put(2)
    for _ in range(32):
        client.submit(first).cancel()
    job.cancel()
    client.submit(first).cancel()
    assert [result.value for result in job.results("x", timeout=60)] == [0, 1, 2, 3]


def test_a_cancel_in_the_first_leg_that_is_answered_in_the_next_counts_its_steps(client, rank):
    job = client.submit(first(client.arrays()))
    rank.put(3)
    job.cancel()
    rank.redistribute(client)
    assert job.cancel() == 2


def test_a_file_that_changes_during_a_run_resets_no_state_in_the_next_leg(client, rank, tmp_path):
    def weighted(path, arrays):
        weight = arrays["u"].apply(lambda _: float(path.read_text()), shape=(), dtype=float)
        return {"x": running_sum(weight)}

    (path := tmp_path / "weight").write_text("1")
    results = client.submit(partial(weighted, path)).results("x", timeout=60)
    rank.put()
    assert next(results).value == 1
    path.write_text("10")
    rank.redistribute()
    rank.put()
    result = next(results)
    assert (result.value, result.since) == (11, 0)


def slow_to_load(passed, arrays):
    """Executors pass the gate as they load it."""

    class Model:
        def __init__(self):
            self.compiled_in = os.getpid()

        def __setstate__(self, state):
            vars(self).update(state if state["compiled_in"] == os.getpid() else passed(state))

        def __call__(self, step):
            return step[0]

    return {"x": arrays["u"].apply(Model(), shape=(), dtype=float)}


def test_a_replacement_that_was_loading_as_its_leg_ended_has_missed_no_results(client, rank, gate, pool):
    old = client.submit(first, "watch")
    rank.put(2)
    gate.shut()
    replacing = pool.submit(client.submit, partial(slow_to_load, gate.passage()), "watch", replace=True)
    eventually(gate.is_reached)
    rank.redistribute(client)
    gate.open()
    new = replacing.result()
    eventually(lambda: rank.put() or old.ending)
    rank.put()
    rank.bridge.close()
    assert statuses(old) + statuses(new) == all_ok(range(rank.step))


def test_a_reader_is_told_of_the_steps_of_a_program_that_was_replaced_as_it_loaded(client, rank, gate):
    client.submit(first, "alert", priority=1)
    old = client.submit(partial(slow_to_load, gate.passage()), "watch")
    rank.put()
    reader = old.results("x", timeout=30)
    assert next(reader).step == 0
    gate.shut()
    rank.redistribute(client)
    eventually(gate.is_reached)
    rank.put(2, waits=False)
    assert list(reader.so_far()) == []
    new = client.submit(first(client.arrays()), "watch", replace=True)
    gate.open()
    rank.put(20)
    rank.bridge.close()
    assert [result.step for result in reader] + [step for step, _ in statuses(new)] == [*range(1, 23)]


def test_a_stream_passes_over_a_program_that_is_withdrawn_as_it_comes_to_it(client, rank, monkeypatch):
    """The moment is too short to meet, so the first fetch gets the scheduler's answer for such a program."""
    fetch = Directory.fetch

    async def withdrawn(*_):
        monkeypatch.setattr(Directory, "fetch", fetch)
        raise tailrace.ClusterError("the cluster no longer retains this job or its run")

    with client.stream({"u": client.array("u")}, timeout=60) as stream:
        rank.put()
        assert next(stream).step == 0
        monkeypatch.setattr(Directory, "fetch", withdrawn)
        rank.redistribute()
        with ThreadPoolExecutor() as pool:
            pool.submit(rank.put)
            assert next(stream).value["u"][0] == 1
    assert Directory.fetch is fetch


def test_a_stream_goes_on_while_the_scheduler_names_no_open_run(client, rank, pool, monkeypatch):
    """So answers a stand-in that has inherited the jobs, until its first epoch."""
    remember = Directory._remember
    with client.stream({"u": client.array("u")}, timeout=60) as stream:
        monkeypatch.setattr(Directory, "_remember", lambda *told: replace(remember(*told), open_run=""))
        steps = pool.submit(lambda: [result.step for result in stream])
        rank.put()
        rank.redistribute()
        rank.put()
        rank.bridge.close()
        assert steps.result() == [0, 1]


def test_a_function_keeps_what_it_read_and_drew_as_it_was_traced(client, rank, tmp_path, monkeypatch):
    monkeypatch.setenv("PROBE_GAIN", "100")
    np.save(path := tmp_path / "weights.npy", np.full(LENGTH, 100.0))
    u = client.array("u")
    changing = {
        "environment": u.map(lambda step: step * float(os.environ.get("PROBE_GAIN", "1"))),
        "missing": u.map(lambda step: step * float(os.environ["PROBE_GAIN"])),
        "file": tailrace.scan(lambda total, step: (total + step * np.load(path),) * 2, 0.0, u),
        "random": u.map(lambda step: step @ np.random.default_rng().random(LENGTH)) + 1,
    }
    job = client.submit(changing)
    rank.put(2)
    np.save(path, np.ones(LENGTH))
    for _ in range(2):
        rank.redistribute()
        rank.put()
    late = client.submit({"file": changing["file"]})
    rank.put()
    rank.bridge.close()
    got = {name: [np.mean(result.value) for result in job.results(name, timeout=30)] for name in changing}
    assert got["environment"] == got["missing"] == [0, 100, 200, 300, 400]
    assert got["file"] == [0, 100, 300, 600, 1000]
    np.testing.assert_allclose(got["random"], 1 + (got["random"][1] - 1) * np.arange(5))
    assert [result.value[0] for result in late.results("file", timeout=30)] == [400]


def test_a_capture_outlasts_any_number_of_legs_and_an_idle_client_finds_it(client, rank):
    u = client.array("u")
    job = client.submit({"event": tailrace.capture(u, when=u[:, 0] % 34 == 1)})
    for _ in range(37):
        rank.put()
        rank.redistribute()
    rank.put()
    assert [capture.read(60)[:, 0].tolist() for capture in job.captures(60)["event"]] == [[1], [35]]


def test_zipped_shards_start_although_the_ranks_redistribute_before_the_last_reader_comes(client, rank, pool):
    def shard(number):
        return client.stream({"u": client.array("u")}, "parts", shard=(number, 3), timeout=30)

    client.submit(first)
    with shard(0) as upper, shard(1) as middle:
        for _ in range(2):
            rank.put()
            rank.redistribute(client)
        rank.put()
        with shard(2) as lower:
            parts = pool.submit(next, zip(upper, middle, lower, strict=True))
            eventually(lambda: parts.done() or rank.put(waits=False))
            assert len({part.step for part in parts.result()}) == 1


def test_zipped_shards_that_keep_up_go_on_in_each_leg(client, rank, pool):
    shard = partial(client.stream, {"u": client.array("u")}, "halves", timeout=20)
    with shard(shard=(0, 2)) as upper, shard(shard=(1, 2)) as lower:
        pairs = zip(upper, lower, strict=True)
        for step, legs in enumerate([0, 1, 2]):
            pair = pool.submit(next, pairs)
            for _ in range(legs):
                assert rank.bridge.wait_for_analysis(60)
                rank.redistribute(client)
            rank.put()
            assert [(part.step, part.status) for part in pair.result()] == [(step, "ok")] * 2


def test_a_recording_has_skipped_rows_for_the_legs_that_had_no_program(cluster, client, rank, tmp_path):
    shut, reached, kept = tmp_path / "shut", tmp_path / "reached", tmp_path / "kept"
    (path := tmp_path / "edge.py").write_text(
        "import os, time\n"
        "def passed():\n"
        f"    while os.path.exists({str(shut)!r}):\n"
        f"        open({str(reached)!r}, 'w').close()\n"
        "        time.sleep(0.02)\n"
        "    return 1.0\n"
        "class Gated(float):  # A later leg opens the copies of a recipe's operands, and runs nothing else.\n"
        "    def __reduce__(self):\n"
        "        return passed, ()\n"
        "def analyses(arrays):\n"
        "    return {'x': arrays['u'][:, 0] * Gated(1)}\n"
    )
    client.submit(first, "alert", priority=1)
    with Command("submit", cluster.address, path, "--keep", kept) as command:
        command.line("Recording job")
        for is_last in False, True:
            rank.put(2)
            reached.unlink(missing_ok=True)
            shut.touch()
            rank.redistribute(client)
            eventually(reached.exists)
            rank.put(2, waits=False)
            if not is_last:
                rank.redistribute(client)
                shut.unlink()
        rank.bridge.close()
        assert command.wait() == 0
    table = tailrace.open_results(kept)["x"]
    assert list(table.step) == [*range(8)]
    assert list(table.status.values) == ["ok", "ok", "skipped", "skipped"] * 2


def growth_after(compile_s, arrays):
    """Its value is the step's number less that of its first step, whichever steps are skipped between."""
    time.sleep(compile_s)
    x = arrays["u"][:, 0]
    return {"x": running_sum(x - x.lag(1))}


def check_growth(results, end):
    steps = [result.step for result in results]
    assert steps == [*range(min(steps, default=0), max(steps, default=-1) + 1)]
    assert not steps or steps[-1] == end - 1
    taken = [result for result in results if result.status != "skipped"]
    assert [result.status for result in taken[:1]] == ["warmup"] * bool(taken)
    for result in taken[1:]:
        value = result.value["x"] if isinstance(result.value, dict) else result.value
        assert (result.status, value, result.since) == ("ok", result.step - taken[0].step, taken[0].step), (
            result
        )


@pytest.mark.slow
@pytest.mark.parametrize("seed", [0, 3])
def test_each_reader_gets_each_step_once_whatever_analysts_do_at_the_borders(client, rank, pool, seed):
    def submit(analyses, name, **options):
        with suppress(tailrace.JobRefused):
            job = client.submit(analyses, name, **options)
            readers.append((job, pool.submit(list, job.results("x", timeout=120))))

    def act(leg):
        compile_s = rng.choice([0, 0.3, 1])
        choices = [
            partial(submit, partial(growth_after, compile_s), "recipe", replace=True),
            partial(submit, lambda arrays: growth_after(compile_s, arrays)["typo"], "recipe", replace=True),
            partial(submit, lambda arrays: growth_after(compile_s, arrays)["typo"], "dict", replace=True),
            partial(submit, plain, "dict", replace=True),
            partial(submit, growth, f"late{leg}", priority=rng.choice([0, 1])),
            partial(client.steer, "gain", leg),
            lambda: client.submit(plain).cancel(),
        ]
        return pool.submit(rng.choice(choices))

    rng, readers = random.Random(seed), []
    plain, growth = first(client.arrays()), growth_after(0, client.arrays())
    submit(growth, "alert", priority=1)
    submit(partial(growth_after, 0.2), "recipe")
    submit(plain, "dict")
    streamed, actions = pool.submit(list, client.stream(growth, timeout=120)), []
    rank.put(3)
    for leg in range(10):
        for is_border in True, False:
            if all(action.done() for action in actions):
                actions.append(act(leg))
            for _ in range(rng.choice([0, 1, 4, 12])):
                rank.put(waits=False)
                time.sleep(0.05)
            if is_border:
                rank.redistribute()
            else:
                rank.put(rng.choice([0, 2]))
    eventually(lambda: rank.put() or actions[-1].done())
    for action in actions:
        action.result()
    rank.bridge.close()
    afterwards = {job.id: statuses(job) for job, _ in readers}
    client.job("recipe").cancel()
    by_name = {}
    for job, reader in readers:
        live = reader.result()
        assert [(got.step, got.status) for got in live] == afterwards[job.id]
        by_name.setdefault(job.name, []).extend(live)
    of_dicts = by_name.pop("dict")
    assert [result.step for result in of_dicts] == [*range(rank.step)]
    assert all(result.status == "skipped" or result.value == result.step for result in of_dicts)
    for name, results in (by_name | {"stream": streamed.result()}).items():
        assert name.startswith("late") or results[0].step == 0
        check_growth(results, rank.step)


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 5301")
def test_the_logs_folder_does_not_gain_a_file_for_each_leg(cluster, client, rank):
    client.submit(first)
    before = len([*Path(cluster.address).parent.rglob("*")])
    for _ in range(60):
        rank.put()
        rank.redistribute()
    assert len([*Path(cluster.address).parent.rglob("*")]) - before < 50
