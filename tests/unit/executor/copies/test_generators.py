"""No two copies of a random generator pass the same numbers off as noise."""

import pickle
import random
from functools import partial
from types import SimpleNamespace

import dask
import dask.array as da
import numpy as np
import pytest

import tailrace
from tailrace.executor.runner import Runner
from tailrace.graph import compile_job
from tailrace.protocol.control.jobs import Timestamp
from tailrace.protocol.wire import tasks
from tests.unit.executor.copies.travel import script
from tests.unit.harness import Simulation


def two_blocks():
    return Simulation({"x": np.zeros((3, 8))}, (2,))


@pytest.mark.parametrize("make", [np.random.default_rng, np.random.RandomState, random.Random])
def test_seeded_noise_for_several_blocks_fails_with_the_way_out(make):
    sim, rng = two_blocks(), make(1)
    with pytest.raises(Exception, match="every copy would give the same numbers"):
        sim.values(sim["x"].map_blocks(lambda block: block + rng.random(), dtype=float))


def test_seeded_noise_for_two_calls_fails():
    sim, rng = two_blocks(), np.random.default_rng(1)
    one, other = (sim["x"][:, n].apply(lambda a: a + rng.random(), shape=(), dtype=float) for n in (0, 7))
    with pytest.raises(Exception, match="every copy would give the same numbers"):
        sim.values(one - other)


def test_the_only_call_that_draws_gets_pythons_numbers():
    sim, rng = two_blocks(), np.random.default_rng(1)
    held = sim["x"].map_blocks(lambda block: block * bool(rng), dtype=float)
    held = held.apply(lambda a: a.sum() * bool(rng), shape=(), dtype=float)
    noisy = held.apply(lambda a: a + rng.random(), shape=(), dtype=float)
    assert sim.values(noisy) == list(rng.random(3))


def test_a_table_that_is_drawn_once_is_the_same_for_all_blocks():
    sim, rng, memo = two_blocks(), np.random.default_rng(1), []

    def shifted(block):
        if not memo:
            memo.append(rng.random())
        return block + memo[0]

    assert (np.array(sim.values(sim["x"].map_blocks(shifted, dtype=float))) == rng.random()).all()


def each_step(x, function):
    return x.apply(function, shape=(), dtype=float)


def run_epoch(runner, packed, epoch, steps, coordinator=0, **past):
    runner.receive(tasks.Load(epoch, 0, [0, coordinator], -1, **past), packed)
    runner.receive(tasks.Retain(steps.start, []))
    emitted = []
    for step in steps:
        runner.receive(Timestamp(step, step))
        runner.receive(tasks.Begin(step, []))
        while runner.next_step() is not None:
            emitted += runner.work()
    return [said.reason or pickle.loads(value) for said, value in emitted if isinstance(said, tasks.Outcome)]


def evaluated(**functions):
    def recipe(arrays):
        return {name: each_step(arrays["x"], function) for name, function in functions.items()}

    results = tailrace.evaluate(recipe, {"x": np.zeros(3)})
    return [[r.value if r.status == "ok" else r.reason for r in results[name]] for name in functions]


@pytest.mark.parametrize("make", [np.random.default_rng, np.random.RandomState])
def test_blocks_get_noise_of_their_own_and_one_table_if_there_is_no_seed(make):
    sim, rng, memo = two_blocks(), make(), []

    def noisy(block):
        if not memo:
            memo.append(int(1e6 * rng.random()))
        return memo[0] + rng.random(block.shape)

    values = np.array(sim.values(sim["x"].map_blocks(noisy, dtype=float)))
    assert len(np.unique(values)) == values.size
    assert (values.astype(int) == int(1e6 * rng.random())).all()


def test_two_analyses_get_different_noise():
    rng = np.random.default_rng()
    one, other = evaluated(a=lambda _: rng.random(), b=lambda _: rng.random())
    assert len(set(map(float, one + other))) == 6


def test_two_jobs_get_different_noise():
    sim, rng, values = two_blocks(), np.random.default_rng(), []
    for _ in range(2):
        noisy = each_step(sim["x"], lambda _: rng.random())
        compile_job("job", {"noisy": noisy}, None, is_dict=True)
        values += sim.values(noisy)
    assert len(set(map(float, values))) == 6


def test_only_the_first_of_two_analyses_gets_a_seeds_numbers():
    rng = np.random.default_rng(1)
    one, other = evaluated(a=lambda _: rng.random(), b=lambda _: rng.random())
    assert one == list(rng.random(3))
    assert all("every copy would give the same numbers" in str(reason) for reason in other)


def test_an_analysis_that_only_holds_the_generator_leaves_it_to_one_that_draws():
    rng = np.random.default_rng(1)
    assert evaluated(a=lambda _: float(bool(rng)), b=lambda _: rng.random()) == [[1] * 3, list(rng.random(3))]


@pytest.mark.parametrize("seed", [None, 1])
def test_one_call_gives_the_same_noise_to_two_analyses(seed):
    rng = np.random.default_rng(seed)

    def recipe(arrays):
        noisy = each_step(arrays["x"], lambda _: rng.random())
        return {"a": noisy, "b": noisy + 0}

    results = tailrace.evaluate(recipe, {"x": np.zeros(3)})
    assert [[result.value for result in results[name]] for name in "ab"] == [list(rng.random(3))] * 2


@pytest.mark.parametrize("make", [np.random.default_rng, np.random.SeedSequence])
def test_blocks_cannot_spawn_the_same_generators(make):
    sim, parent = two_blocks(), make()

    def noisy(block):
        return np.random.default_rng(parent.spawn(1)[0]).random(block.shape)

    with pytest.raises(Exception, match="every copy would give the same numbers"):
        sim.values(sim["x"].map_blocks(noisy, dtype=float))


@pytest.mark.parametrize("make", [np.random.default_rng, np.random.RandomState, random.Random])
@pytest.mark.parametrize("between", ["nothing", "a missed epoch", "another coordinator"])
def test_a_seeds_numbers_go_on_in_a_new_epoch_or_else_a_new_stream_does(make, between):
    rng, runner = make(1), Runner()
    noisy = each_step(two_blocks()["x"].time, lambda _: rng.random())
    packed = compile_job("job", {"noisy": noisy}, None).analyses[0].program.pack()

    in_epoch = partial(run_epoch, runner, packed)
    expected = [rng.random() for _ in range(6)]
    assert in_epoch(1, range(4)) == expected[:4]
    if between == "another coordinator":
        in_epoch(2, range(0), coordinator=1, has_earlier_steps=True)
    later = in_epoch(3, range(2, 6), has_earlier_steps=True, has_missed_epoch=between == "a missed epoch")
    if between == "nothing":
        assert later == expected[2:]
    else:
        assert len({*map(float, later), *expected}) == 10
        assert later == in_epoch(4, range(2, 6), has_earlier_steps=True)


def test_a_function_that_adds_noise_in_place_is_applied_once():
    sim, rng = two_blocks(), np.random.default_rng()

    def detector(signal):
        signal *= 10
        signal += rng.normal(0, 1e-6, signal.shape)
        return signal

    one, other = ((sim["x"] + n).apply(detector, shape=(8,), dtype=float) for n in (1, 2))
    np.testing.assert_allclose(sim.values(one + other), 30, rtol=1e-4)


def programs_of(**analyses):
    return [spec.program.pack() for spec in compile_job("job", analyses, None).analyses]


@pytest.mark.parametrize("make", [np.random.default_rng, np.random.RandomState, random.Random])
@pytest.mark.parametrize("seed", [None, 1])
def test_two_pipelines_see_the_same_noise_whenever_either_moves(make, seed):
    rng = make(seed)
    drawn = each_step(two_blocks()["x"].time, lambda _: rng.random())
    one, other = programs_of(drawn=drawn, fitted=each_step(drawn, lambda x: x))
    noise = run_epoch(Runner(), one, 1, range(6))
    assert len({*map(float, noise)}) == 6
    assert run_epoch(Runner(), other, 1, range(6)) == noise
    assert run_epoch(Runner(), other, 2, range(3, 6), has_earlier_steps=True) == noise[3:]


@pytest.mark.parametrize("seed", [None, 1])
def test_an_analysis_of_every_other_step_sees_the_noise_of_those_steps(seed):
    rng = np.random.default_rng(seed)

    def recipe(arrays):
        noisy = each_step(arrays["x"], lambda _: rng.random())
        return {"all": noisy, "some": noisy[::2]}

    results = tailrace.evaluate(recipe, {"x": np.zeros(6)})
    assert [result.value for result in results["some"]] == [result.value for result in results["all"]][::2]


def test_two_pipelines_see_the_same_noise_on_blocks():
    sim, rng = two_blocks(), np.random.default_rng()
    noisy = sim["x"].map_blocks(lambda block: block + rng.random(block.shape), dtype=float)
    job = compile_job("job", {"a": noisy, "b": noisy.apply(lambda x: x, shape=8, dtype=float)}, None)
    one, other = (np.array(sim.values(spec, seed=n)) for n, spec in enumerate(job.analyses))
    assert len(np.unique(one)) == one.size
    np.testing.assert_array_equal(one, other)


@pytest.mark.parametrize("has_whole", [True, False])
def test_slices_of_noisy_blocks_have_those_blocks_noise_wherever_they_run(has_whole):
    halves = [((0, 4, 1),), ((4, 8, 1),)]
    splits = {"u": dict(enumerate(halves)), "v": dict(enumerate(halves[::-1]))}
    sim, rng = Simulation(dict.fromkeys("uv", np.zeros((2, 8))), splits), np.random.default_rng()
    noisy = (sim["u"] + sim["v"]).map_blocks(lambda block: block + rng.random(block.shape), dtype=float)
    analyses = {"left": noisy[::2, :2], "right": noisy[::3, 4:6]} | ({"whole": noisy} if has_whole else {})
    left, right, *whole = (sim.values(spec)[0] for spec in compile_job("job", analyses, None).analyses)
    assert len({*left, *right}) == 4
    assert all([*left, *right] == [*values[[0, 1, 4, 5]]] for values in whole)


def in_batches(rng, size):
    batch = []

    def noise(_):
        if not batch:
            batch.extend(rng.random(size))
        return batch.pop()

    return noise


@pytest.mark.parametrize("seed", [None, 1])
def test_noise_that_is_drawn_for_several_steps_is_new_from_the_third_batch_after_a_move(seed):
    (packed,) = programs_of(a=each_step(two_blocks()["x"].time, in_batches(np.random.default_rng(seed), 4)))
    before = run_epoch(Runner(), packed, 1, range(20))
    after = run_epoch(Runner(), packed, 2, range(20, 40), has_earlier_steps=True)
    assert len({*map(float, before + after[8:])}) == 32


REMEMBERING = [
    "def f(_): seen.append(1); return len(seen) + rng.random()",
    "def f(_): global count; count += 1; return count + rng.random()",
    "def f(_, total=np.zeros(1 << 18)): total += 1; return total[0] + rng.random()",
    "class F:\n count = 0\n def __call__(self, _): F.count += 1; return F.count + rng.random()\nf = F()",
    "class F:\n n = 0\n def on(self, _): self.n += 1; return self.n + rng.random()\nf = F().on",
]


@pytest.mark.parametrize("text", REMEMBERING)
@pytest.mark.parametrize("is_in_module", [False, True])
def test_a_shared_function_that_remembers_is_called_once_with_the_seeds_numbers(text, is_in_module, module):
    text = f"import numpy as np\nrng, seen, count = np.random.default_rng(1), [], 0\n{text}"
    counted = each_step(two_blocks()["x"].time, module(text).f if is_in_module else script(text)["f"])
    for packed in programs_of(a=counted, b=each_step(counted, lambda x: x)):
        assert run_epoch(Runner(), packed, 1, range(3)) == [
            *(np.random.default_rng(1).random(3) + np.r_[1:4])
        ]


def test_a_function_that_remembers_has_the_seeds_table_in_every_copy():
    rng, kept = np.random.default_rng(1), []

    def probe(_):
        kept.append(1 if kept else rng.random())
        return sum(kept)

    one, other = (each_step(two_blocks()["x"].time, probe) for _ in range(2))
    for packed in programs_of(a=one, b=each_step(one, lambda x: x), c=other):
        for first in 0, 3:
            values = run_epoch(Runner(), packed, 1, range(first, first + 3), has_earlier_steps=first > 0)
            np.testing.assert_allclose(np.mod(values, 1), np.random.default_rng(1).random())


@pytest.mark.parametrize("jitter", [0, 1e-3])
def test_tables_that_are_first_needed_on_different_steps_are_the_same_after_a_move(jitter):
    rng, tables = np.random.default_rng(1), []

    def lookup(time):
        while len(tables) < 1 + (time >= 4):
            tables.append(rng.random())
        return sum(tables) + jitter * np.random.default_rng().random()

    (packed,) = programs_of(a=each_step(two_blocks()["x"].time, lookup))
    moved = run_epoch(Runner(), packed, 1, range(2, 6), has_earlier_steps=True)
    np.testing.assert_allclose(moved, rng.random(2).cumsum().repeat(2), atol=jitter)


def scanned_twice(update, initial):
    """The values of two analyses of one scan, whose state is an object."""

    def step(state, _):
        state, output = dask.delayed(update, nout=2)(state)
        return state, da.from_delayed(output, (), float)

    def recipe(arrays):
        scanned = tailrace.scan(step, initial, arrays["x"])
        return {"a": scanned, "b": scanned + 0}

    results = tailrace.evaluate(recipe, {"x": np.zeros(4)})
    return [[result.value for result in results[name]] for name in "ab"]


def test_a_state_that_a_drawing_function_changes_in_place_is_changed_once():
    rng = np.random.default_rng(1)

    def counted(tally):
        tally.count += 1
        return tally, tally.count + (tally.count > 2 and 0 * rng.random())

    assert scanned_twice(counted, SimpleNamespace(count=0)) == [[1, 2, 3, 4]] * 2


def test_a_generator_in_a_state_gives_every_analysis_the_seeds_own_numbers():
    rng = np.random.default_rng(1)
    assert scanned_twice(lambda rng: (rng, rng.random()), rng) == [list(rng.random(4))] * 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 5523")
def test_two_pipelines_of_a_function_that_remembers_see_the_same_noise_after_a_move():
    rng, seen = np.random.default_rng(1), []
    drawn = each_step(two_blocks()["x"].time, lambda time: seen.append(time) or rng.random())
    one, other = programs_of(drawn=drawn, fitted=each_step(drawn, lambda x: x))
    moved = run_epoch(Runner(), other, 2, range(3, 6), has_earlier_steps=True)
    assert moved == run_epoch(Runner(), one, 1, range(6))[3:]


def test_a_modules_method_that_remembers_nothing_gives_two_pipelines_the_same_noise(module):
    text = (
        "import numpy as np\nrng = np.random.default_rng(1)\nclass F:\n def on(self, _): return rng.random()"
    )
    drawn = each_step(two_blocks()["x"].time, module(text).F().on)
    one, other = programs_of(drawn=drawn, fitted=each_step(drawn, lambda x: x))
    moved = run_epoch(Runner(), other, 2, range(3, 6), has_earlier_steps=True)
    assert moved == run_epoch(Runner(), one, 1, range(6))[3:]
