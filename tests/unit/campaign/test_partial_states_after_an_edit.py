"""An edit that needs other elements of a partial state must not go on from it."""

from collections import namedtuple
from functools import partial

import dask.array as da
import numpy as np
import pytest

import tailrace
from tailrace.campaign.rechunk import fills
from tests.unit.campaign.chain import Chain, never_stopped
from tests.unit.campaign.test_campaign_states import compiled
from tests.unit.campaign.test_earlier_lags import assert_as_if_never_stopped, restarted
from tests.unit.campaign.test_identity import restart, summed
from tests.unit.campaign.test_partial_states import (
    assert_goes_on,
    assert_leaves_out_steps,
    assert_starts_afresh,
)


def test_a_versioned_scan_whose_output_moves_does_not_go_on_from_a_partial_state():
    def rolled(shift):
        def add(total, now):
            return total + now, da.roll(total, shift, 0)

        return compiled(
            lambda x: tailrace.scan(add, lambda first: 0 * first, x, version=1)[:, 2], (2, 1)
        ).analyses[0]

    old, new = rolled(-1), rolled(-20)
    if not () != old.states.signature.kept != new.states.signature.kept:
        pytest.fail("the two must keep different parts of the state")
    assert not restart(old, new).origin


def test_an_analysis_that_raises_on_the_old_blocks_costs_no_other_its_state(tmp_path):
    def edge(x):
        return tailrace.time_average(x)[:, :2]

    def of_one_block(x):
        return summed(x).map(lambda field: field.reshape(field.numblocks[0], 36, 6)).sum(axis=(1, 2, 3))

    chain = Chain(tmp_path)
    chain.run(edge, (4, 1))
    chain.others = {"other": of_one_block}
    np.testing.assert_allclose(chain.run(edge, (1, 1))[-1].value, never_stopped(edge, (1, 1), 6)[-1].value)


def spec(analysis, edit, split=(8, 1)):
    return compiled(lambda x: analysis(x, edit), split).analyses[0]


def twins(x, edit):
    a, b = tailrace.time_average(x), tailrace.time_average(x)
    return a[:, 1] + b[:, 9] + (b if edit else a)[:, 30]


@pytest.mark.parametrize("release", ["", "0.5.0"])
@pytest.mark.parametrize("edit", [0, 1])
def test_a_scan_does_not_pass_for_its_twin_in_one_of_its_uses(tmp_path, release, edit):
    chain = Chain(tmp_path)
    chain.run(partial(twins, edit=0), (8,))
    if release:
        chain.as_saved_by(release)
    (assert_starts_afresh if edit else assert_goes_on)(chain, partial(twins, edit=edit), (2,))


@pytest.mark.parametrize("edit", [0, 1])
def test_a_lag_does_not_serve_a_use_that_its_twin_had(tmp_path, edit):
    def analysis(x, edit):
        a, b = (x.map(np.abs).lag(1) for _ in range(2))
        return summed(a[:, 1] + b[:, 9] + (b if edit else a)[:, 30])

    chain = Chain(tmp_path)
    chain.run(partial(analysis, edit=0), (8,))
    (assert_leaves_out_steps if edit else assert_goes_on)(chain, partial(analysis, edit=edit), (4,))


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


def test_an_item_of_a_state_is_not_taken_for_another():
    old = spec(by_keys, "ab")
    assert restart(old, spec(by_keys, "ac")).origin and fills(old.states, spec(by_keys, "ac").states)
    assert "only a part" in restart(old, spec(by_keys, "ba")).note
    for keys in "bc", "ca":
        with pytest.raises(LookupError, match="renamed"):
            fills(old.states, spec(by_keys, keys).states)


def test_the_fields_of_a_named_tuple_go_on_by_their_names(monkeypatch):
    def analysis(fields, x):
        sums = namedtuple("Sums", fields)

        def add(old, now):
            return sums(a=old.a + now, b=old.b + 100 * now), old.a + 2 * old.b

        return tailrace.scan(add, sums(0.0, 0.0), x["a"][:, 1], version=1)

    before, after = partial(analysis, "a b"), partial(analysis, "b a")
    assert_as_if_never_stopped(monkeypatch, restarted(monkeypatch, before, after), after)


@pytest.mark.parametrize("lag", [1, 3])
def test_a_scan_misses_no_step_on_larger_blocks_beside_another_slice_of_its_lag(tmp_path, lag):
    def analysis(x):
        return summed((x - x.lag(1)).map(np.abs)[:, 1]) + x.lag(lag)[:, 9]

    chain = Chain(tmp_path)
    chain.run(analysis, (10,))
    assert_goes_on(chain, analysis, (3, 2))


def crossed(x, n):
    p, q = summed(x, version=1), summed(2 * x, version=1)
    return p[:, 2] + q[:, 20] if n == 2 else q[:, 2] + p[:, 20]


@pytest.mark.parametrize(
    ("analysis", "goes_on"),
    [
        (lambda x, n: summed(x)[:, :2].apply(lambda a: n * a.sum(), shape=(), dtype=float), True),
        (lambda x, n: summed(x)[:, :2].apply(lambda a: np.resize(a, 30), shape=30, dtype=float)[:, n], True),
        (lambda x, n: summed(x)[:, :2].map_blocks(lambda a: n * a), True),
        (lambda x, n: np.clip(summed(x)[:, :2], 0, n), True),
        (lambda x, n: np.where(summed(x)[:, :2] > n, 1, 0), True),
        (lambda x, n: tailrace.alert(summed(x)[:, :2], above=n)["peak"], True),
        (
            lambda x, n: tailrace.scan(lambda a, b: (a + b, da.roll(a + b, -n, 0)), 0.0, x, version=1)[:, 0],
            False,
        ),
        (crossed, False),
        (lambda x, n: summed(n * x, version=1)[:, :2], True),
        (lambda x, n: summed(x, version=1)[:, :n], False),
        (lambda x, n: summed(summed(x)[:, n], version=1), False),
        (lambda x, n: summed(x).map_blocks(np.abs)[:, n], False),
        (lambda x, n: summed(x).map(lambda a: a[n]), False),
        (lambda x, n: np.take(summed(x), n, axis=1), False),
        (lambda x, n: np.clip(summed(x), 0, 1)[:, n].apply(np.sum, shape=(), dtype=float), False),
        (lambda x, n: summed(x).sum(axis=2)[:, n], False),
        (lambda x, n: tailrace.scan(lambda a, b: (a + b, (a + b)[n]), 0.0, x, version=1), False),
    ],
)
def test_a_partial_state_on_other_ranks_outlasts_an_edit_that_needs_the_same_elements(
    tmp_path, analysis, goes_on
):
    chain = Chain(tmp_path)
    for n, split in (2, (2, 1)), (2, (1, 2)), (20, (1, 2)):
        chain.run(lambda x, n=n: analysis(x, n), split, steps=1)
    assert chain.remark == "" if goes_on else "starts afresh" in chain.remark
