"""A simulation whose window moves along one axis."""

import numpy as np
import pytest
from numpy.testing import assert_allclose

import tailrace
from tailrace.dashboard.model.history import Frame
from tailrace.dashboard.replay import RecordedResults
from tailrace.dashboard.views import plots
from tailrace.recording.reading import read_datasets
from tests.cluster.playing import published, values
from tests.system import PATIENCE_S
from tests.unit.campaign.test_recording import Job, record

Z = np.linspace(-5, 0, 6)
PULSE = np.outer([1, 1], [0, 0, 1, 4, 1, 0]).astype("float32")
SHIFTS = np.array([0, 10, 20, 30.0])


def opened(cluster, **options):
    block = tailrace.Block(
        PULSE.shape, (0, 0), PULSE.shape, "float32", dims=("r", "z"), coords={"z": Z}, **options
    )
    return tailrace.Bridge(cluster.address, rank=0, size=1, arrays={"e": block})


def play(bridge):
    for distance in SHIFTS:
        assert bridge.wait_for_analysis(PATIENCE_S)
        assert bridge.put({"e": PULSE}, shift={"z": distance}).wait(PATIENCE_S) == "accepted"


def centre(e):
    return (e * e.coords["z"]).sum(("r", "z")) / e.sum(("r", "z"))


def analyses(arrays):
    e = arrays["e"]
    return {"alert": tailrace.alert(e, above=3), "line": e.mean("r"), "probe": e.sel(z=-2)}


def test_alerts_results_recordings_and_plots_follow_the_window(cluster, client, tmp_path):
    with opened(cluster) as bridge:
        job = client.submit(analyses({"e": client.array("e")}))
        play(bridge)
    results = published(job)
    assert [result.value.coords for result in results["alert"]] == [{"z": z} for z in SHIFTS - 2]
    assert [result.shift for result in results["line"]] == [{"z": z} for z in SHIFTS]
    assert_allclose(values(results["probe"]), 4)
    record(tmp_path, Job("run", {"line": results["line"]}, job.labels("line")))
    (recorded,) = tailrace.open_results(tmp_path).values()
    (stored,) = read_datasets(tmp_path, gaps_as_nan=False).values()
    for table in (job.results("line").to_xarray(), recorded):
        assert list(table.data_vars) == ["value"]
        assert_allclose(table.z_shift + table.z, SHIFTS[:, None] + Z)
    *_, (last, legend) = RecordedResults(stored, []).read(range(len(SHIFTS)), whole=True)
    (curve,) = Frame.of(last, plots.draw(last.value, legend)).drawing.plots
    assert_allclose(curve.x.values, Z + 30)


def test_streams_and_saved_captures_have_each_steps_shift(cluster, client, tmp_path):
    with opened(cluster) as bridge:
        e = client.array("e")
        job = client.submit({"event": tailrace.capture(e, when=e.time >= 2, before=2, after=1)})
        stream = client.stream({"e": e}, priority=0, timeout=PATIENCE_S)
        play(bridge)
    assert [(result.status, result.shift) for result in stream] == [("ok", {"z": z}) for z in SHIFTS]
    published(job)["event"][2].value.save(tmp_path / "event.zarr")
    saved = tailrace.open_capture(tmp_path / "event.zarr")
    assert (list(saved.data_vars), saved.attrs["event_step"]) == (["value"], 2)
    assert_allclose(saved.value.z_shift + saved.z, SHIFTS[:, None] + Z)
    assert_allclose(saved.value, [PULSE] * 4)


def test_the_coordinates_of_a_moving_axis_are_each_steps_own(cluster, client):
    with opened(cluster, moving="z") as bridge:
        e = client.array("e")
        z = e.coords["z"]
        job = client.submit(
            {
                "centre": centre(e),
                "speed": tailrace.derivative(centre(e)),
                "behind": z - z.max("z"),
                "earlier": (e * z).lag(1),
                "beyond": np.where(z > 17.5, e, 0).sum(("r", "z")),
            }
        )
        play(bridge)
    results = published(job)
    assert_allclose(values(results["centre"]), SHIFTS - 2)
    assert_allclose(values(results["speed"][1:]), 10)
    assert_allclose(values(results["behind"]), [Z] * 4)
    assert_allclose(results["earlier"][-1].value, PULSE * (Z + 20))
    assert_allclose(values(results["beyond"]), [0, 0, 10, 12])


def test_coordinates_that_were_taken_as_fixed_fail_the_steps_that_move_them(cluster, client):
    with opened(cluster) as bridge:
        e = client.array("e")
        job = client.submit({"centre": centre(e), "alert": tailrace.alert(e, above=3)})
        for wrong, error in ({"x": 1}, ValueError), ({"z": np.nan}, ValueError), (1.0, TypeError):
            with pytest.raises(error, match="shift"):
                bridge.put({"e": PULSE}, shift=wrong)
        play(bridge)
    results = published(job)
    assert [result.status for result in results["centre"]] == ["ok", "failed", "failed", "failed"]
    assert "moving='z'" in results["centre"][1].reason
    assert {result.status for result in results["alert"]} == {"ok"}


def test_coordinates_count_as_taken_for_all_arrays_of_a_client(cluster, client):
    with opened(cluster) as bridge:
        z = client.array("e").coords["z"]
        job = client.submit({"moment": (client.array("e") * z).sum(("r", "z"))})
        play(bridge)
    results = published(job)["moment"]
    assert [result.status for result in results] == ["ok"] + ["failed"] * 3
    assert "with a new client" in results[-1].reason


def test_bins_stay_fixed_in_a_pcas_modes_and_in_a_saved_capture(cluster, client, tmp_path):
    with tailrace.Bridge(
        cluster.address, rank=0, size=1, arrays={"e": tailrace.Particles({"z": "f8", "u": "f8"})}
    ) as bridge:
        e = client.array("e")
        counts = np.histogram2d(e["z"], e["u"], 4, [(0, 4)] * 2)[0]
        event = tailrace.capture(counts, when=e.count() > 0)
        job = client.submit({"modes": tailrace.incremental_pca(counts, 1), "event": event})
        assert bridge.wait_for_analysis(PATIENCE_S)
        bridge.put({"e": {"z": np.ones(3), "u": np.ones(3)}}, shift={"z": 20.0})
    published(job)["event"][0].value.save(tmp_path / "event.zarr")
    assert "z" in tailrace.open_capture(tmp_path / "event.zarr").value.attrs["fixed_axes"]
    assert "z" in job.labels("modes")["mode"].fixed
