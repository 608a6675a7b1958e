"""Whatever `put` takes arrives right, however the kinds of argument follow each other."""

import random
from collections import OrderedDict
from itertools import islice

import numpy as np
import pytest

import tailrace
from tailrace.bridge.shortcut import OutlinedCopy
from tailrace.bridge.timing import StarvationDetector
from tests.system import PATIENCE_S, eventually

SHAPE = (3, 8, 5)
DECLARED = {
    "one": tailrace.Block(SHAPE, (0, 0, 0), SHAPE, "float64"),
    "rows": [tailrace.Block((2, 4), (row, 0), (1, 4), "float64") for row in range(2)],
}


@pytest.fixture(autouse=True)
def never_starved(monkeypatch):
    """A rank that seems to lack the GIL does not rest, and a busy machine can make it seem so."""
    monkeypatch.setattr(StarvationDetector, "was_starved", lambda *_: False)
    monkeypatch.setattr(
        StarvationDetector, "has_lacked_gil", property(lambda _: False, lambda *_: None), False
    )


def permuted(memory, values):
    view = memory.reshape(np.roll(values.shape, 1)).transpose(1, 2, 0)
    view[...] = values
    return view


def filled(lent, values):
    lent[...] = values
    return lent


def with_ghosts(values):
    return np.pad(values, 1)[(slice(1, -1),) * values.ndim]


ONE = {
    "in C order": lambda bridge, x: x.copy(),
    "in Fortran order": lambda bridge, x: x.copy("F"),
    "with ghosts": lambda bridge, x: with_ghosts(x),
    "flipped": lambda bridge, x: x[::-1].copy("F")[::-1],
    "permuted": lambda bridge, x: permuted(np.empty(x.size), x),
    "a list of arrays": lambda bridge, x: list(x),
    "a tuple of arrays": lambda bridge, x: tuple(x),
    "nested lists": lambda bridge, x: x.tolist(),
    "a masked array": lambda bridge, x: np.ma.array(x),
    "lent": lambda bridge, x: filled(bridge.buffer("one"), x),
    "lent in Fortran order": lambda bridge, x: filled(bridge.buffer("one", "F"), x),
    "lent and permuted": lambda bridge, x: permuted(bridge.buffer("one"), x),
    "lent and flipped": lambda bridge, x: filled(bridge.buffer("one", "F")[::-1], x),
}
ROWS = {
    "a list": lambda x: [x[:1], x[1:]],
    "a tuple": lambda x: (x[:1], x[1:]),
    "a stack": lambda x: x[:, None],
    "a stack in Fortran order": lambda x: x.copy("F")[:, None],
    "lists of rows": lambda x: [[row] for row in x],
}


def await_rest(bridge, step):
    """Waits until the step's frames are prepared, which is when the shortcut is set up too."""
    shell = bridge._shell

    def is_prepared():
        assert bridge.wait_for_analysis(PATIENCE_S)
        rest = None if shell.postponed else shell._rest
        return rest and (step in rest._prepared or not shell._habits)

    eventually(is_prepared)


def check_puts(cluster, client, kinds, mapping=dict):
    """Puts a step for each pair of kinds. Returns whether any put ran in C."""
    values, expected = np.random.default_rng(0), []
    with tailrace.Bridge(cluster.address, rank=0, size=1, arrays=DECLARED) as bridge:
        job = client.submit({name: client.array(name, timeout=PATIENCE_S) + 0 for name in DECLARED})
        for step, (one, rows) in enumerate(kinds):
            await_rest(bridge, step)
            expected.append({"one": values.random(SHAPE), "rows": values.random((2, 4))})
            given = mapping(one=ONE[one](bridge, expected[-1]["one"]), rows=ROWS[rows](expected[-1]["rows"]))
            bridge.put(given, wait=False)
    for name in DECLARED:
        results = islice(job.results(name, start=0, timeout=PATIENCE_S), len(kinds))
        for result, arrays, kind in zip(results, expected, kinds, strict=True):
            assert np.array_equal(result.value, arrays[name]), (result.step, kind)
    return bridge._shortcut.began_at > 0


@pytest.mark.parametrize(("seed", "mapping"), [(0, dict), (1, dict), (2, dict), (3, OrderedDict)])
def test_random_kinds_of_argument_arrive_right(cluster, client, seed, mapping):
    """Only a plain dict takes the shortcut."""
    rng = random.Random(seed)
    ones = rng.sample(list(ONE), len(ONE))
    kinds = [kind for one in ones for kind in [(one, rng.choice(list(ROWS)))] * rng.choice([1, 2, 3])]
    is_in_c = check_puts(cluster, client, kinds, mapping)
    assert mapping is dict or not is_in_c


def test_a_list_of_arrays_may_be_one_block(cluster, client):
    assert not check_puts(cluster, client, [("a list of arrays", "a list")] * 4)


@pytest.mark.parametrize(
    ("lent", "own"), [("lent and permuted", "permuted"), ("lent and flipped", "flipped")]
)
def test_a_view_of_a_lent_array_leaves_no_order_behind(cluster, client, lent, own):
    assert check_puts(cluster, client, [(lent, "a stack"), *[(own, "a stack")] * 6])


def test_a_failed_rehearsal_only_turns_the_shortcut_off(cluster, client, monkeypatch):
    monkeypatch.setattr(OutlinedCopy, "__init__", lambda *_: 1 / 0)
    assert not check_puts(cluster, client, [("in C order", "a list")] * 4)


def test_particles_in_a_structured_array_are_not_rehearsed(cluster, client, monkeypatch):
    rehearsed = []
    monkeypatch.setattr(OutlinedCopy, "__init__", lambda *given: rehearsed.append(given) or 1 / 0)
    declared = {"one": DECLARED["one"], "ions": tailrace.Particles({"x": "float64"})}
    with tailrace.Bridge(cluster.address, rank=0, size=1, arrays=declared) as bridge:
        client.submit({"one": client.array("one", timeout=PATIENCE_S) + 0})
        for step in range(3):
            await_rest(bridge, step)
            bridge.put({"one": np.ones(SHAPE), "ions": np.ones(4, [("x", "f8")])}, wait=False)
    assert not rehearsed
