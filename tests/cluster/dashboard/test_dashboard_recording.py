"""`tailrace dashboard DIR`, on recordings of made-up jobs and of a real one."""

import json
import re
import shutil
from dataclasses import replace
from io import BytesIO
from pathlib import Path

import matplotlib.image
import msgspec
import numpy as np
from playwright.sync_api import expect

import tailrace
from tailrace import Result
from tailrace.analyses.values import Alert
from tailrace.dashboard.model.history import StepRange
from tailrace.dashboard.monitor import Monitor
from tailrace.dashboard.recorded import Recording
from tailrace.dashboard.replay import UNKNOWN_SHAPE
from tailrace.dashboard.server import link, serving
from tailrace.dashboard.views.plots import Words
from tailrace.dashboard.views.sheets import Viewpoint
from tailrace.dashboard.views.values import summary
from tailrace.protocol.arrays.labels import Labels
from tailrace.protocol.arrays.row_tables import RowTable
from tests.cluster.browser import PHONE, card, hover, open_page, point, saved_table
from tests.cluster.commands import Command, run
from tests.system import eventually
from tests.unit.campaign.test_recording import SAMPLES, Job, ok
from tests.unit.campaign.test_recording import record as record_job

PLANE = Labels(("r", "z"), {"r": (0.5, 1.0, 1.5, 2.0), "z": (3.0, 2.0, 1.0)}, "V", {"r": "m", "z": "m"})


def analyses(arrays):
    phi = arrays["phi"]
    return {
        "field": phi,
        "row": phi[:, 0],
        "numbers": phi.map(lambda step: {"top": step.max(), "cells": (step > 0.5).sum()}),
        "hot": tailrace.alert(phi.labelled(PLANE), above=2),
        "modes": tailrace.incremental_pca(phi, 2, feature_axes=(2,)),
    }


def record(directory, run, data, first_step):
    results = tailrace.evaluate(analyses, {"phi": data})
    moved = {
        name: [replace(row, step=first_step + row.step, time=first_step + row.time) for row in rows]
        for name, rows in results.items()
    }
    record_job(directory, Job(run, moved, {"": PLANE}), first_step)
    return moved


def test_a_recording_is_drawn_as_its_results_were(tmp_path):
    data = np.random.default_rng(0).random((8, 4, 3))
    data[[2, 3, 4, 7], 1, 2] = 3, 5, 4, np.nan
    results = record(tmp_path, "first", data[:7], 0)
    late = [Result(7, None, "skipped", reason="overload"), Result(8, 8.0, "failed", reason="oops")]
    record_job(tmp_path, Job("first", dict.fromkeys(results, late)))
    recording = Recording(tmp_path)
    snapshot = recording.snapshot()
    assert (snapshot.counts, snapshot.skip_reason, snapshot.held) == ((8, 8, 1), "overload", (0, 6))
    (stretch,) = snapshot.alerts
    assert (stretch.first_step, stretch.latest.step, stretch.worst.step, stretch.worst.peak) == (2, 4, 3, "5")
    for panel in snapshot.panels:
        sheet, value = recording.sheet(panel.key, Viewpoint(3)), results[panel.analysis][3].value
        assert (sheet.step, panel.problem) == (3, "Step 8 failed: oops")
        assert sheet.summary == summary(value)
    top = recording.sheet("recorded numbers", Viewpoint()).plots[0]
    assert (top.title, top.x.values.tolist()) == ("top", list(range(9)))
    np.testing.assert_array_equal(top.lines[0].values, [*data[:7].max(axis=(1, 2)), np.nan, np.nan])


def drawn(source):
    """By analysis: all that the page gets of it, with arrays as lists, for several viewpoints."""
    views = [Viewpoint(), Viewpoint(2), Viewpoint(7, StepRange(1, 8), whole=True)]
    found = {}
    for panel in source.snapshot().panels:
        sheets = [source.sheet(panel.key, view) for view in views]
        fired = (panel.fired_steps or 0) - panel.superseded_firings
        card = [panel.step, panel.problem, panel.summary, fired, panel.stretch_count]
        found[panel.analysis] = json.loads(msgspec.json.encode([card, sheets], enc_hook=np.ndarray.tolist))
    return found


def test_a_recorded_campaign_is_drawn_as_the_live_one_was(cluster, client, tmp_path):
    def recipe(arrays):
        phi, psi = arrays["phi"], arrays["psi"]
        hot = tailrace.alert(phi, above=2)
        return {
            "slice": phi[:, 48:60, 4:12],
            "reversed": phi[:, 58:40:-3, 7],
            "labelled": psi[:, ::2],
            "waves": np.fft.rfft(psi, axis=2)[:, 1],
            "hot": hot,
            "hot in coordinates": tailrace.alert(psi, above=2),
            "hot number": tailrace.alert(phi.max(axis=(1, 2)), above=2),
            "kept": tailrace.capture(phi, when=hot["fired"]),
            "mean": tailrace.time_average(phi[:, 55]),
            "modes": tailrace.incremental_pca(psi, 2),
            "window": phi[:, 55, 7].window(3).mean(axis=1),
            "members": phi.map(
                lambda x: {"z": x.max(), "step": (x > 0.5).sum(), "ends": (x[0, 0], x[-1, -1])}
            ),
            "failing": phi[:, 55, 7].apply(lambda x: 1 // int(x < 2), shape=(), dtype=int),
        }

    data = np.random.default_rng(0).random((2, 10, 64, 16))
    data[:, [2, 7], 55, 7] = 3, 4
    blocks = {
        "phi": tailrace.Block((64, 16), (0, 0), (64, 16), float),
        "psi": tailrace.Block((4, 3), (0, 0), (4, 3), float, dims=PLANE.dims, coords=PLANE.coords, units="V"),
    }
    job = client.submit(recipe)
    with Monitor(client) as live:
        for fields, steps in zip(data, [range(8), range(5, 10)], strict=True):
            with tailrace.Bridge(
                cluster.address, rank=0, size=1, arrays=blocks, first_step=steps[0]
            ) as bridge:
                for step in steps:
                    assert bridge.wait_for_analysis(60)
                    bridge.put({"phi": fields[step], "psi": fields[step, 54:58, 6:9]}, time=step / 4).wait(60)
            record_job(tmp_path, job.latest(), steps[0])
        eventually(lambda: {panel.step for panel in live.snapshot().panels} == {9})
        recording = Recording(tmp_path)
        shown, recorded = drawn(live), drawn(recording)
        rows = [{replace_job(row) for row in source.snapshot().alerts} for source in (live, recording)]
    assert shown.keys() == recorded.keys() and rows[0] == rows[1] and len(rows[0]) == 6
    for analysis in shown:
        assert recorded[analysis] == shown[analysis], analysis
    (picture,) = recording.sheet("recorded slice", Viewpoint(2)).plots
    row, column = np.argwhere(picture.values == 3)[0]
    assert (picture.y.values[row], picture.x.values[column]) == (55, 7)
    assert ("hot", 7, 55) in [(mark.name, mark.x, mark.y) for mark in picture.marks]


def test_a_recording_that_is_restored_from_another_copy_is_drawn_anew(tmp_path):
    good = record(tmp_path / "good", "good", np.ones((3, 4, 3)), 0)
    record(tmp_path / "kept", "trial", np.zeros((3, 4, 3)), 0)
    with Recording(tmp_path / "kept") as recording:
        (tmp_path / "kept").rename(tmp_path / "trial")
        (tmp_path / "good").rename(tmp_path / "kept")
        expected = drawn(Recording(tmp_path / "kept"))
        assert expected.keys() == good.keys()
        eventually(lambda: drawn(recording) == expected)


def replace_job(stretch):
    return msgspec.structs.replace(stretch, job="")


def test_a_recording_of_format_1_is_drawn():
    recording = Recording(SAMPLES / "recording-1")
    curve, waterfall = recording.sheet("recorded profile", Viewpoint()).plots
    data = tailrace.open_results(SAMPLES / "recording-1")["profile"]
    assert (curve.title, curve.x.name, curve.x.values.tolist()) == ("in V", "r", [0.5, 1])
    np.testing.assert_array_equal(
        waterfall.values.T[waterfall.counts > 0], data["value"][data["status"] == "ok"]
    )


def test_indices_of_format_1_say_that_they_count_within_the_result():
    sheet = Recording(SAMPLES / "recording-1-names").sheet("recorded x", Viewpoint())
    (picture,) = (plot for plot in sheet.plots if plot.title == "picture")
    assert picture.x.name == "axis 1 within the result"


def test_the_sample_of_format_2_is_drawn_at_its_place_and_with_its_members_in_order():
    recording = Recording(SAMPLES / "recording-2")
    (picture,) = recording.sheet("recorded edge::picture", Viewpoint()).plots
    assert (picture.x.name, picture.x.values.tolist()) == ("z", list(range(48, 88)))
    assert recording.sheet("recorded members", Viewpoint()).summary == "top 3; ends.0 1; ends.1 2"


def test_a_recorded_value_may_be_empty_or_lack_members_and_an_alert_may_be_none(tmp_path):
    analyses = {
        "hot": [None, Alert(True, 1, 2.0, (1, 2))],
        "found": [np.arange(2), np.zeros(1, int), np.zeros(0)],
        "members": [{"count": 0}, {"name": "edge"}],
    }
    record_job(tmp_path, Job("first", {name: ok(values) for name, values in analyses.items()}))
    recording = Recording(tmp_path)
    assert [stretch.first_step for stretch in recording.snapshot().alerts] == [1]
    for name in "found", "members":
        for step, value in enumerate(analyses[name]):
            assert recording.sheet(f"recorded {name}", Viewpoint(step)).summary == summary(value)


def test_a_recorded_id_keeps_all_its_digits(tmp_path):
    record_job(tmp_path, Job("first", {"id": ok([np.int64(2**62 + 99)])}))
    assert Recording(tmp_path).sheet("recorded id", Viewpoint()).summary == str(2**62 + 99)


def test_a_long_recording_is_read_in_batches_and_a_value_may_change_its_shape(tmp_path):
    values = [np.full(2 + (step >= 1500), float(step)) for step in range(2500)]
    record_job(tmp_path, Job("first", {"curve": ok(values)}, batch=4096))
    recording = Recording(tmp_path)
    assert recording.snapshot().banner.state == "Still reading"
    with recording:
        eventually(lambda: recording.snapshot().banner.state == "Recorded results")
    for step in 1499, 1500:
        curve, _ = recording.sheet("recorded curve", Viewpoint(step)).plots
        np.testing.assert_array_equal(curve.lines[0].values, values[step])


def test_a_recording_shows_the_steps_that_triggered_a_capture(tmp_path):
    def recipe(arrays):
        return {"kept": tailrace.capture(arrays["phi"], when=arrays["phi"].max(axis=1) > 0)}

    record_job(tmp_path, Job("first", tailrace.evaluate(recipe, {"phi": np.array([[0.0], [1], [0]])})))
    (tmp_path / "kept.schemas.json").unlink()  # Format 1 has none.
    recording = Recording(tmp_path)
    sheets = [recording.sheet("recorded kept", Viewpoint(step)) for step in (1, 2)]
    assert [sheet.summary for sheet in sheets] == ["a capture was triggered", "no new capture"]
    assert sheets[0].plots[0].lines[0].values.tolist() == [0, 1, 0]


def test_the_page_lists_a_recordings_captures_and_its_tables_have_units(tmp_path):
    def recipe(arrays):
        phi = arrays["phi"]
        return {"field": phi, "a::b": tailrace.capture(phi, when=phi.max(axis=(1, 2)) > 0, before=1)}

    results = tailrace.evaluate(recipe, {"phi": np.arange(2.0)[:, None, None] * np.ones((4, 3))})
    record_job(tmp_path, Job("first", results, {"": PLANE}))
    results["a::b"][1].value.save(tmp_path / "captures" / "a%3A%3Ab" / "step-1-first.zarr")
    with Command("dashboard", tmp_path, "--port", 0) as dashboard, open_page() as page:
        token = Path(re.search(r"the file (\S+)\.", dashboard.line("the file"))[1]).read_text().strip()
        page.goto(f"{dashboard.line('http://')}#token={token}")
        expect(page.locator("#captures td")).to_contain_text(["a::b", "1", "0\N{EN DASH}1", "192 B"])
        expect(page.locator("#captures-code")).to_be_visible()
        exec(page.inner_text("#captures-code"), names := {})
        assert names["capture"]["value"][:, 0, 0].values.tolist() == [0, 1]
        assert "V" in saved_table(card(page, "field").locator("figure"))[0][2]


def test_the_page_shows_a_growing_campaign_in_physical_coordinates(tmp_path):
    first, second = np.random.default_rng(0).random((2, 6, 4, 3))
    first[[1, 5], 1, 2] = 3
    record(tmp_path, "first", first, 0)
    with Command("dashboard", tmp_path, "--port", 0) as dashboard, open_page() as page:
        token_file = Path(re.search(r"the file (\S+)\.", dashboard.line("the file"))[1])
        token = token_file.read_text()
        assert token_file.stat().st_mode & 0o077 == 0
        assert token.strip() not in "".join(dashboard.out + dashboard.err)
        page.goto(dashboard.line("http://"))
        page.fill("#token", token)
        page.click("#login button")
        expect(page.locator("#alarm.neutral")).to_contain_text("Recorded results")
        expect(page.locator("#alerts tbody tr")).to_have_count(2)

        record(tmp_path, "second", second, 4)
        expect(page.locator("#run-detail")).to_have_text("2 runs")
        expect(card(page, "row").locator(".when")).to_contain_text("step 9")
        expect(page.locator("#alerts tbody tr")).to_have_count(1)
        _, rows = saved_table(card(page, "row").locator("figure.waterfall"))
        survived = np.concatenate([first[:4], second])
        np.testing.assert_array_equal(np.reshape(rows, (3, 10, 4))[..., 2].T, survived[:, 0])

        page.click("#alerts tbody tr")
        expect(card(page, "field").locator(".when")).to_contain_text("step 1")
        picture = card(page, "field").locator("figure")
        expect(picture.locator(".title")).to_have_text("in V◯ hot")
        expect(page.locator("#alerts tbody td").last).to_have_text("r = 1, z = 1")
        expect(hover(picture, 0.1, 0.6)).to_have_text("r = 1 m, z = 1 m\n3")
        dashboard.process.terminate()
        assert dashboard.wait() == 0 and not token_file.exists()


def test_a_phone_shows_every_burst_and_what_is_left_out_and_a_tap_only_reads_a_value(tmp_path):
    curves = np.tile(np.linspace(0, 1, 4), (1000, 1))
    curves[50:950:75, 1] = 0.7  # These twelve bursts lie nearer to the median than the rest of their row.
    noisy = [Alert(step % 2 == 1, step % 2, 1.0, ()) for step in range(1000)]
    rare = [Alert(step == 3, int(step == 3), 1.0, ()) for step in range(1000)]
    record_job(
        tmp_path, Job("first", {"curve": ok(curves), "noisy": ok(noisy), "rare": ok(rare)}, batch=1000)
    )
    with (
        Recording(tmp_path) as recording,
        serving(recording, lambda: "token", "127.0.0.1", 0) as url,
        open_page(**PHONE) as page,
    ):
        page.goto(link(url, "token"))
        expect(page.locator("#alerts-note")).to_contain_text("noisy: the latest 100 of 500 stretches")
        waterfall = card(page, "curve").locator("figure.waterfall")
        expect(waterfall.locator(".footnote")).to_have_text("extremes of up to 4 steps")
        assert [row[1] for row in saved_table(waterfall)[1] if row[2] == 0.7] == list(range(50, 950, 75))
        pixels = matplotlib.image.imread(BytesIO(waterfall.locator(".u-over").screenshot()), format="png")
        green = pixels[pixels.shape[0] * 5 // 8, 2:-2, 1]
        assert np.count_nonzero(np.diff(green) > 0.15) == 12

        tooltip = page.locator("#tooltip")
        waterfall.evaluate("figure => figure.scrollIntoView({block: 'center'})")
        page.touchscreen.tap(*point(waterfall, 0.5, 0.5))
        expect(tooltip).to_contain_text("steps ")
        page.touchscreen.tap(3, 300)
        expect(tooltip).to_be_hidden()
        expect(page.locator("#position")).to_have_text("Latest step")
        page.locator("#alerts tbody tr", has_text="rare").tap()
        expect(page.locator("#position")).to_have_text("Paused at step 3")
        card(page, "rare").scroll_into_view_if_needed()
        expect(page.locator("#pause")).to_be_in_viewport()


def test_a_directory_that_is_no_recording_is_refused(tmp_path):
    code, _, err = run("dashboard", tmp_path)
    assert code == 1 and "has no recording.json" in err


def test_a_recording_keeps_each_steps_own_unit_slice_and_shape(tmp_path):
    forms = [("V", (0, 3), (2, 3), 1.0), ("kV", (0, 3), (3, 4), np.nan), ("kV", (5, 8), (2, 3), np.nan)]
    for first, (units, span, shape, value) in zip(range(0, 6, 2), forms, strict=True):
        values = {"number": np.float64(first), "curve": np.ones(3), "picture": np.full(shape, value)}
        for name, cell in values.items():
            labels = {"": Labels((None,) * cell.ndim, units=units)}
            job = Job(f"from {first}", {name: ok([cell] * 2, first)}, labels, origin=((0, *span, 1),))
            record_job(tmp_path, job, first)
    recording = Recording(tmp_path)
    series = recording.sheet("recorded number", Viewpoint()).plots
    steps = {plot.title: plot.x.values[np.isfinite(plot.lines[0].values)].tolist() for plot in series}
    assert steps == {"in V": [0, 1], "in kV": [2, 3, 4, 5]}
    for first, (units, span, shape, _) in zip(range(0, 6, 2), forms, strict=True):
        assert recording.sheet("recorded picture", Viewpoint(first)).plots[0].values.shape == shape
        sheet = recording.sheet("recorded curve", Viewpoint(first))
        _, waterfall = sheet.plots
        assert (waterfall.title, waterfall.y.values.tolist()) == (f"in {units}", [*range(*span)])
        assert waterfall.x.values[waterfall.counts > 0].tolist() == [first, first + 1]
        assert (f"before {first}" in sheet.left_out) == (first > 0)


def drawn_shapes(directory, steps):
    recording = Recording(directory)
    sheets = [recording.sheet("recorded picture", Viewpoint(step)) for step in range(steps)]
    return [
        plot.text if isinstance(plot, Words) else plot.values.shape
        for sheet in sheets
        for plot in sheet.plots
    ]


def test_a_blank_picture_of_format_2_gets_no_shape_even_once_the_recording_has_gone_on(tmp_path):
    """Version 0.5.0 wrote this sample. Its third picture is all NaN, and had the second shape."""
    old = shutil.copytree(SAMPLES / "recording-2-shapes", tmp_path / "old")
    expected = [(2, 3), (3, 4), UNKNOWN_SHAPE]
    assert drawn_shapes(old, 3) == expected
    record_job(old, Job("next", {"picture": ok([np.full((3, 4), np.nan), np.full((2, 3), np.nan)], 3)}), 3)
    assert drawn_shapes(old, 5) == [*expected, (3, 4), (2, 3)]


def test_the_sample_of_format_3_has_its_blank_rows_older_rows_and_large_integers():
    """It is the recording that the test above leaves, and one more analysis."""
    assert drawn_shapes(SAMPLES / "recording-3", 5) == [(2, 3), (3, 4), UNKNOWN_SHAPE, (3, 4), (2, 3)]
    data = tailrace.open_results(SAMPLES / "recording-3")
    assert data["count"].value.values.tolist() == [2**53 + 1]


def test_recorded_alerts_in_a_dict_are_listed_as_the_live_ones_are(tmp_path):
    values = [
        {"low": Alert(False, 0, 1.0, (0,)), "high": Alert(step == 1, int(step == 1), 2.0, (3,)), "top": 2.0}
        for step in range(3)
    ]
    record_job(tmp_path, Job("first", {"limits": ok(values)}))
    recording = Recording(tmp_path)
    assert [(stretch.first_step, stretch.worst.peak) for stretch in recording.snapshot().alerts] == [(1, "2")]
    assert recording.sheet("recorded limits", Viewpoint(1)).summary == summary(values[1])


def test_a_small_screen_shows_a_hot_cell_in_the_cold_part_of_a_profile(tmp_path):
    density = np.outer(np.linspace(10, 0, 8), np.ones(8000))
    density[7, 500:7500:1000] = 5
    record_job(tmp_path, Job("first", {"n": ok([density])}))
    with (
        Recording(tmp_path) as recording,
        serving(recording, lambda: "token", "127.0.0.1", 0) as url,
        open_page(**PHONE) as page,
    ):
        page.goto(link(url, "token"))
        picture = card(page, "n").locator("figure.picture")
        assert sum(row[0] == 7 and row[2] == 5 for row in saved_table(picture)[1]) == 7
        pixels = matplotlib.image.imread(BytesIO(picture.locator(".u-over").screenshot()), format="png")
        green = pixels[pixels.shape[0] * 15 // 16, 2:-2, 1]
        assert np.count_nonzero(np.diff(green) > 0.15) == 7


def test_a_curve_that_turns_negative_leaves_the_logarithmic_scale_or_says_that_it_shows_magnitudes(tmp_path):
    gaussian = np.exp(-(np.linspace(-4, 4, 40) ** 2))
    record_job(tmp_path, Job("first", {"profile": ok([gaussian])}))
    with (
        Recording(tmp_path) as recording,
        serving(recording, lambda: "token", "127.0.0.1", 0) as url,
        open_page() as page,
    ):
        page.goto(link(url, "token"))
        curve = card(page, "profile").locator("figure.curve")
        switch = curve.get_by_role("button", name="log")
        expect(switch).to_have_attribute("aria-pressed", "true")
        record_job(tmp_path, Job("first", {"profile": ok([gaussian, gaussian - 0.5])}))
        expect(switch).to_have_attribute("aria-pressed", "false")
        switch.click()
        expect(curve.locator(".footnote")).to_have_text("magnitudes")


def test_a_recorded_table_has_every_digit_of_its_ids_and_no_padded_row(tmp_path):
    table = RowTable({"id": np.array([2**60 + 1, 2**60 + 3]), "kind": np.array([4, 5])}, most=3)
    record_job(tmp_path, Job("run", {"top": ok([table])}))
    record_job(tmp_path, Job("run+1", {"top": ok([table], 1)}), first_step=1)
    recording = Recording(tmp_path)
    ids, kinds, *_ = recording.sheet("recorded top", Viewpoint()).plots
    assert ids.text.split()[1:4] == [str(2**60 + 1), str(2**60 + 3), "2"]
    np.testing.assert_array_equal(kinds.lines[0].values, [4, 5, np.nan])
    assert recording.snapshot().run.detail == "1 run"
