"""A partial state goes on whenever it holds all that the analysis needs, and is never padded."""

import dask.array as da
import numpy as np
import pytest

from tailrace import derivative, scan, time_average
from tailrace.campaign.rechunk import WITHOUT_LAGS
from tests.unit.campaign.chain import Chain, never_stopped
from tests.unit.harness import blocks_on


@pytest.fixture
def chain(tmp_path):
    return Chain(tmp_path)


def total(x, **options):
    return scan(lambda old, new: (old + new,) * 2, 0.0, x, **options)


def blurred(x):
    def blur(block):
        return block + np.roll(block, 1, 0) + np.roll(block, -1, 0)

    return x.map(lambda step: step.map_overlap(blur, depth={0: 1}, boundary="reflect"))


def assert_goes_on(chain, analysis, split, steps=3, as_on=None):
    """`as_on` has the blocks that it is to keep, for an analysis whose values depend on them."""
    results = chain.run(analysis, split, steps)
    assert "afresh" not in chain.remark and "cannot be read" not in chain.remark
    expected = never_stopped(analysis, as_on or split, chain.step)[-len(results) :]
    assert [(result.status, result.reason) for result in results] == [("ok", "")] * len(results)
    np.testing.assert_allclose([result.value for result in results], [result.value for result in expected])


def assert_warms_up_and_misses_no_step(chain, analysis, split, warm_up):
    results = chain.run(analysis, split, warm_up + 1)
    assert [(result.status, result.reason) for result in results] == [("warmup", "")] * warm_up + [("ok", "")]
    np.testing.assert_allclose(results[-1].value, never_stopped(analysis, split, chain.step)[-1].value)


def assert_starts_afresh(chain, analysis, split):
    chain.run(analysis, split)
    assert "only a part" in chain.remark


def assert_leaves_out_steps(chain, analysis, split):
    first, *_ = chain.run(analysis, split)
    assert (first.status, first.reason) == ("warmup", WITHOUT_LAGS)


HALOS = {
    "one scan": lambda u: blurred(time_average(u))[:, 1, 0],
    "equal scans": lambda u: blurred(time_average(u))[:, 1, 0] + time_average(u)[:, 30, 0],
    "another shape": lambda u: blurred(scan(lambda old, new: (old + new[2:],) * 2, 0.0, u[:, 1:]))[:, 1, 0],
}


@pytest.mark.parametrize("release", ["0.4.0", "0.5.0"])
@pytest.mark.parametrize("name", HALOS)
def test_an_older_state_with_a_halo_goes_on_on_larger_blocks(chain, name, release):
    chain.run(HALOS[name], (6,))
    chain.as_saved_by(release)
    assert_goes_on(chain, HALOS[name], (2,))
    assert_goes_on(chain, HALOS[name], (3, 2))


ON_STAGGERED_BLOCKS = {
    "a whole average": lambda u: time_average(u).sum(1),
    "a part of an average": lambda u: time_average(derivative(u))[:, 30:40, 50],
    "a part of a scan": lambda u: total(u - u.lag(2))[:, 30:40, 50],
}


@pytest.mark.parametrize("name", ON_STAGGERED_BLOCKS)
def test_a_state_goes_on_from_staggered_blocks_and_on_them(name, tmp_path, monkeypatch):
    """The first chain's first run cuts them into the grid of all their edges, as Tailrace 0.6.0 did."""
    analysis, data = ON_STAGGERED_BLOCKS[name], np.random.default_rng(0).normal(size=(12, 72, 72))
    staggered = [{"u": blocks_on((6, 6), 12, True, seed)} for seed in range(2)]
    for folder, first_limit in ("as 0.6.0", 1024), ("as now", 0):
        chain = Chain(tmp_path / folder, data)
        for limit, split in zip([first_limit, 0, 0, 0], [staggered[0], *staggered, (2, 3)], strict=True):
            monkeypatch.setattr("tailrace.graph.templates.blocks.FEW_CELLS", limit)
            *_, last = chain.run(analysis, split)
            np.testing.assert_allclose(last.value, never_stopped(analysis, (1,), chain.step, data)[-1].value)


def variance(u, edit):
    return (time_average(u * u) - time_average(u) * time_average(u))[:, 3, 0] * (1 + edit)


def after_another_version(u, edit):
    if edit:
        time_average(2 * u, version=1)
    return time_average(u, version=1)[:, 1, 0] * (1 + edit)


def squared_curvature(u, edit):
    first = derivative(u, order=2)
    return time_average(first * (first if edit else derivative(u, order=2)))[:, 13, 0]


def shifting(u, edit):
    return scan(lambda old, new: (old + new, da.roll(old + new, -edit, 0)), 0.0, u, version=1)[:, 1, 0]


EDITS = {
    "a factor beside equal scans": variance,
    "another call with a version": after_another_version,
    "a name for a repeated call": squared_curvature,
    "a map after the slice": lambda u, edit: total(u)[:, :2].map(lambda a: (2 + edit) * a),
    "a call before the slice": lambda u, edit: np.abs(total(u) - edit).map(lambda a: a + edit)[:, 1],
    "the function under a version": shifting,
    "an operand beside a long lag": lambda u, edit: total(u - u.lag(3))[:, 1, 0] + u[:, 9 + edit, 0],
    "a factor after a derivative": lambda u, edit: time_average(derivative(u))[:, 1, 0] * (1 + edit),
    "a factor after a halo": lambda u, edit: blurred(total(u))[:, 1, 0] * (1 + edit),
    "a row that was kept too": lambda u, edit: total(u)[:, 1 + edit, 0],
}


@pytest.mark.parametrize("name", EDITS)
def test_a_state_that_was_cut_anew_outlasts_an_edit_that_needs_no_more_of_it(chain, name):
    chain.run(lambda u: EDITS[name](u, 0), (6,), steps=4)
    assert_goes_on(chain, lambda u: EDITS[name](u, 0), (2,))
    assert_goes_on(chain, lambda u: EDITS[name](u, 1), (2,))


@pytest.mark.parametrize("name", [name for name in EDITS if name.startswith("a factor")])
def test_an_edit_may_come_together_with_other_ranks(chain, name):
    chain.run(lambda u: EDITS[name](u, 0), (6,))
    assert_goes_on(chain, lambda u: EDITS[name](u, 1), (2,))


@pytest.mark.parametrize("splits", [[(6,), (2,)], [(2,), (6,), (2,)], [(6,), (1,), (2,)]])
def test_an_edit_cannot_have_a_row_that_any_decomposition_has_dropped(chain, splits):
    for split in splits:
        chain.run(lambda u: total(u).map(lambda a: a[1]), split)
    assert_goes_on(chain, lambda u: total(u).map(lambda a: a[5]), (2,))
    chain.run(lambda u: total(u).map(lambda a: a[6]), (2,))
    assert ("after step 2, since it has none" if splits[0] == (2,) else "only a part") in chain.remark


def doubled_change(u, lag):
    return (u - u.lag(lag)).map(lambda step: step * 2)


LAGS = {
    "a long lag": lambda u: total(doubled_change(u, 3)[:, 1]),
    "a window": lambda u: total(u.window(3).map(lambda a: a.sum(axis=0))[:, 1]),
    "a longer lag beside": lambda u: total(doubled_change(u, 1)[:, 1]) + u.lag(3)[:, 9],
    "a shorter lag beside": lambda u: total(u - u.lag(3))[:, 1] + u.lag(1)[:, 9],
    "two scans": lambda u: total(u - u.lag(3))[:, 1] + time_average(derivative(u))[:, 9],
}


@pytest.mark.parametrize("name", LAGS)
def test_a_scan_misses_no_step_on_larger_blocks_though_its_lags_were_kept_in_part(chain, name):
    chain.run(LAGS[name], (6,), steps=4)
    assert_goes_on(chain, LAGS[name], (3,), steps=1)
    assert_goes_on(chain, LAGS[name], (2,))


def test_a_scan_misses_no_step_on_larger_blocks_behind_an_analysts_function(chain):
    def analysis(u):
        return total((u - u.lag(1)).map_blocks(lambda block: block**3)[:, 1])

    chain.run(analysis, (6,))
    assert_goes_on(chain, analysis, (2,))


@pytest.mark.parametrize("is_partial", [False, True])
def test_an_edit_cannot_have_a_part_of_a_lag_that_was_never_kept(chain, is_partial):
    def analysis(u, edit=False):
        change = doubled_change(u, 4)
        row = total(change)[:, 1] if is_partial else total(change[:, 1])
        return row + change[:, 9] if edit else row

    chain.run(analysis, (6,), steps=5)
    assert_goes_on(chain, analysis, (2,))
    assert_warms_up_and_misses_no_step(chain, lambda u: analysis(u, edit=True), (2,), 4)


def test_a_scan_misses_no_step_beside_a_lag_that_has_yet_to_fill(chain):
    def analysis(u, edit=True):
        row = total(doubled_change(u, 3)[:, 1])
        return row + u.lag(3)[:, 9] if edit else row

    chain.run(lambda u: analysis(u, edit=False), (6,), steps=4)
    chain.run(analysis, (6,), steps=1)
    assert_warms_up_and_misses_no_step(chain, analysis, (2,), 2)


@pytest.mark.parametrize("edit", ["a factor after", "the order", "the order of lags that differ"])
def test_two_lags_under_a_version_never_exchange_their_pasts(chain, edit):
    differ = edit.endswith("differ")

    def analysis(u, edit=""):
        made = u.map(np.sin), (u + 1 if differ else u).map(np.cos)
        one, other = (x.sum(axis=1) - x.sum(axis=1).lag(1) for x in made)
        return total(-other + one if "order" in edit else one - other, version=1) * (1 + bool(edit))

    chain.run(analysis, (2,))
    check = assert_leaves_out_steps if edit == "the order" else assert_goes_on
    check(chain, lambda u: analysis(u, edit), (2,))


def test_two_like_lags_go_on_when_a_factor_changes_under_a_version(chain):
    def analysis(u, factor=1.0):
        one, other = (derivative(u.map(f))[:, 1, 0] for f in (np.sin, np.cos))
        return time_average(one * other * factor, version=1)

    chain.run(analysis, (2,))
    assert_goes_on(chain, lambda u: analysis(u, 1 + 1e-12), (2,))


def centred(block):
    return block - block.mean()


def with_next_row(block):
    return block + np.pad(block[1:], [(0, 1), (0, 0)])


MIXING = {
    "the mean": lambda u: total(u).map_blocks(centred)[:, 1, 0],
    "Dask's method": lambda u: total(u).map(lambda a: a.map_blocks(centred))[:, 1, 0],
    "Dask's function": lambda u: total(u).map(lambda a: da.map_blocks(np.sort, a, axis=0))[:, 1, 0],
    "a value a block": lambda u: total(u).map_blocks(lambda b: b.max(keepdims=True), chunks=(1, 1))[:, 0, 0],
    "the row after the last": lambda u: total(u).map_blocks(with_next_row)[:, 5, 0],
}


@pytest.mark.parametrize("name", MIXING)
def test_a_function_that_mixes_its_block_keeps_the_block_that_it_had(chain, name):
    chain.run(MIXING[name], (6,))
    for split in (2,), (3, 2), (5,):
        assert_goes_on(chain, MIXING[name], split, as_on=(6,))


def test_a_function_that_an_edit_adds_gets_the_blocks_that_were_kept(chain):
    for split in (6,), (2,):
        chain.run(lambda u: total(u)[:, 1, 0], split)
    assert_goes_on(chain, MIXING["the mean"], (2,), as_on=(6,))


def test_a_lag_keeps_its_blocks_for_an_analysts_function_after_an_edit(chain):
    def analysis(u):
        return total((u - u.lag(1)).map_blocks(centred))[:, 1, 0]

    chain.run(analysis, (6,))
    assert_goes_on(chain, lambda u: 2 * analysis(u), (2,), as_on=(6,))


BESIDE = {
    "a peak, which ranks would summarise": lambda u: u.max(axis=(1, 2)),
    "a mean in float32": lambda u: u.astype("f4").astype("f8").mean(axis=(1, 2)),
    "a list of rows": lambda u: u[:, [0, 3, 5, 7, 8, 20, 35]].sum(axis=(1, 2)),
    "a reversed stride": lambda u: np.cumsum(u[:, ::-5, ::2], axis=1)[:, 4, 2],
    "a gradient": lambda u: np.gradient(u, axis=1).std(axis=(1, 2)),
    "a transform": lambda u: abs(np.fft.rfft(u, axis=1))[:, 2, 4],
}


@pytest.mark.parametrize("name", BESIDE)
def test_the_rest_of_the_analysis_is_right_on_joined_blocks(chain, name):
    def analysis(u):
        return total(u)[:, 1, 0] + BESIDE[name](u)

    chain.run(analysis, (6,))
    assert_goes_on(chain, analysis, (5, 2))


def test_a_state_takes_the_ranks_blocks_again_once_it_fills_them(chain):
    for split in (6,), (2,):
        chain.run(MIXING["the mean"], split)
    assert_goes_on(chain, MIXING["the mean"], (9,))


@pytest.mark.parametrize("name", MIXING)
def test_a_function_that_mixes_its_block_goes_on_in_blocks_that_were_kept(chain, name):
    chain.run(MIXING[name], (3,))
    assert_goes_on(chain, MIXING[name], ([8, 16, 24],))


def only_for_positive_values(block):
    if (block < 0).any():
        raise SystemExit("a negative density")
    return block


@pytest.mark.parametrize(
    "function",
    [
        lambda block: block**3,
        lambda block: block / block.max() * block.max(),
        only_for_positive_values,
        lambda block: block - block.mean(axis=1, keepdims=True),
        lambda block: np.cumsum(block, axis=0),
        with_next_row,
    ],
)
def test_a_function_of_blocks_goes_on_from_0_5_0(chain, function):
    chain.run(lambda u: total(abs(u) + 1).map_blocks(function, dtype=float)[:, 4, 0], (6,))
    chain.as_saved_by("0.5.0")
    assert_goes_on(chain, lambda u: total(abs(u) + 1).map_blocks(function, dtype=float)[:, 4, 0], (2,))


@pytest.mark.parametrize(
    "analysis",
    [
        lambda u: total((u - u.lag(1)).map_blocks(centred))[:, 1, 0],
        lambda u: total(derivative(u[:, 2:].map_blocks(centred).sum(axis=2)).map_blocks(centred)[:, 1]),
        lambda u: total(blurred(u - u.lag(1))[:, 1]),
        lambda u: total(doubled_change(u, 2)[:, 1, 0]) + u.lag(2).map_blocks(centred)[:, 1, 0],
        lambda u: total((u - u.lag(1)).map_blocks(centred)[:, 1, 0]),
    ],
)
def test_a_lag_keeps_its_blocks_for_a_function_that_mixes_them(chain, analysis):
    chain.run(analysis, (6,))
    assert_goes_on(chain, analysis, (2,), as_on=(6,))


@pytest.mark.parametrize("release", ["", "0.5.0"])
def test_a_transform_along_an_uncut_axis_costs_a_sliced_state_no_step(chain, release):
    def analysis(u):
        return total((u - u.lag(1)).map_blocks(lambda b: abs(np.fft.fft(b, axis=1)), dtype=float))[:, 1, 0]

    chain.run(analysis, (6,))
    if release:
        chain.as_saved_by(release)
    assert_goes_on(chain, analysis, (2,))
