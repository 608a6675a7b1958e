"""An edit that needs other elements of a partial state must not go on from it."""

from collections import namedtuple
from functools import partial

import dask.array as da
import numpy as np
import pytest
from msgspec.structs import replace

import tailrace
from tailrace.campaign import earlier_lags
from tailrace.campaign.rechunk import check_elements
from tailrace.scheduler.jobs import restore_sources
from tests.unit.campaign.test_campaign_states import compiled
from tests.unit.campaign.test_earlier_lags import assert_as_if_never_stopped, restarted
from tests.unit.campaign.test_identity import history_of, restart, summed


def test_a_versioned_scan_whose_output_moves_does_not_go_on_from_a_partial_state():
    def rolled(shift):
        def add(total, now):
            return total + now, da.roll(total, shift, 0)

        return compiled(
            lambda x: tailrace.scan(add, lambda first: 0 * first, x, version=1)[:, 2], (2, 1)
        ).analyses[0]

    old, new = rolled(-1), rolled(-20)
    if not "" != old.states.coverage != new.states.coverage:
        pytest.fail("the two must keep different parts of the state")
    assert not restart(old, new).origin


def spec(analysis, edit, split=(8, 1)):
    return compiled(lambda x: analysis(x, edit), split).analyses[0]


def twins(x, edit):
    a, b = tailrace.time_average(x), tailrace.time_average(x)
    return a[:, 1] + b[:, 9] + (b if edit else a)[:, 30]


def test_a_scan_does_not_pass_for_its_twin_in_one_of_its_uses():
    assert restart(spec(twins, 0), spec(twins, 0, (2, 1))).origin
    assert "only a part" in restart(spec(twins, 0), spec(twins, 1)).note


def test_twins_of_0_5_0_go_on_unless_they_lack_a_chunk():
    old = spec(twins, 0).states
    saved = replace(old.signature, reach="")
    check_elements(old, spec(twins, 0, (2, 1)).states, saved)
    with pytest.raises(LookupError, match="only a part"):
        check_elements(old, spec(twins, 1).states, saved)


def test_a_lag_is_not_padded_for_a_use_that_its_twin_had():
    def analysis(x, edit):
        a, b = (x.map(np.abs).lag(1) for _ in range(2))
        return summed(a[:, 1] + b[:, 9] + (b if edit else a)[:, 30])

    def goes_on(old, new):
        is_unchanged = new.signature.is_unchanged_since(old.signature)
        return earlier_lags.matches(old, new, is_unchanged) is not None

    assert goes_on(spec(analysis, 0).states, spec(analysis, 0, (4, 1)).states)
    assert not goes_on(spec(analysis, 0).states, spec(analysis, 1).states)


def long_change(x):
    return (x - x.lag(7)).map(lambda step: step * 2)


@pytest.mark.parametrize(
    ("edited", "goes_on"),
    [
        (lambda x, d, row: tailrace.alert(row, above=3)["peak"], True),
        (lambda x, d, row: row + d[:, 9], False),
        (lambda x, d, row: (row + x[:, 9]).lag(7), False),
    ],
)
def test_an_edit_reads_no_new_part_of_a_long_lag_that_was_padded(edited, goes_on):
    def analysis(x, edit):
        row = summed(d := long_change(x))[:, 1]
        return edited(x, d, row) if edit else row

    padded = restart(spec(analysis, 0), spec(analysis, 0, (2, 1))).signature
    past = restore_sources.restore_source_of(3, spec(analysis, 1, (2, 1)), history_of(padded), None, 5)
    assert bool(past.origin) == goes_on


def test_two_functions_do_not_exchange_their_states_while_their_input_is_edited():
    def analysis(x, edit):
        functions = {"sum": lambda s, now: (s + now,) * 2, "squares": lambda s, now: (s + now**2,) * 2}
        names = sorted(functions, reverse=edit == "swapped")
        row = x[:, 1] + 0 if edit else x[:, 1]
        made = {name: tailrace.scan(functions[name], 0.0, row, version=1) for name in names}
        return made["sum"] + 10 * made["squares"]

    assert restart(spec(analysis, ""), spec(analysis, "input")).origin
    assert "changed places" in restart(spec(analysis, ""), spec(analysis, "swapped")).note


def by_keys(x, keys):
    def add(sums, now):
        return {key: sums[key] + now for key in keys}, sums[keys[0]]

    return tailrace.scan(add, dict.fromkeys(keys, 0.0), x[:, 1], version=1)


@pytest.mark.parametrize(("keys", "complaint"), [("ba", "only a part"), ("bc", "renamed"), ("ca", "renamed")])
def test_an_item_of_a_state_is_not_taken_for_another(keys, complaint):
    old = spec(by_keys, "ab").states
    check_elements(old, spec(by_keys, "ac").states, old.signature)
    with pytest.raises(LookupError, match=complaint):
        check_elements(old, spec(by_keys, keys).states, old.signature)


def test_the_fields_of_a_named_tuple_go_on_by_their_names(monkeypatch):
    def analysis(fields, x):
        sums = namedtuple("Sums", fields)

        def add(old, now):
            return sums(a=old.a + now, b=old.b + 100 * now), old.a + 2 * old.b

        return tailrace.scan(add, sums(0.0, 0.0), x["a"][:, 1], version=1)

    before, after = partial(analysis, "a b"), partial(analysis, "b a")
    assert_as_if_never_stopped(monkeypatch, restarted(monkeypatch, before, after), after)


@pytest.mark.parametrize("lag", [1, 3])
def test_a_scan_misses_no_step_on_larger_blocks_beside_another_slice_of_its_lag(monkeypatch, lag):
    def analysis(x):
        return summed((x["a"] - x["a"].lag(1)).map(np.abs)[:, 1]) + x["a"].lag(lag)[:, 9]

    assert_as_if_never_stopped(monkeypatch, restarted(monkeypatch, analysis, analysis, (10,)), analysis)
