"""Which axes follow a moving window, and which analyses may hold coordinates that cannot."""

import pickle

import numpy as np
import pytest
from msgspec.structs import replace

from tailrace import alert, derivative, time_average
from tailrace.analyses.alerts import _Locator
from tailrace.client.result import Result
from tailrace.client.tables import to_xarray
from tailrace.dashboard.replay import RecordedResults
from tailrace.dashboard.views import plots
from tailrace.dashboard.views.axes import Legend
from tailrace.graph import VirtualArray, compile_job
from tailrace.graph.api.sources import sources
from tailrace.protocol.arrays.labels import Labels
from tailrace.recording.reading import read_datasets
from tests.unit.campaign.test_recording import Job, record
from tests.unit.harness import Simulation

BINS = np.array([0.5, 1.5, 2.5])


def arrays(moving=()):
    field, rows = np.ones((1, 4), "f4"), {"z": np.ones(2), "uz": np.ones(2)}
    layouts = Simulation({"ez": field, "n": field, "e": [rows]}).layouts
    for name in "ez", "n":
        layouts[name] = replace(
            layouts[name], labels=Labels(("z",), {"z": (0.0, 1.0, 2.0, 3.0)}), moving=moving
        )
    return sources("run", layouts)


def phase_space(e):
    return np.histogram2d(e["z"], e["uz"], (3, 2), [(0, 3), (-1, 1)])[0]


def fixed_axes(**analyses):
    return [spec.fixed_axes for spec in compile_job("job", analyses, None).analyses]


@pytest.mark.parametrize(
    "change",
    [
        lambda h: h,
        lambda h: h / h.sum("z"),
        lambda h: h[:, :2],
        lambda h: np.concatenate([h[:, :1], h[:, 1:]], 1),
        lambda h: np.roll(np.roll(h, 1, 1), -1, 1),
        lambda h: h.map(abs).labelled(h.labels),
        time_average,
    ],
)
def test_an_alert_adds_the_shift_to_a_grid_and_not_to_bins(change):
    run, shift = arrays(("z",)), (("z", 20.0),)
    assert _Locator(change(phase_space(run["e"]).sum("uz"))).coords((1,), shift) == {"z": 1.5}
    assert _Locator(change(run["ez"])).coords((1,), shift) == {"z": 21}


def test_tables_recordings_and_plots_leave_bins_where_they_are(tmp_path):
    labels = phase_space(arrays()["e"]).sum("uz").published_labels()
    result = Result(0, 0.0, "ok", np.ones(3), run="run", shift={"z": 20.0})
    assert to_xarray([result], {"run": labels}).value.attrs["fixed_axes"] == ["z"]
    record(tmp_path, Job("run", {"profile": [result]}, labels))
    (stored,) = read_datasets(tmp_path, gaps_as_nan=False).values()
    ((_, recorded),) = RecordedResults(stored, []).read(range(1), whole=True)
    for legend in Legend(labels), recorded:
        (curve,) = plots.draw(result.value, legend).of_one_step(result.shift).plots
        np.testing.assert_array_equal(curve.x.values, BINS)


@pytest.mark.parametrize("moving", [(), ("z",)])
def test_the_centres_of_bins_are_plain_numbers_that_fail_no_step(moving):
    counts = phase_space(arrays(moving)["e"])
    np.testing.assert_array_equal(counts.coords["z"], BINS)
    assert fixed_axes(centroid=counts * counts.coords["z"]) == [()]


@pytest.mark.parametrize(
    "use",
    [
        lambda run, z: run["n"] * z,
        lambda run, z: z[0] + run["n"].argmax("z"),
        lambda run, z: alert(run["n"] * float(z[-1]), above=1),
        lambda run, z: np.interp(run["n"].argmax("z"), range(4), z),
        lambda run, z: run["e"][run["e"]["z"] > z[1]].count(),
        lambda run, z: np.histogram(run["e"]["z"], z)[0],
    ],
)
@pytest.mark.parametrize(
    "take", [lambda coords: coords, dict, lambda coords: pickle.loads(pickle.dumps(coords))]
)
def test_coordinates_count_as_fixed_however_they_reach_an_analysis(use, take):
    run = arrays()
    assert fixed_axes(a=use(run, take(run["ez"].coords)["z"])) == [("z",)]


def test_an_analysis_without_numbers_of_the_analysts_goes_on_in_any_company():
    n = arrays()["n"]
    z, spectrum = n.coords["z"], abs(np.fft.fft(n))
    assert fixed_axes(a=alert(n**2, above=3.0), b=derivative(n), c=time_average(n)) == [(), (), ()]
    assert fixed_axes(a=spectrum * z[1], b=spectrum.max(1)) == [("z",), ()]


def test_a_moving_axis_follows_through_a_copy_of_the_coordinates_or_refuses_it():
    coords = arrays(("z",))["n"].coords
    for copy in dict(coords), {**coords}, coords.copy(), coords | {}:
        assert isinstance(copy["z"], VirtualArray)
    with pytest.raises(TypeError, match="change with each step"):
        pickle.dumps(coords)


@pytest.mark.parametrize(
    "take",
    [
        lambda x: (2 * x.coords["z"]).coords["z"],
        lambda x: x.coords.pop("z"),
        lambda x: x.coords.popitem()[1],
        lambda x: x.coords.setdefault("z"),
    ],
)
def test_coordinates_move_however_they_are_asked_for(take):
    assert isinstance(take(arrays(("z",))["ez"]), VirtualArray)


def test_steps_without_a_shift_have_not_moved(tmp_path):
    given = [{}, {}, {"z": 10.0}, {}]
    results = [
        Result(step, float(step), "ok", 1.0, run="run", shift=shift) for step, shift in enumerate(given)
    ]
    results.append(Result(4, None, "skipped", None, run="run"))
    for count in 1, 3, 5:
        record(tmp_path, Job("run", {"peak": results[:count]}, {}))
    (stored,) = read_datasets(tmp_path, gaps_as_nan=True).values()
    for table in to_xarray(results, {"run": {}}), stored:
        np.testing.assert_array_equal(table.z_shift, [0, 0, 10, 0, np.nan])


@pytest.mark.parametrize(
    "analysis",
    [
        lambda run: run["e"]["uz"].std(),
        lambda run: np.average(run["e"]["uz"], weights=run["e"]["z"]),
        lambda run: np.nanmean(run["ez"], axis=1),
        lambda run: time_average(np.gradient(run["ez"], axis=1)[:, 1:]),
    ],
)
def test_the_numbers_that_tailrace_puts_in_are_no_coordinates(analysis):
    run = arrays()
    first = run["ez"].coords["z"][0]
    assert fixed_axes(plain=analysis(run)) == [()]
    assert (
        fixed_axes(placed=analysis(run) + first) == fixed_axes(placed=analysis(run) + int(first)) == [("z",)]
    )
