"""What the dashboard draws of a value, and what it keeps of a long campaign."""

from itertools import product

import numpy as np
import pytest

import tailrace
from tailrace import Result
from tailrace.analyses.values import Alert
from tailrace.dashboard.model import history
from tailrace.dashboard.model.history import Reel, Series, StepRange
from tailrace.dashboard.model.panel import Panel
from tailrace.dashboard.views import plots, thinning
from tailrace.dashboard.views.axes import Legend
from tailrace.dashboard.views.sheets import Viewpoint, compose
from tailrace.dashboard.views.values import summary
from tailrace.protocol.arrays.labels import Labels


@pytest.mark.parametrize(
    ("value", "numbers", "kinds"),
    [
        (np.array([[3 + 4j]]), {"magnitude": 5}, []),
        ({"mean": 2, "extremes": (np.True_, 1.5)}, {"mean": 2, "extremes.0": 1, "extremes.1": 1.5}, []),
        (list(range(100)), {}, ["Lines"]),
        (np.full((2000, 3000), np.nan, np.float32), {}, ["Image"]),
        (np.ones((2, 10**6), np.int64), {}, ["Image"]),
        (np.ones((3, 1, 4, 5), bool), {}, ["Image", "Image"]),
        ((np.zeros((0, 3)), "words", np.array(["a"]), 10**400), {}, ["Words"] * 4),
        (object(), {}, ["Words"]),
        ({"\udc80": 1}, {"\\udc80": 1}, []),
    ],
)
def test_any_value_gets_a_plot_of_bounded_size(value, numbers, kinds):
    drawing = plots.draw(value)
    assert drawing.numbers == numbers
    assert [type(plot).__name__ for plot in drawing.plots] == kinds
    assert drawing.size_bytes < 600_000


def test_members_beyond_the_limit_are_announced():
    drawing = plots.draw({f"m{n}": n for n in range(40)})
    assert len(drawing.numbers) == plots.MOST_NUMBERS
    assert drawing.left_out == "Not shown: 8 more members, from 'm32' on."
    assert drawing.summary.endswith("m7 7; and 32 more")


def test_thinning_a_curve_keeps_its_spikes():
    values = np.zeros(10**6)
    values[[123_457, 765_431, -1]] = 7, -3, 2
    drawing = plots.draw(values)
    (curve,) = drawing.plots
    assert len(curve.x.values) <= plots.CURVE_POINTS
    points = set(zip(curve.x.values, curve.lines[0].values, strict=True))
    assert {(123_457, 7), (765_431, -3), (999_999, 2)} <= points
    assert set(drawing.bands[""].values) == {0, 7, -3, 2}


@pytest.mark.parametrize("spike", [1100.0, 900.0, np.nan, -np.inf])
@pytest.mark.parametrize("place", [(777, 333), (1000, 998), (777, 333, 1)])
def test_thinning_a_picture_keeps_a_single_cell_that_stands_out(spike, place):
    field = np.random.default_rng(0).normal(1000, 1, (1001, 999, 5)[: len(place)]).astype(np.float32)
    field[place] = spike
    image = plots.draw(field).plots[-1]
    row, column = (index // length for index, length in zip(place, image.block, strict=False))
    np.testing.assert_equal(image.values[row, column], spike)
    assert abs(image.y.values[row] - place[0]) <= image.block[0] / 2


def test_a_series_covers_a_long_campaign_in_bounded_memory(monkeypatch):
    monkeypatch.setattr(history, "SERIES_ROWS", 4096)
    values = np.random.default_rng(0).random(50_000)
    values[[17, 20_001]] = 9, -9
    series = Series()
    for step, value in enumerate(values):
        series.append(step, step / 2, value, fired=value > 1)
    held, shown = series.plot("", StepRange(), whole=True), series.plot("", StepRange())
    assert len(held.x.values) <= 4096
    for plot in held, shown:
        np.testing.assert_array_equal(plot.lines[0].values, values[plot.x.values])
        np.testing.assert_array_equal(plot.x.times, plot.x.values / 2)
        assert {0, 17, 20_001, 49_999} <= set(plot.x.values)
        assert np.diff(plot.x.values).max() < 1000
        assert plot.fired == [(17, 17)]
    assert series.plot("", StepRange(49_000, 49_099)).x.values.tolist() == list(range(49_000, 49_100))


@pytest.mark.parametrize("steps", [500, 3000, 20_000])
def test_a_waterfall_keeps_every_burst_of_one_step_and_shows_where_steps_were_skipped(steps):
    """The curve spans decades and drifts, so a burst is extreme only among its own neighbours."""
    curves = np.logspace(0, -6, 6) * np.linspace(1, 3, steps)[:, None]
    bursts = [(7 + number * (steps // 16), number % 6) for number in range(12)]
    for number, burst in enumerate(bursts):
        curves[burst] *= 1.3 if number % 3 else 0.7
    skipped = range(steps * 8 // 10, steps * 9 // 10)
    panel = Panel("key", "job", "spectrum")
    for step, curve in enumerate(curves):
        status, drawing = ("skipped", None) if step in skipped else ("ok", plots.draw(curve))
        panel.record(Result(step, None, status), drawing)
    for whole, most in (False, history.SHOWN_COLUMNS), (True, history.WATERFALL_COLUMNS):
        _, image = compose(panel, Viewpoint(whole=whole), []).plots
        assert len(image.counts) <= most and image.counts.sum() == steps - len(skipped)
        for step, row in bursts:
            column = np.searchsorted(image.last_steps, step)
            assert image.x.values[column] <= step and image.values[row, column] == curves[step, row]
        blank = image.counts == 0
        assert blank.any() and set(image.x.values[blank]) | set(image.last_steps[blank]) <= set(skipped)
    panel.record(Result(steps - 5, None, "ok", run="second"), plots.draw(np.zeros(6)))
    _, image = compose(panel, Viewpoint(span=StepRange(steps - 6)), []).plots
    np.testing.assert_array_equal(image.values.T, [curves[-6], np.zeros(6)])


def test_a_thinned_reel_keeps_the_latest_the_favoured_and_an_even_spread():
    reel = Reel()
    for step in range(10_000):
        reel.add(Result(step, None, "ok"), plots.Drawing("", {}, []))
        if len(reel.frames) > 100:
            reel.thin({1234})
    steps = [frame.step for frame in reel.frames]
    assert {0, 1234, *range(9975, 10_000)} <= set(steps)
    assert np.diff(steps).max() < 1500
    assert reel.size_bytes == len(steps) * history.FRAME_OVERHEAD_BYTES
    assert reel.at(1235).step == 1234


def past(value, legend, name="hot"):
    panel = Panel("key", "job", name)
    panel.legend = legend
    panel.record(Result(0, 0.0, "ok", value), plots.draw(value, legend))
    return panel


GRID = frozenset([(64, 64)])


@pytest.mark.parametrize(
    ("origin", "grids", "index", "marks"),
    [
        (((0, 0, 4, 1), (1, 10, 20, 2)), GRID, (3, 14), [(14, 3)]),
        (((1, 0, 4, 1), (0, 20, 10, -2)), GRID, (14, 3), [(14, 3)]),
        (((0, 0, 4, 1), (1, 10, 20, 2)), GRID, (5, 14), []),
        (((0, 0, 4, 1), (1, 10, 20, 2)), frozenset([(32, 32)]), (3, 14), []),
        ((), GRID, (3, 4), []),
    ],
    ids=["slice", "transposed and reversed", "outside", "another grid", "no place in the simulation"],
)
def test_an_alert_is_marked_only_where_its_place_is_certain(origin, grids, index, marks):
    picture = past(np.zeros((4, 5)), Legend(origin=origin, grids=grids))
    alert = past(Alert(True, 1, 9.0, index, (True, True)), Legend(grids=GRID))
    (image,) = compose(picture, Viewpoint(), [alert]).plots
    assert [(mark.x, mark.y) for mark in image.marks] == marks


@pytest.mark.parametrize(("depth", "marks"), [(3, [(2, 1)]), (5, [])])
def test_a_plane_has_a_mark_only_if_the_peak_lies_in_it(depth, marks):
    grids, origin = frozenset([(4, 5, 6)]), ((0, 0, 4, 1), (1, 0, 5, 1), (2, 0, 6, 1))
    field = past(np.zeros((4, 5, 6)), Legend(origin=origin, grids=grids))
    alert = past(Alert(True, 1, 9.0, (1, 2, depth), (True,) * 3), Legend(grids=grids))
    (image,) = (plot for plot in compose(field, Viewpoint(), [alert]).plots if getattr(plot, "plane", None))
    assert [(mark.x, mark.y) for mark in image.marks] == marks


@pytest.mark.parametrize(
    ("coords", "x", "values"),
    [
        ((0.0, 1.0, -1.0), [-1, 0, 1], [7, 5, 6]),
        (("a", "b", "c"), [0, 1, 2], [5, 6, 7]),
        ((1, 1, 2), [0, 1, 2], [5, 6, 7]),
    ],
)
def test_a_curve_lies_along_its_coordinates_if_they_can_be_put_in_order(coords, x, values):
    (curve,) = plots.draw(np.array([5, 6, 7]), Legend({"": Labels(("k",), {"k": coords})})).plots
    name = "k" if x == [-1, 0, 1] else "k within the result"
    assert (curve.x.name, curve.x.values.tolist(), curve.lines[0].values.tolist()) == (name, x, values)


def test_the_median_of_five_is_that_of_a_sort():
    groups = np.array(list(product([0, 1, 2, np.inf, np.nan], repeat=5)))
    np.testing.assert_array_equal(thinning._median_of_five(*groups.T), np.sort(groups)[:, 2])


def test_an_alert_whose_index_lacks_a_reduced_axis_has_no_ring():
    grids = frozenset([(8, 8, 16)])
    picture = past(np.zeros((8, 8)), Legend(origin=((0, 0, 8, 1), (1, 0, 8, 1)), grids=grids))
    alert = past(Alert(True, 1, 9.0, (3, 5), (True, True)), Legend(grids=grids))
    (image,) = compose(picture, Viewpoint(), [alert]).plots
    assert image.marks == []


def test_a_place_is_global_or_says_that_it_is_not():
    def recipe(arrays):
        edge = arrays["n"][:, 48:]
        watched = {"mean": tailrace.time_average(edge), "mapped": edge.map(lambda step: step * 1)}
        return {name: tailrace.alert(x, above=1) for name, x in watched.items()}

    field = np.zeros((1, 64, 2))
    field[0, 50, 1] = 2
    places = {
        name: summary(results[0].value) for name, results in tailrace.evaluate(recipe, {"n": field}).items()
    }
    assert places["mean"].endswith("at (50, 1)")
    assert places["mapped"].endswith("at (2, 1) within the watched array")


@pytest.mark.parametrize(
    ("at", "text"),
    [(1.00012, "1.00012"), (0.1 + 0.2, "0.3"), (float(np.float32(0.1)), "0.1"), (123456, "123456")],
)
def test_a_coordinate_has_the_digits_that_tell_it_from_its_neighbours(at, text):
    assert summary(Alert(True, 1, 9.0, (3,), (True,), coords={"r": at})).endswith(f"r = {text}")


def test_an_alert_on_a_windows_mean_of_a_transposed_array_has_no_ring_on_another_cell():
    def analyses(arrays):
        x = arrays["x"]
        turned = x.transpose(0, 2, 1).window(2).mean(axis=1)
        return {"plain": tailrace.alert(x, above=1), "turned": tailrace.alert(turned, above=1)}

    field = np.zeros((2, 64, 64))
    field[:, 3, 5] = 9
    picture = past(field[1], Legend(origin=((0, 0, 64, 1), (1, 0, 64, 1)), grids=GRID))
    marks = {
        name: compose(picture, Viewpoint(), [past(results[1].value, Legend(grids=GRID))]).plots[0].marks
        for name, results in tailrace.evaluate(analyses, {"x": field}).items()
    }
    assert marks["plain"] and marks["turned"] == marks["plain"]


@pytest.mark.parametrize(("row", "value"), [(500, 5), (12, 5), (256, 7), (0, 5), (511, 5)])
def test_a_cell_that_stands_out_from_a_profile_survives_thinning(row, value):
    density = np.outer(np.linspace(10.1, 0.1, 512), np.ones(512))
    density[row, 101] = value
    assert thinning.outliers(density, (2, 2))[row // 2, 50] == value
    assert thinning.outliers(density[:, 101], (4,))[row // 4] == value


def test_a_hot_cell_and_a_blob_at_a_cold_edge_show_among_a_volumes_extremes():
    density = np.linspace(10.1, 0.1, 20)[:, None, None] * np.ones((20, 20, 30))
    density[19, 3, 7], density[16:, 10:, :12] = 5, 4
    extremes = thinning.through_depth(density)
    assert extremes[19, 3] == 5 and (extremes[16:, 10:] == 4).all()
