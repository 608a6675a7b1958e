"""`apply(state=)` gives what a plain loop over the steps gives."""

import operator
from collections import Counter, defaultdict, deque
from contextlib import suppress
from copy import deepcopy
from dataclasses import MISSING, dataclass, field
from enum import Enum

import numpy as np
import pytest

import tailrace
from tests.unit.campaign.chain import DATA, Chain
from tests.unit.harness import Simulation

SIM = Simulation({"u": DATA[:6]}, (3, 2))


def loop(f, state, steps):
    state, outputs = deepcopy(state), []
    for step in steps:
        state, output = f(state, step.copy())
        outputs.append(output)
    return outputs


@dataclass
class Blob:
    peak: float
    track: list = field(default_factory=list)


class Tracker:
    def __init__(self):
        self.blobs, self.latest = [], None

    def __call__(self, step):
        self.blobs.append(Blob(step.max()))
        if self.latest:
            self.latest.track.append(step[0, 0])
        self.latest = self.blobs[-1]
        return self, sum(blob.peak + sum(blob.track) for blob in self.blobs if isinstance(blob, Blob))


def grow_array(history, step):
    history = step[None] if history is None else np.concatenate([history, step[None]])
    return history, history.std()


def add_in_place(total, step):
    total += step.sum()
    return total, total[-1]


def fill_containers(state, step):
    state["recent"].append(step[0])
    state["counts"].update((step > 0).sum(axis=0).tolist())
    state["by_sign"][bool(step[0, 0] > 0)].append(step.min())
    state["same"].append(1)
    parts = np.sum(state["recent"]), len(state["counts"]), sum(state["by_sign"][True]), len(state["list"])
    return state, sum(parts)


def containers():
    state = {"recent": deque(maxlen=3), "counts": Counter(), "by_sign": defaultdict(lambda: [0]), "list": []}
    return state | {"same": state["list"]}


CASES = {
    "a number": (lambda total, step: (total + step.sum(), total), 0),
    "an array that grows": (grow_array, None),
    "a large array in place": (add_in_place, np.zeros(1 << 15)),
    "containers": (fill_containers, containers()),
    "objects": (lambda tracker, step: tracker(step), Tracker()),
    "a generator": (lambda rng, _: (rng, rng.random()), np.random.default_rng(1)),
}


def applied(case):
    f, initial = CASES[case]
    return lambda u: u.apply(f, shape=(), dtype=float, state=initial)


@pytest.mark.parametrize("case", CASES)
def test_it_follows_a_loop_on_several_workers_and_in_evaluate(case):
    expected = loop(*CASES[case], DATA[:6])
    np.testing.assert_allclose(SIM.values(applied(case)(SIM["u"]), workers=3, seed=1), expected)
    results = tailrace.evaluate(lambda arrays: {"x": applied(case)(arrays["u"])}, {"u": DATA[:6]})["x"]
    np.testing.assert_allclose([result.value for result in results], expected)
    assert {result.since for result in results} == {0}


@pytest.mark.parametrize("case", CASES)
def test_it_goes_on_from_a_saved_state_on_other_blocks(case, tmp_path):
    chain = Chain(tmp_path)
    results = [*chain.run(applied(case), (2,)), *chain.run(applied(case), (3, 2))]
    np.testing.assert_allclose([result.value for result in results], loop(*CASES[case], DATA[:6]))


@pytest.mark.parametrize(("versions", "count"), [((None, None), 10), ((1, 1), 13), ((1, 2), 10)])
def test_an_edit_starts_afresh_unless_the_version_stays(versions, count, tmp_path):
    def counting(gain, version):
        return lambda u: u.apply(lambda n, _: (n + gain,) * 2, shape=(), dtype=int, state=0, version=version)

    chain = Chain(tmp_path)
    chain.run(counting(1, versions[0]), (2,))
    assert chain.run(counting(10, versions[1]), (2,))[0].value == count


def test_an_edit_after_it_keeps_the_state(tmp_path):
    chain = Chain(tmp_path)
    chain.run(applied("a number"), (2,))
    (result,) = chain.run(lambda u: 2 * applied("a number")(u), (2,), steps=1)
    assert result.value == pytest.approx(2 * DATA[:3].sum())


def test_a_step_that_fails_or_is_skipped_leaves_the_state_as_it_was():
    def count(counts, time, gain):
        counts += gain
        assert time != 2
        return counts, counts[0]

    x = SIM["u"].time.apply(count, 2, shape=(), dtype=float, state=np.zeros(1 << 15))
    assert [result.value for result in SIM.run(x, skipped={4})] == [2, 4, None, 6, 8]


def test_lags_and_windows_can_come_before_it_and_after_it():
    time = SIM["u"].time
    total = time.lag(1).window(2).apply(lambda n, w: (n + w.sum(),) * 2, shape=(), dtype=float, state=0)
    assert SIM.values(total) == [1, 4, 9, 16]
    assert SIM.values(total - total.lag(1)) == [3, 5, 7]


@pytest.mark.parametrize(
    ("f", "reason"),
    [
        (lambda state, step: step.sum(), "must return a pair"),
        (lambda state, step: ([step, step[0]], 0), "share their memory"),
        (lambda state, step: ((row for row in step), 0), "cannot be pickled"),
    ],
)
def test_what_cannot_be_carried_fails_the_step(f, reason):
    assert reason in SIM.run(SIM["u"].apply(f, shape=(), dtype=float, state=0))[0].reason


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"state": 0, "concurrent": 2}, "excludes concurrent"),
        ({"version": 1}, "give apply a state="),
        ({"state": [DATA, DATA[0]]}, "share their memory"),
    ],
)
def test_what_cannot_work_is_refused_on_its_line(options, message):
    with pytest.raises((TypeError, ValueError), match=message):
        SIM["u"].apply(add_in_place, shape=(), dtype=float, **options)


class Named:
    def __init__(self, name):
        self.name = name


class Phase(Enum):
    RISING = 1


UNSET, ION = object(), Named("ion")
MASSES = {ION: 1836}


def idle():
    pass


@pytest.mark.parametrize(
    ("f", "state"),
    [
        (lambda state, step: (state, state["first"] is UNSET), {"first": UNSET}),
        (lambda state, step: (state, [UNSET].count(state)), UNSET),
        (lambda state, step: (state, [ION].count(state[0])), [ION]),
        (lambda state, step: (state, ION is state[0]), [ION]),
        (lambda state, step: (state, state.name == ION), Named(ION)),
        (lambda state, step: (state, state[ION, 0]), Counter({(ION, 0): 1})),
        (lambda state, step: (state, MASSES.get(state, 0)), ION),
        (lambda state, step: (state, state is idle), idle),
        (lambda state, step: (state, state is MISSING), MISSING),
    ],
)
def test_a_state_that_shares_a_marker_with_its_function_is_refused(f, state):
    with pytest.raises(ValueError, match="equals only itself"):
        SIM["u"].apply(f, shape=(), dtype=float, state=state)


def test_a_step_that_puts_a_marker_into_the_state_fails():
    found = SIM["u"].apply(lambda state, step: (UNSET, state is UNSET), shape=(), dtype=bool, state=0)
    assert all("equals only itself" in result.reason for result in SIM.run(found))


@pytest.mark.parametrize(
    ("f", "state"),
    [
        (lambda state, step: (state, state is Phase.RISING), Phase.RISING),
        (lambda state, step: (state, state is UNSET), Named("own")),
        (lambda state, step: ({"ion": ION}, "ion" in state and state["ion"].name == "ion"), {}),
        (lambda state, step: (state, len(ION.name + state.track[0].name) + Blob(1).peak), Blob(0, [ION])),
    ],
)
def test_what_keeps_its_identity_or_is_only_read_may_be_shared(f, state):
    found = SIM.values(SIM["u"].apply(f, shape=(), dtype=float, state=state))
    assert found == loop(f, state, DATA[:6])


@pytest.mark.parametrize("zeros", [lambda first: 0 * first, np.zeros_like])
@pytest.mark.parametrize("keys", [(0, 1), ("count", "total")])
def test_the_initial_state_of_a_scan_may_hold_functions_of_the_first_step(keys, zeros):
    def packed(*items):
        return items if keys == (0, 1) else dict(zip(keys, items, strict=True))

    def mean(state, step):
        count, total = state[keys[0]] + 1, state[keys[1]] + step
        return packed(count, total), total / count

    means = SIM.values(tailrace.scan(mean, packed(0, zeros), SIM["u"]))
    np.testing.assert_allclose(means[-1], DATA[:6].mean(axis=0))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 8901")
def test_a_marker_that_only_a_library_compares_is_refused_or_keeps_its_identity():
    def f(state, step):
        return state, operator.countOf([ION], state[0])

    with suppress(ValueError):
        assert SIM.values(SIM["u"].apply(f, shape=(), dtype=float, state=[ION])) == [1] * 6


def no_peaks():
    return []


def note_peak(peaks, step):
    if step.argmax() == step.argmin():
        peaks["flat"] = no_peaks()
    peaks["all"].append(step.max())
    return peaks, len(peaks["all"])


@pytest.mark.xfail(strict=True, raises=ValueError, reason="bug 9602")
def test_a_state_may_share_a_factory_that_nothing_compares():
    counts = SIM["u"].apply(note_peak, shape=(), dtype=int, state=defaultdict(no_peaks))
    assert SIM.values(counts) == [1, 2, 3, 4, 5, 6]


def test_the_refusal_of_a_shared_function_names_a_way_out_that_works():
    with pytest.raises(ValueError, match="a lambda that calls it"):
        SIM["u"].apply(note_peak, shape=(), dtype=int, state=defaultdict(no_peaks))
    counts = SIM["u"].apply(note_peak, shape=(), dtype=int, state=defaultdict(lambda: no_peaks()))
    assert SIM.values(counts) == [1, 2, 3, 4, 5, 6]
