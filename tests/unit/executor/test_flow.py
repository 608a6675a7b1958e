"""The native countdown of a step's tasks, beside a plain one."""

import random
import sys
import weakref

import numpy as np
import pytest

from tailrace.executor.engine import _flow
from tailrace.executor.engine.flow import PassRule, ViewRule, Wiring


@pytest.mark.parametrize("seed", range(20))
def test_each_task_is_ready_once_with_its_inputs_and_no_value_outlives_its_last_reader(seed):
    chance, count = random.Random(seed), 40
    remote = [*range(count, count + 3)]
    inputs = [chance.choices([*range(slot), *remote], k=chance.randrange(5)) for slot in range(count)]
    arrivals = [not own or chance.random() < 0.3 for own in inputs]
    tables = Wiring([*range(count)], [*inputs[:-1], inputs[-1] + remote], arrivals).tables()
    inputs[-1] += remote
    coming, made, done = [slot for slot in range(count) if arrivals[slot]] + remote, {}, set()
    while coming or tables.ready:
        if coming and (not tables.ready or chance.random() < 0.5):
            if (slot := coming.pop(chance.randrange(len(coming)))) < count:
                _flow.supply(tables, [(slot,)], [])
                continue
        else:
            slot = tables.ready.pop()
            assert slot not in done and slot not in coming
            assert [int(value) for value in _flow.take_inputs(tables, slot)] == inputs[slot]
            done.add(slot)
        made[slot] = weakref.ref(value := np.array(slot))
        _flow.provide(tables, slot, value)
        del value
        needed = {read for user in set(range(count)) - done for read in inputs[user]}
        assert {slot for slot, value in made.items() if value() is not None} == needed & made.keys()
    assert len(done) == count and memoryview(tables.counts).cast("i")[0] == 0


@pytest.mark.parametrize("order", ["", "C", "F"])
def test_a_view_is_made_again_of_the_next_payload_and_holds_it_no_longer_than_it_lives(order):
    def part(payload):
        return np.ndarray((4, 5), "f8", payload, 64, order="F")[1::2, ::-2]

    first, second = (np.random.default_rng(seed).random(28).tobytes() for seed in range(2))
    rule, references = ViewRule.of(0, part(first), [b"other", first], order), sys.getrefcount(second)
    wiring = Wiring(["piece", "reader"], [[], [0]], [True, False])
    _flow.supply(tables := wiring.tables(), [rule], [b"", second])
    (view,) = _flow.take_inputs(tables, 1)
    np.testing.assert_array_equal(view, part(second), strict=True)
    assert view.flags[order] if order else not view.flags.writeable
    del view
    assert sys.getrefcount(second) == references
    with pytest.raises(ValueError, match="shorter"):
        _flow.supply(wiring.tables(), [rule], [b"", second[:-1]])


def test_a_pass_waits_for_a_scan_only_with_the_very_layouts_that_it_was_bound_to():
    usual, wiring = np.ones((4, 4), "f4"), Wiring(["piece", "pass"], [[], [0]], [True, False])
    wiring.rules[1] = PassRule(_flow.layouts_of([usual]), "key", lambda inputs: ["number"], 7, "binding")
    _flow.provide(tables := wiring.tables(), 0, usual)
    assert (tables.ready, tables.waiting) == ([], {7: [("pass", "binding", [usual, "number"])]})
    others = usual.T, usual[1:], usual.view("i4"), usual.view(usual.dtype.newbyteorder()), np.ma.array(usual)
    for other in (*others, np.float32(1), None):
        _flow.provide(tables := wiring.tables(), 0, other)
        assert (tables.ready, tables.waiting) == (["pass"], {})
