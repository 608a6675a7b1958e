"""`tailrace dashboard DIR`, on recordings of made-up jobs."""

import re
from dataclasses import replace
from pathlib import Path

import numpy as np
from playwright.sync_api import expect

import tailrace
from tailrace import Result
from tailrace.dashboard import plots
from tailrace.dashboard.recorded import Recording
from tailrace.dashboard.sheets import Viewpoint
from tailrace.protocol.labels import Labels
from tailrace.recording.recorder import Recorder
from tests.cluster.browser import card, hover, open_page, saved_table
from tests.cluster.commands import Command, run
from tests.unit.test_recording import Job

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
        name: [replace(each, step=first_step + each.step, time=first_step + each.time) for each in rows]
        for name, rows in results.items()
    }
    with Recorder(directory) as recorder:
        recorder.record(Job(run, moved, {"": PLANE}), first_step)
    return moved


def test_a_recording_is_drawn_as_its_results_were(tmp_path):
    data = np.random.default_rng(0).random((8, 4, 3))
    data[[2, 3, 4, 7], 1, 2] = 3, 5, 4, np.nan
    results = record(tmp_path, "first", data[:7], 0)
    with Recorder(tmp_path) as recorder:
        late = [Result(7, None, "skipped", reason="overload"), Result(8, 8.0, "failed", reason="oops")]
        recorder.record(Job("first", dict.fromkeys(results, late)))
    recording = Recording(tmp_path)
    snapshot = recording.snapshot()
    assert (snapshot.counts, snapshot.skip_reason, snapshot.held) == ((9, 8, 1), "overload", (0, 6))
    (stretch,) = snapshot.alerts
    assert (stretch.first_step, stretch.latest.step, stretch.worst.step, stretch.worst.peak) == (2, 4, 3, "5")
    for panel in snapshot.panels:
        sheet, value = recording.sheet(panel.key, Viewpoint(3)), results[panel.analysis][3].value
        assert (sheet.step, panel.problem) == (3, "Step 8 failed: oops")
        assert sorted(sheet.summary.split("; ")) == sorted(plots.summary(value).split("; "))
    top = recording.sheet("recorded numbers", Viewpoint()).plots[-1]
    assert (top.title, top.x.values.tolist()) == ("top", [0, 1, 2, 3, 4, 5, 6, 8])
    np.testing.assert_array_equal(top.lines[0].values, [*data[:7].max(axis=(1, 2)), np.nan])


def test_a_recording_shows_the_steps_that_triggered_a_capture(tmp_path):
    def recipe(arrays):
        return {"kept": tailrace.capture(arrays["phi"], when=arrays["phi"].max(axis=1) > 0)}

    with Recorder(tmp_path) as recorder:
        recorder.record(Job("first", tailrace.evaluate(recipe, {"phi": np.array([[0.0], [1], [0]])})))
    recording = Recording(tmp_path)
    sheets = [recording.sheet("recorded kept", Viewpoint(step)) for step in (1, 2)]
    assert [sheet.summary for sheet in sheets] == ["a capture was triggered", "no new capture"]
    assert sheets[0].plots[0].lines[0].values.tolist() == [0, 1, 0]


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
        np.testing.assert_array_equal(np.reshape(rows, (3, 10, 3))[..., 2].T, survived[:, 0])

        page.click("#alerts tbody tr")
        expect(card(page, "field").locator(".when")).to_contain_text("step 1")
        picture = card(page, "field").locator("figure")
        expect(picture.locator(".title")).to_have_text("in V◯ hot")
        expect(page.locator("#alerts tbody td").last).to_have_text("r = 1, z = 1")
        expect(hover(picture, 0.1, 0.6)).to_have_text("r = 1 m, z = 1 m\n3")
        dashboard.process.terminate()
        assert dashboard.wait() == 0 and not token_file.exists()


def test_a_directory_that_is_no_recording_is_refused(tmp_path):
    code, _, err = run("dashboard", tmp_path)
    assert code == 1 and "has no recording.json" in err
