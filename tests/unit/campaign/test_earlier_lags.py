"""The lags and windows that feed a scan go on with its state, whatever their size and whatever was edited."""

from functools import partial

import dask
import numpy as np
import pytest

from tailrace import alert, derivative, scan, time_average
from tailrace.campaign import files, stored_values
from tailrace.campaign.rechunk import WITHOUT_LAGS, Rechunk
from tailrace.executor import packing
from tailrace.formats import state_files
from tailrace.graph import compile_job
from tailrace.graph.ir import expressions, history
from tailrace.protocol.control.jobs import StateSlots, Steps
from tests.unit import harness
from tests.unit.campaign.chain import Chain
from tests.unit.campaign.test_partial_states import assert_goes_on

RESTART, STEPS = 9, 16
DATA = np.random.default_rng(0).normal(size=(STEPS, 40, 120))
TIMES = np.cumsum(np.random.default_rng(1).uniform(0.5, 2, STEPS))
CHOSEN = np.sort(np.random.default_rng(2).permutation(4800)[:2500])
SPACE = (1, 2)


def total(x):
    return scan(lambda old, new: (old + new,) * 2, 0.0, x)


def run(monkeypatch, analysis, splits, steps, seed=None, is_dict=False, static=()):
    """The results of a recipe's job, its map, and its last state in the stored form, by partition."""
    arrays = {"a": DATA, "b": DATA[::-1], "flat": DATA.reshape(STEPS, -1)}
    arrays |= static
    sim = harness.Simulation(
        arrays, dict.fromkeys(arrays, splits) | {"flat": splits[:1]}, times=TIMES, static=static
    )
    analyses = {"x": analysis({name: sim[name] for name in arrays})}
    (spec,) = compile_job("", analyses, None, is_recipe=not is_dict, is_dict=is_dict).analyses
    finish = harness._Run.finish

    def from_seed(played):
        for partition, state in seed(spec) if seed else ():
            played.state[partition] = packing.PackedState(packing.pack(state, ""), {})
        return finish(played)

    with monkeypatch.context() as patch:
        patch.setattr(harness._Run, "finish", from_seed)
        results = sim.run(harness.replace(spec, steps=Steps(steps.start, steps.stop)))
    stored = {
        partition: stored_values.from_carried(packing.unpack(state.packed, state.blobs.values()), spec.states)
        for partition, state in sim.last_run.state.items()
    }
    return results, spec.states, stored


def resumed(monkeypatch, old_map, stored, analysis, is_unchanged, is_dict=False, static=()):
    def seed(spec):
        rechunk = Rechunk(old_map, spec.states, spec.state_bytes, True, is_unchanged)
        for partition, numbers in rechunk.needs.items():
            rechunk.take(partition, {n: value for n, value in stored[partition].items() if n in numbers})
        return rechunk.states()

    return run(monkeypatch, analysis, (3, 2), range(RESTART, STEPS), seed, is_dict, static)[0]


def restarted(monkeypatch, before, after, splits=(2,)):
    """The results from a restart on, where the ranks change too."""
    _, states, stored = run(monkeypatch, before, splits, range(RESTART))
    saved = state_files.decode_parts(
        state_files.encode_parts(state_files.StateParts(states, {})), "parts"
    ).map
    return resumed(monkeypatch, saved, stored, after, before is after)


def assert_as_if_never_stopped(monkeypatch, results, analysis, warm_up=0):
    expected = run(monkeypatch, analysis, (2,), range(STEPS))[0][RESTART + warm_up :]
    assert [result.reason for result in results] == [""] * len(results)
    assert [result.status for result in results] == ["warmup"] * warm_up + [
        result.status for result in expected
    ]
    for found, true in zip(results[warm_up:], expected, strict=True):
        if true.status == "ok":
            np.testing.assert_allclose(found.value, true.value, atol=1e-9)


def change(x, lag=1):
    return x - x.lag(lag)


UNCHANGED = {
    "field": lambda x: total(change(x["a"]).mean(SPACE)),
    "stencil": lambda x: time_average(derivative(np.gradient(x["a"], axis=1), order=2)),
    "list": lambda x: total(change(x["flat"])[:, CHOSEN]),
    "window": lambda x: total(x["a"].window(4, hop=2).std(axis=1)),
    "window of a lag": lambda x: total(change(x["a"]).window(4, hop=3).std(axis=1)),
    "scan": lambda x: total(change(time_average(x["a"]), 2)),
    "function": lambda x: total(change(x["a"].map_blocks(lambda block: block**3))),
    "object": lambda x: total(change(peak_of_object(x["a"]))),
    "twins of one type": lambda x: total(with_its_sum((2 * x["a"].astype("f4") + x["b"]).window(3))),
}


def with_its_sum(window):
    return np.sin(window).max(axis=1) + window.sum(axis=1)


def peak_of_object(x):
    found = x.map(dask.delayed(lambda step: {"peak": step.max()}))
    return found.lag(1).apply(lambda value: value["peak"], shape=(), dtype=float)


@pytest.mark.parametrize("small_bytes", [0, 1 << 20])
@pytest.mark.parametrize("name", UNCHANGED)
def test_a_scan_misses_no_step_at_a_restart(monkeypatch, name, small_bytes):
    monkeypatch.setattr(expressions, "SMALL_BYTES", small_bytes)
    monkeypatch.setattr(history, "SMALL_BYTES", small_bytes)
    analysis = UNCHANGED[name]
    assert_as_if_never_stopped(monkeypatch, restarted(monkeypatch, analysis, analysis), analysis)


@pytest.mark.parametrize("name", UNCHANGED)
def test_a_past_that_is_too_large_for_a_record_goes_on_too(monkeypatch, tmp_path, name):
    def through_a_file(slots):
        with files.writing(path := tmp_path / "state.zip") as archive:
            for number, value in slots.items():
                files.write_slot(archive, number, value)
        slots = files.read_slots(path, slots)
        path.unlink()
        return slots

    monkeypatch.setattr(stored_values, "LARGEST_RECORD_BYTES", 0)
    _, states, stored = run(monkeypatch, analysis := UNCHANGED[name], (2,), range(RESTART))
    assert any(type(value) is dict for slots in stored.values() for value in slots.values())
    stored = {partition: through_a_file(slots) for partition, slots in stored.items()}
    assert_as_if_never_stopped(monkeypatch, resumed(monkeypatch, states, stored, analysis, True), analysis)


def rate(x):
    return time_average(derivative(x["a"].mean(SPACE)))


def product(x):
    return time_average(x["a"] * x["b"])


def drift(profile):
    return profile.window(4).mean(axis=1) - time_average(profile)


def squares(later, x):
    """Its window is carried in three precisions, which have one role."""
    window = (x["a"].astype("f4") ** 2).window(3)
    sums = total(window.mean(1)) + total(window.max(1)) + total(np.sin(window).sum(1))
    return getattr(sums, later)(SPACE)


EDITS = {
    "a level": (
        *(
            lambda x, n=n: alert(rate(x) - derivative(x["b"].max(SPACE)), above=n).apply(
                lambda found: found.peak, shape=(), dtype=float
            )
            for n in (1, 2)
        ),
        1,
    ),
    "the code before": (lambda x: time_average(derivative((1.0 * x["a"]).mean(SPACE))), rate, 0),
    "a longer lag after": (
        lambda x: total(change(x["a"])),
        lambda x: total(change(x["a"])) + x["a"].lag(3),
        3,
    ),
    "another lag after": (lambda x: product(x) - x["a"].lag(1), lambda x: product(x) - x["b"].lag(1), 1),
    "a level beside a window": (*(lambda x, n=n: drift(x["a"].mean(2)) - n for n in (1, 2)), 3),
    "a mean for a maximum": (*(partial(squares, name) for name in ("mean", "max")), 0),
    "the same lag after": (lambda x: product(x) - x["a"].lag(1), lambda x: product(x) + x["a"].lag(1), 0),
}


@pytest.mark.parametrize("name", EDITS)
def test_a_scan_misses_no_step_at_an_edit(monkeypatch, name):
    before, after, warm_up = EDITS[name]
    results = restarted(monkeypatch, before, after)
    warm_up = min(warm_up, [result.status for result in results].index("ok"))
    assert_as_if_never_stopped(monkeypatch, results, after, warm_up)


@pytest.mark.parametrize("after", [lambda x: change(x["b"]), lambda x: change(x["a"], 2)])
def test_a_scan_whose_new_lags_have_no_past_says_that_it_misses_steps(monkeypatch, after):
    first, *later = restarted(monkeypatch, lambda x: total(change(x["a"])), lambda x: total(after(x)))
    assert (first.status, first.reason) == ("warmup", WITHOUT_LAGS)
    assert not any(result.reason for result in later)


HOPPING = {
    "one level": lambda y: y.window(4, hop=2).mean(1) - time_average(y.window(2, hop=2).mean(1)),
    "a lag": lambda y: y.lag(1).window(3, hop=4).mean(1) - time_average(change(y).window(3, hop=2).mean(1)),
    "nested": lambda y: (
        y.window(2, hop=2).max(1).window(2, hop=2).mean(1) - time_average(y.window(4, hop=4).mean(1))
    ),
}


@pytest.mark.parametrize("name", HOPPING)
def test_hopping_windows_meet_after_an_edit_that_keeps_only_those_of_the_scans(monkeypatch, name):
    before, after = (lambda x, n=n: HOPPING[name](x["a"].max(SPACE)) * n for n in (1, 2))
    warm_up = 2 if name == "a lag" else 4
    assert_as_if_never_stopped(monkeypatch, restarted(monkeypatch, before, after), after, warm_up)


LARGE = {
    "lag": (lambda x: change(x["a"], 3).max(SPACE), 3),
    "window": (lambda x: x["a"].window(4).max((1, 2, 3)), 3),
    "window of a lag": (lambda x: change(x["a"], 2).max(SPACE).window(3).mean(1), 4),
}


@pytest.mark.parametrize("name", LARGE)
def test_a_large_past_that_feeds_no_scan_is_leased_beside_one_that_does(monkeypatch, name):
    monkeypatch.setattr(expressions, "SMALL_BYTES", 0)
    monkeypatch.setattr(history, "SMALL_BYTES", 0)
    large, warm_up = LARGE[name]

    def analysis(x):
        return large(x) - rate(x)

    assert not any(np.prod(slot.shape) > 1 for slot in run(monkeypatch, analysis, (2,), range(1))[1].history)
    assert_as_if_never_stopped(monkeypatch, restarted(monkeypatch, analysis, analysis), analysis, warm_up)


def with_halo(x):
    return x.map(lambda step: step.map_overlap(np.abs, depth=1, boundary="none"))


SLICED = {
    "part of a scan": lambda x: time_average(derivative(x["a"]))[:, 14:18],
    "map": lambda x: total(change(x["a"]).map(lambda step: step * 2)[:, 1]),
    "ufunc on blocks": lambda x: time_average(derivative(x["a"]).map_blocks(np.abs)[:, 1]),
    "halo of a lag": lambda x: total(with_halo(change(x["a"]))[:, 1]),
    "halo of a state": lambda x: with_halo(time_average(x["a"]))[:, 1],
    "halo of both": lambda x: with_halo(total(change(x["a"], 2)))[:, 1],
}


@pytest.mark.parametrize("name", SLICED)
def test_a_scan_misses_no_step_on_larger_blocks_though_only_a_part_was_kept(tmp_path, name):
    analysis, chain = SLICED[name], Chain(tmp_path)
    chain.run(lambda u: analysis({"a": u}), (10,))
    assert_goes_on(chain, lambda u: analysis({"a": u}), (3, 2))


def test_no_blank_reaches_a_result_beside_a_scan(monkeypatch):
    def analysis(x):
        doubled = change(x["a"]).map(lambda step: step * 2)
        return total(doubled[:, 1]) * 0 + doubled[:, 9]

    results = restarted(monkeypatch, analysis, analysis, (10,))
    expected = run(monkeypatch, analysis, (2,), range(STEPS))[0][RESTART:]
    assert results[-1].status == "ok"
    for found, true in zip(results, expected, strict=True):
        assert found.status != "ok" or np.allclose(found.value, true.value)


def moments_by(keys, lag, x):
    def add(sums, now):
        sums = {key: sums[key] + now ** len(key) for key in sums}
        return sums, sums["."] + 100 * sums[".."]

    return scan(add, lambda now: dict.fromkeys(keys, 0 * now), change(x["a"], lag).mean(SPACE))


def test_the_items_of_a_state_go_on_by_their_keys_in_any_order(monkeypatch):
    before, after = partial(moments_by, [".", ".."], 1), partial(moments_by, ["..", "."], 1)
    assert_as_if_never_stopped(monkeypatch, restarted(monkeypatch, before, after), after)


@pytest.mark.parametrize(
    "pair",
    [
        lambda x: (x["a"].max(SPACE), x["b"].max(SPACE)),
        lambda x: (x["a"].max(SPACE), x["a"].min(SPACE)),
        lambda x: (x["a"][:, :5].mean(SPACE), x["a"][:, 5:].mean(SPACE)),
        lambda x: ((x["a"] ** 2).sum(SPACE), (x["a"] ** 3).sum(SPACE)),
    ],
)
def test_two_lags_keep_their_own_pasts_when_an_edit_changes_their_order(monkeypatch, pair):
    def before(x):
        one, other = map(change, pair(x))
        return total(one - other)

    def after(x):
        one, other = map(change, pair(x))
        return total(-other + one)

    assert_as_if_never_stopped(monkeypatch, restarted(monkeypatch, before, after), after)


@pytest.mark.parametrize("then", [abs, total])
@pytest.mark.parametrize("hop", [1, 3])
@pytest.mark.parametrize("axes", [(1,), (1, 2), (1, 2, 3)])
@pytest.mark.parametrize("reduction", [np.mean, np.max])
def test_a_dicts_window_of_products_goes_on_without_growing(monkeypatch, reduction, axes, hop, then):
    """A recipe's holds whole float64 fields, as in the states that earlier releases saved."""

    def analysis(x):
        squares = [np.square(x[name].astype("f4")).window(4, hop) for name in "ab"]
        return then(reduction(squares[0], axes) - 2 * reduction(squares[1], axes))

    _, states, stored = run(monkeypatch, analysis, (2,), range(RESTART), is_dict=True)
    results = resumed(monkeypatch, states, stored, analysis, is_unchanged=True, is_dict=True)
    assert_as_if_never_stopped(monkeypatch, results, analysis)
    held_bytes = sum(stored[slot.partition][slot.number]["values"].nbytes for slot in states.history)
    step_bytes = {1: DATA[0].size * 4, 2: DATA.shape[2] * 8, 3: 8}[len(axes)]
    assert held_bytes <= 2 * 4 * (step_bytes + 1)


@pytest.mark.parametrize("is_format_4", [False, True])
@pytest.mark.parametrize("order", [1, -1])
def test_a_window_is_not_filled_from_its_twin_that_has_overflowed(monkeypatch, order, is_format_4):
    def analysis(x):
        density = (3e19 * x["a"]).astype("f4")
        window = (density * density * np.full(DATA.shape[2], 1e-39)).window(3)
        first, second = [np.isinf(window).mean((1, 2, 3)), window.mean((1, 2, 3))][::order]
        return total(first * second)

    _, states, stored = run(monkeypatch, analysis, (2,), range(RESTART))
    if is_format_4:
        slots = (harness.replace(slot, array=slot.array.removesuffix(" widened")) for slot in states.history)
        states = harness.replace(states, history=StateSlots.of(slots))
    assert_as_if_never_stopped(monkeypatch, resumed(monkeypatch, states, stored, analysis, True), analysis)


def test_two_lags_that_are_both_edited_never_exchange_their_pasts(tmp_path):
    def net(heating, losses, combine, u):
        gain, loss = (change(u.map(f).sum(SPACE)) for f in (heating, losses))
        return scan(lambda old, new: (old + new,) * 2, 0.0, combine(gain, loss), version=1)

    chain = Chain(tmp_path)
    chain.run(partial(net, lambda u: 1000 * u, lambda u: 2 * u, lambda a, b: a - b), (2,))
    first, second, _ = chain.run(
        partial(net, lambda u: u * 1e3, lambda u: u * 2.0, lambda a, b: -b + a), (2,)
    )
    assert (first.status, first.reason, second.status) == ("warmup", WITHOUT_LAGS, "ok")
