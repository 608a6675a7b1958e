"""The numbers of `tailrace.noise` depend only on the seed, the step and the block."""

import pickle
import random
from concurrent.futures import ThreadPoolExecutor

import dask
import numpy as np
import pytest
import scipy.stats

import tailrace
from tailrace.graph import compile_job
from tests.unit.campaign.chain import Chain
from tests.unit.harness import Simulation

SIM = Simulation({"x": np.zeros((4, 8))}, (4,))
CALLS = {
    "apply": lambda x, f: x.apply(f, shape=8, dtype=float),
    "apply with a state": lambda x, f: x.apply(lambda _, a: (0, f(a)), shape=8, dtype=float, state=0),
    "map_blocks": lambda x, f: x.map_blocks(f),
    "two layers of a map": lambda x, f: x.map(lambda a: a.map_blocks(f) - a.map_blocks(lambda b: f(b))),
    "scan": lambda x, f: tailrace.scan(lambda state, a: (state, a.map_blocks(f)), 0, x),
}


def noisy(call, rng):
    return CALLS[call](SIM["x"], lambda a: a + rng.random(a.shape))


def assert_all_differ(values):
    assert len(np.unique(values)) == np.size(values) > 1


@pytest.mark.parametrize("seed", [None, 1])
@pytest.mark.parametrize("call", CALLS)
def test_analyses_of_one_array_see_the_same_noise_on_any_steps_and_workers(call, seed):
    x = noisy(call, tailrace.noise(seed))
    job = compile_job("job", {"whole": x, "part": x[:, 3:5]}, None, share=False)
    assert_all_differ(whole := np.array(SIM.values(job.analyses[0], workers=1)))
    part = SIM.values(job.analyses[1], workers=3, seed=1, skipped={0, 2})
    np.testing.assert_array_equal(part, whole[1::2, 3:5])


@pytest.mark.parametrize("call", CALLS)
def test_calls_get_the_same_numbers_only_from_the_same_seed(call):
    def values(rng):
        return SIM.values(noisy(call, rng))

    (used := tailrace.noise(1)).random()
    np.testing.assert_array_equal(values(used), values(tailrace.noise(1)))
    unseeded = tailrace.noise()
    assert_all_differ([*map(values, [used, tailrace.noise(2), tailrace.noise([1, 2]), unseeded, unseeded])])


def test_evaluate_gives_the_numbers_of_a_cluster():
    rng = tailrace.noise(1)
    results = tailrace.evaluate(
        lambda arrays: {"x": CALLS["apply"](arrays["x"], lambda _: rng.random(8))}, SIM.arrays
    )
    np.testing.assert_array_equal([result.value for result in results["x"]], SIM.values(noisy("apply", rng)))


def on_a_thread(rng):
    with ThreadPoolExecutor(1) as pool:
        return pool.submit(rng.random, 2).result()


@pytest.mark.parametrize(
    "draw",
    [
        lambda rng: [rng.random(), rng.random()],
        lambda rng: tailrace.noise(3).random(2),
        lambda rng: [child.random() for child in rng.spawn(2)],
        lambda rng: np.random.RandomState(rng.bit_generator).rand(2),
        lambda rng: [random.Random(rng.bytes(16)).random() for _ in range(2)],
        lambda rng: scipy.stats.norm.rvs(size=2, random_state=rng),
        lambda rng: scipy.stats.qmc.Sobol(2, seed=rng).random()[0],
        lambda rng: [rng.random(), pickle.loads(pickle.dumps(rng)).random()],
        on_a_thread,
    ],
)
def test_every_way_to_draw_gives_each_block_and_step_its_own_numbers(draw):
    rng = tailrace.noise(1)
    x = SIM["x"].map_blocks(lambda block: np.array(draw(rng)), dtype=float)
    assert_all_differ(values := SIM.values(x, workers=1))
    np.testing.assert_array_equal(SIM.values(x, workers=4, skipped={0}), values[1:])


def test_a_method_or_an_argument_serves_as_well_as_a_variable():
    rng = tailrace.noise(1)
    draw, expected = rng.random, SIM.values(noisy("map_blocks", rng))
    for x in (
        SIM["x"].map_blocks(lambda block: draw(block.shape)),
        SIM["x"].map_blocks(lambda block, given: given.random(block.shape), rng),
        SIM["x"].map_blocks(lambda block, given: given.random(block.shape), given=rng),
    ):
        np.testing.assert_array_equal(SIM.values(x), expected)


def test_a_function_that_belongs_to_no_module_gets_noise_too():
    f = eval("lambda block: rng.random(block.shape)", {"rng": tailrace.noise(1)})
    assert_all_differ(SIM.values(SIM["x"].map_blocks(f)))


def test_delayed_calls_get_numbers_of_their_own():
    rng = tailrace.noise(1)
    draw = dask.delayed(lambda _: rng.random())
    assert_all_differ(SIM.values(SIM["x"].map(lambda a: [draw(a), draw(a)])))


def test_a_function_may_add_noise_in_place():
    rng = tailrace.noise()

    def detector(signal):
        signal *= 10
        signal += rng.normal(0, 1e-6, signal.shape)
        return signal

    one, other = (CALLS["apply"](SIM["x"] + n, detector) for n in (1, 2))
    np.testing.assert_allclose(SIM.values(one + other), 30, rtol=1e-4)


def test_slices_of_noisy_blocks_have_those_blocks_noise_wherever_they_run():
    halves = [((0, 4, 1),), ((4, 8, 1),)]
    splits = {"u": dict(enumerate(halves)), "v": dict(enumerate(halves[::-1]))}
    sim, rng = Simulation(dict.fromkeys("uv", np.zeros((2, 8))), splits), tailrace.noise()
    x = (sim["u"] + sim["v"]).map_blocks(lambda block: block + rng.random(block.shape), dtype=float)
    job = compile_job("job", {"left": x[::2, :2], "right": x[::3, 4:6], "whole": x}, None)
    left, right, whole = (sim.values(spec)[0] for spec in job.analyses)
    assert_all_differ([*left, *right])
    assert [*left, *right] == [*whole[[0, 1, 4, 5]]]


def test_a_function_is_called_once_for_each_step(tmp_path):
    rng = tailrace.noise()

    def logged(step):
        with open(tmp_path / "calls", "a") as log:
            log.write("x")
        return rng.random(8)

    SIM.values(CALLS["apply"](SIM["x"], logged))
    assert (tmp_path / "calls").read_text() == "xxxx"


@pytest.mark.parametrize("seed", [None, 1])
@pytest.mark.parametrize("is_in_state", [False, True])
def test_a_state_that_takes_in_noise_goes_on_at_a_restart(is_in_state, seed, tmp_path):
    rng, chain = tailrace.noise(seed), Chain(tmp_path)

    def walk(state, _):
        state["draws"].append(state.get("rng", rng).random())
        return state, len({*state["draws"]})

    def analysis(u):
        state = {"draws": []} | ({"rng": tailrace.noise(seed)} if is_in_state else {})
        return u.apply(walk, shape=(), dtype=int, state=state)

    results = [*chain.run(analysis, (2,)), *chain.run(analysis, (3,))]
    assert [result.value for result in results] == [1, 2, 3, 4, 5, 6]


def test_outside_an_analysis_it_is_an_ordinary_generator():
    assert isinstance(rng := tailrace.noise(1), np.random.Generator)
    assert [rng.random(), rng.random()] == [*np.random.default_rng(1).random(2)]


def test_a_draw_that_has_no_block_is_refused_with_the_way_out():
    rng = tailrace.noise(1)
    with pytest.raises(ValueError, match="same on every step"):
        SIM["x"].map(lambda a: a + rng.random())
    with pytest.raises(ValueError, match=r"draw them in x\.map_blocks"):
        SIM["x"].map(lambda a: a + rng.random(np.shape(a)), elementwise=True)


def test_a_generator_that_is_made_on_a_worker_needs_a_seed():
    result, *_ = SIM.run(CALLS["apply"](SIM["x"], lambda _: tailrace.noise().random(8)))
    assert "needs a seed" in result.reason


@pytest.mark.parametrize("seed", [-1, 0.5, "1", [[1]], np.random.default_rng(1)])
def test_a_seed_is_made_of_whole_numbers(seed):
    with pytest.raises(TypeError, match="a seed is a whole number"):
        tailrace.noise(seed)
