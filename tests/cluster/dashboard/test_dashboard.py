import json
import os
import pty
import re
import shutil
import time
from contextlib import ExitStack, contextmanager
from io import BytesIO
from itertools import islice
from pathlib import Path
from types import SimpleNamespace
from urllib.error import HTTPError
from urllib.request import ProxyHandler, Request, build_opener

import matplotlib.image
import numpy as np
import pytest
import xarray as xr
from playwright.sync_api import expect
from prometheus_client.parser import text_string_to_metric_families

import tailrace
from tailrace.cli.dashboard import _served
from tailrace.dashboard.monitor import Monitor
from tailrace.dashboard.server import STATIC, link, viewing_token
from tailrace.net import contact
from tests.cluster.browser import card, drag, hover, open_page, point, save, saved_table
from tests.cluster.commands import Command, one_rank, run, without_scheduler
from tests.promises.harness.processes import paused
from tests.system import eventually

DASH = "\N{EN DASH}"
MARKUP = '<img src=x onerror="document.title=1">"\\'


@pytest.fixture
def live():
    with (
        tailrace.LocalCluster(workers=2) as cluster,
        tailrace.Client(cluster.address) as client,
        Command("dashboard", cluster.address, "--port", 0) as dashboard,
        ExitStack() as stack,
    ):
        yield SimpleNamespace(
            cluster=cluster, client=client, dashboard=dashboard, stack=stack, url=dashboard.line("http://")
        )
    assert "Traceback" not in "".join(dashboard.err)


@pytest.fixture
def page():
    with open_page() as page:
        yield page


def get(url, token):
    request = Request(url, headers={"Authorization": f"Bearer {token}"})
    with build_opener(ProxyHandler({})).open(request, timeout=30) as response:
        return response.read().decode()


def scrape(live):
    families = text_string_to_metric_families(get(f"{live.url}metrics", live.cluster.token))
    return {(sample.name, *sample.labels.values()): sample.value for f in families for sample in f.samples}


def forget_token(page, url):
    """It leaves the dashboard first, where an answer that is on its way would store the token again."""
    page.goto(f"{url}static/style.css")
    page.evaluate("sessionStorage.clear()")


def put_until_green(page, put):
    """The banner is green only while steps come, and once the latest few have all had a value."""

    def is_green():
        put(0.0)
        return page.locator("#alarm.good", has_text="No alert is firing").count()

    eventually(is_green)


def test_the_page_through_a_reload_failures_a_cancel_and_a_new_run(live, page):
    requested = []
    page.on("request", lambda request: requested.append(request.url))
    page.goto(f"{live.url}#token=abc%")
    expect(page.locator("#refusal")).to_be_visible()
    for token in ("wrong", "wröng✓", link(live.url, live.cluster.token), live.cluster.token):
        forget_token(page, live.url)
        page.goto(live.url)
        page.fill("#token", token)
        page.click("#login button")
        expect(page.locator("#refusal" if token.startswith("wr") else "#room")).to_be_visible()
    assert page.evaluate("Object.values(sessionStorage)") == [viewing_token(live.cluster.token)]
    forget_token(page, live.url)
    page.goto(f"{live.url}#token={live.cluster.token}")
    expect(page.locator("#serving")).to_have_text("2 of 2 serving")
    assert page.evaluate("Object.values(sessionStorage)") == [viewing_token(live.cluster.token)]

    noise = np.random.default_rng(0).random((3, 8, 16))
    with one_rank(live.cluster.address) as put:
        phi = live.client.array("phi")
        analyses = {
            "picture": phi,
            "huge": phi.max(axis=(1, 2)) * 1e300,
            "decay": 10 ** (-8 * phi[:, 0]),
            "modes": tailrace.incremental_pca(phi, n_components=2, feature_axes=(2,)),
            MARKUP: tailrace.alert(phi, above=2),
        }
        job = live.client.submit(analyses, name=MARKUP)
        noise[2, 5, 7] = 9
        *_, hot = map(put, noise)
        for _ in ("before a reload", "after it"):
            expect(page.locator("#alarm")).to_contain_text(f"{MARKUP} / {MARKUP}: peak 9 at (5, 7)")
            expect(page.locator("#alerts")).to_contain_text("(5, 7)")
            expect(page.locator("#strip .accepted")).to_have_count(3)
            expect(page.locator("#jobs")).to_contain_text("100%")
            for name, kind in [
                ("picture", "picture"),
                ("huge", "series"),
                ("decay", "curve"),
                ("modes", "bars"),
                ("modes", "curve"),
            ]:
                expect(card(page, name).locator(f"figure.{kind} canvas")).to_be_visible()
                expect(card(page, name).locator(".when")).to_contain_text(f"step {hot}")
            assert len(saved_table(card(page, "modes").locator("figure.bars"))[1]) == 2
            expect(card(page, "decay").locator("figure.curve [aria-pressed=true]")).to_have_text("log")
            assert page.locator("#room img").count() == 0
            page.reload()

        live.cluster.workers[0].kill()
        calm = put(0.0)
        expect(card(page, "picture").locator(".when")).to_contain_text(f"step {calm}")
        expect(page.locator("#alarm")).not_to_have_class("bad")
        put_until_green(page, put)
        expect(page.locator("#serving.warning")).to_have_text("1 of 2 serving")
        expect(page.locator("#cover")).to_contain_text("No cover for a lost worker")
        expect(page.locator("#workers .gone")).to_have_count(1)
        with Monitor(live.client) as later:  # It has never seen the lost worker.
            eventually(lambda: later.snapshot().cluster.detail.startswith("1 of 2 workers serving"))

        put(noise[2])
        expect(page.locator("#alarm")).to_have_class("bad")
        job.cancel()
        expect(page.locator("#alarm.neutral")).to_contain_text("while firing")
        expect(page.locator("#alerts")).to_contain_text("(5, 7)")
        expect(card(page, "picture").locator("canvas")).to_be_visible()

    with one_rank(live.cluster.address, shape=(4,)) as put:
        eventually(lambda: live.client.array("phi").shape[1:] == (4,))
        phi = live.client.array("phi")
        blind = tailrace.alert(phi.map_blocks(np.asarray_chkfinite, dtype=float), above=1)
        live.client.submit({"line": phi, "blind": blind}, name="second")
        put(np.nan)
        expect(page.locator("#panels .name")).to_have_text(["second / line", "second / blind"])
        expect(page.locator("#alarm.warning")).to_contain_text("second / blind")
        expect(card(page, "blind").locator(".problem")).to_contain_text("must not contain infs or NaNs")
        expect(card(page, "line").locator("figure.curve")).to_be_visible()
        expect(page.locator("#strip .accepted")).to_have_count(1)
        put_until_green(page, put)
        put(2.0)
        expect(page.locator("#alarm")).to_have_class("bad")
    expect(page.locator("#alarm.neutral")).to_contain_text("The run has ended")

    live.dashboard.process.terminate()
    assert live.dashboard.wait() == 0
    expect(page.locator("#alarm.neutral")).to_contain_text("server has stopped")
    series = card(page, "blind").locator("figure")
    page.mouse.click(*point(series, 0.1, 0.5))
    expect(page.locator("#position")).to_have_text("No server to ask")
    expect(page.locator("#toolbar:not(.paused) :is(button, input):disabled")).to_have_count(5)
    assert saved_table(series)[1][-1][2] == 2
    assert live.url.startswith("http://127.0.0.1:")
    assert all(url.startswith(live.url) and live.cluster.token not in url for url in requested)


def test_a_dead_scheduler_turns_the_page_and_the_metrics(live, page):
    page.goto(link(live.url, live.cluster.token))
    with one_rank(live.cluster.address) as put:
        live.client.submit({"hot": tailrace.alert(live.client.array("phi"), above=1)})
        put_until_green(page, put)
        height = page.locator("#alarm").bounding_box()["height"]
        with without_scheduler(live.cluster):
            expect(page.locator("#cluster-state")).to_have_text("no scheduler")
            expect(page.locator("#alarm.warning")).to_contain_text("Alerts unknown")
            assert scrape(live) == {("tailrace_up",): 0}
            assert page.locator("#alarm").bounding_box()["height"] == height
            live.dashboard.process.terminate()
            expect(page.locator("#alarm.warning")).to_contain_text("server does not answer")


def test_exploring_shows_and_saves_the_true_values(live, page):
    def numbers(step):
        return {"=density": 1e19 + 1e9 * step[0, 0], "heat": 2e3 * step[0, 0]}

    data = np.random.default_rng(0).random((12, 512, 64))
    data[:, 0, 0] = np.arange(12) / 12
    data[[4, 5, 6], 301, 33] = 3, 5, 4
    data[4, :9, 9] = 3
    page.goto(link(live.url, live.cluster.token))
    with one_rank(live.cluster.address, shape=data.shape[1:]) as put:
        phi = live.client.array("phi")
        analyses = {
            "field": phi,
            "part": phi[:, 400:200:-1, ::3],
            "row": phi[:, 301],
            "hot": tailrace.alert(phi, above=2),
        }
        job = live.client.submit(analyses | {"numbers": phi[:, :1, :1].map(numbers)})
        steps = [put(values) for values in data[:-1]]
        for name in job.analyses:
            expect(card(page, name).locator(".when")).to_contain_text(f"step {steps[-1]}")
        picture, when = card(page, "field").locator("figure"), card(page, "field").locator(".when")

        # Each number has its own plot, with enough digits to show its drift.
        density, heat = card(page, "numbers").locator("figure").all()
        expect(hover(density, 0.999)).to_contain_text("1.00000000008")
        headings, rows = saved_table(density)
        published = [
            result for result in islice(job.results("numbers"), steps[-1] + 1) if result.status == "ok"
        ]
        assert headings == ["step", "time", "'=density"]
        assert [(row[0], row[2]) for row in rows] == [
            (result.step, result.value["=density"]) for result in published
        ]
        assert saved_table(page.locator("#stalls figure"))[0] == ["step", "value"]

        # The alert's row leads to the picture of its peak, which stays while the run goes on.
        expect(page.locator("#alerts tbody td").nth(2)).to_have_text("5")
        page.click("#alerts tbody tr")
        expect(when).to_contain_text(f"step {steps[5]}")
        expect(card(page, "part").locator(".remark")).to_have_text("◯ hot")
        page.locator("#jobs").select_text()
        selected = page.evaluate("getSelection().toString()")
        steps.append(put(data[-1]))
        expect(page.locator("#strip .accepted")).to_have_count(12)
        assert page.evaluate("getSelection().toString()") == selected != ""
        box = picture.locator(".u-over").bounding_box()
        assert box["height"] / box["width"] == pytest.approx(8, rel=0.03)
        _, rows = saved_table(picture)
        np.testing.assert_array_equal(np.reshape(rows, (512, 64, 3))[..., 2], data[5])

        # Its one hot cell has a pixel, although the screen has fewer rows than the field.
        picture.get_by_role("button", name="1:1").click()
        pixels = matplotlib.image.imread(BytesIO(picture.screenshot()), format="png")[..., :3]
        brightest = np.isclose(pixels, np.array([253, 231, 37]) / 255, atol=0.01).all(axis=2)
        assert brightest[:, : brightest.shape[1] * 2 // 3].any()
        assert matplotlib.image.imread(save(picture, "PNG"), format="png").shape[1] > 900
        drag(picture, (0.45, 0.55), (0.6, 0.62))
        expect(picture.get_by_role("button", name="unzoom")).to_be_visible()
        text = hover(picture, 0.5).inner_text()
        row, column, value = re.fullmatch(r"axis 0 = (\d+), axis 1 = (\d+)\n(.+)", text).groups()
        assert 290 < int(row) < 310 and float(value) == pytest.approx(data[5, int(row), int(column)])

        page.click("#pause")
        expect(when).to_contain_text(f"step {steps[-1]}")
        waterfall = card(page, "row").locator("figure.waterfall")
        expect(hover(waterfall, 0.999)).to_contain_text(f"step {steps[-1]}")
        np.testing.assert_array_equal(
            np.reshape(saved_table(waterfall)[1], (64, 12, 4))[..., 2].T, data[:, 301]
        )

        # A zoom holds for every series, a click goes to a step, and a switch outlasts a reload.
        drag(heat, (0.3, 0.5), (0.7, 0.5))
        eventually(lambda: 2 < len(saved_table(density)[1]) < 8)
        page.mouse.click(*point(heat, 0.01, 0.5))
        expect(when).to_contain_text(f"step {saved_table(density)[1][0][0]:.0f}")
        heat.get_by_role("button", name="log").click()
        page.reload()
        expect(heat.get_by_role("button", name="log")).to_have_attribute("aria-pressed", "true")

        page.set_viewport_size({"width": 360, "height": 700})
        assert all(figure.bounding_box()["width"] > 280 for figure in page.locator("figure").all())
        eventually(lambda: page.evaluate("document.documentElement.scrollWidth") <= 360)


def test_a_campaign_with_captures_through_a_restart_and_a_refusal(live, page, tmp_path, monkeypatch):
    def recipe(arrays):
        phi = arrays["phi"]
        hot = tailrace.alert(phi[:, 5], above=1)
        analyses = {"hot": hot, "kept": tailrace.capture(phi, when=hot["fired"], before=2, after=1)}
        return analyses | {f"row of {phi.shape[2]}": phi[:, 0]}

    @contextmanager
    def simulation(shape, first_step, values):
        arrays = {"phi": tailrace.Block(shape, (0, 0), shape, "float64")}
        with tailrace.Bridge(
            live.cluster.address, rank=0, size=1, arrays=arrays, first_step=first_step
        ) as bridge:
            for step, value in enumerate(values, first_step):
                assert bridge.wait_for_analysis(60)
                bridge.put({"phi": np.full(shape, value)}, time=step**2 / 10).wait(60)
            yield

    def rows(table):
        return page.locator(f"#{table} tbody tr")

    def restart_mark():
        """Its place across the plot, as a share of the width."""
        pixels = matplotlib.image.imread(BytesIO(series.locator(".u-over").screenshot()), format="png")
        is_mark = np.isclose(pixels[..., :3], np.array([210, 166, 255]) / 255, atol=0.02).all(axis=2)
        return is_mark.sum(axis=0).argmax() / pixels.shape[1]

    page.goto(link(live.url, live.cluster.token))
    job = live.client.submit(recipe, name="edge")
    expect(page.locator("#jobs-note")).to_have_text("edge is waiting for a run.")
    series = card(page, "hot").locator("figure")
    with simulation((8, 16), 0, [0.0, 0.1, 0.2, 3.0, 0.4, 0.5, 0.6, 7.0, 0.8]):
        expect(rows("captures").locator("td")).to_have_text(
            ["edge / kept", "7", f"5{DASH}8", "4.1 kB", "edge / kept", "3", f"1{DASH}4", "4.1 kB"]
        )
        held = [(capture.step, capture.steps, capture.nbytes) for capture in job.captures()["kept"]]
        assert held == [(3, [1, 2, 3, 4], 4096), (7, [5, 6, 7, 8], 4096)]
        rows("captures").last.click()
        expect(card(page, "kept").locator(".summary")).to_have_text("a capture was triggered")
        expect(card(page, "row of 16").locator(".when")).to_contain_text("step 3")
        monkeypatch.chdir(tmp_path)
        exec(page.inner_text("#captures-code"), {"address": live.cluster.address})
        assert xr.open_zarr("capture-3.zarr")["value"][:, 0, 0].values.tolist() == [0.1, 0.2, 3, 0.4]
        page.click("#pause")
    expect(page.locator("#alarm.neutral")).to_contain_text("The run has ended")

    with simulation((4, 16), 5, []):
        expect(page.locator("#refused")).to_contain_text("out of bounds")
        assert live.client.status().jobs[0].reason in page.locator("#refused").text_content()
        expect(page.locator("#alarm.warning")).to_contain_text("edge is refused")
        expect(rows("alerts")).to_have_count(2)

    with simulation((8, 12), 5, [0.0, 0.1, 0.2, 0.3, 4.0, 0.5]):
        for server in ("that saw both runs", "that started in the second"):
            expect(page.locator("#panels .analysis")).to_have_text(["hot", "kept", "row of 12"])
            expect(card(page, "hot").locator(".when")).to_contain_text("step 10")
            expect(rows("alerts").locator("td:nth-child(2)")).to_have_text(["9", "3"])
            expect(rows("captures").first.locator("td")).to_have_text(
                ["edge / kept", "9", f"7{DASH}10", "3.07 kB"]
            )
            expect(page.locator("#alerts-total")).to_have_text("fired on 2 steps")
            expect(page.locator("#panels .problem")).to_have_text([""] * 3)
            true = [
                (row.Index, row.time, row.peak)
                for row in job.results("hot").to_pandas(wait=False).itertuples()
            ]
            assert [tuple(row) for row in saved_table(series)[1]] == true and len(true) == 11
            for axis, share in ("#by-time", 2.5 / 10), ("#by-step", 5 / 10):
                page.click(axis)
                eventually(lambda share=share: abs(restart_mark() - share) < 0.02)
            if server == "that saw both runs":
                late = Command("dashboard", live.cluster.address, "--port", 0)
                page.goto(link(live.stack.enter_context(late).line("http://"), live.cluster.token))


def test_a_paused_page_drops_the_values_that_a_restart_supersedes(live, page):
    def simulate(steps, value):
        arrays = {"phi": tailrace.Block((2, 2), (0, 0), (2, 2), "float64")}
        with tailrace.Bridge(
            live.cluster.address, rank=0, size=1, arrays=arrays, first_step=steps[0]
        ) as bridge:
            for _ in steps:
                assert bridge.wait_for_analysis(60)
                bridge.put({"phi": np.full((2, 2), value)}).wait(60)

    page.goto(link(live.url, live.cluster.token))
    live.client.submit(lambda arrays: {"field": arrays["phi"], "mean": tailrace.time_average(arrays["phi"])})
    field, mean = card(page, "field"), card(page, "mean")
    simulate(range(6), 1.0)
    for panel in field, mean:
        expect(panel.locator(".when")).to_contain_text("step 5")
    expect(mean.locator(".when")).to_contain_text("since step 0")
    page.click("#pause")
    simulate(range(3, 8), 2.0)
    expect(page.locator("#step")).to_have_text("7")
    expect(field.locator(".summary")).to_contain_text("from 2 to 2")
    expect(field.locator(".when")).to_contain_text("step 5")
    assert {row[2] for row in saved_table(field.locator("figure"))[1]} == {2}
    expect(mean.locator(".when")).to_contain_text("since step 3 · step 5")
    expect(mean.locator(".reason")).to_contain_text("afresh")


def test_a_page_from_another_machine_sends_only_a_viewing_token(page):
    offered = []

    def serve(route):
        """Stands in for the other machine, so that no request leaves the browser."""
        path = route.request.url.split("/", 3)[3].removeprefix("static/") or "index.html"
        if (STATIC / path).is_file():
            route.fulfill(path=STATIC / path)
        else:
            offered.append(route.request.headers.get("authorization"))
            route.fulfill(status=401)

    page.route("**/*", serve)
    for token in ("the-clusters-own-token", viewing_token("any")):
        page.goto("http://elsewhere.localhost/")
        page.fill("#token", token)
        page.press("#token", "Enter")
        expect(page.locator("#refusal")).to_be_visible()
    assert offered == [f"Bearer {viewing_token('any')}"]


def test_metrics_need_the_token_match_the_status_and_spare_the_scheduler(live):
    for path in ("metrics", "state", "sheet?panel=stalls"):
        with pytest.raises(HTTPError, match="401"):
            get(live.url + path, "wrong")
    with one_rank(live.cluster.address) as put:
        half = live.client.array("phi")[:, :4]
        analyses = {"half": half, "top": half.max(axis=(1, 2)), "hot": tailrace.alert(half, above=1)}
        live.client.submit(analyses, name=MARKUP)
        last = put(1.5)
        eventually(lambda: scrape(live).get(("tailrace_analysis_next_step", "half", MARKUP)) == last + 1)
        eventually(lambda: scrape(live).get(("tailrace_alert_fired", "hot", MARKUP)) == 1)
        eventually(lambda: scrape(live).get(("tailrace_result_value", "top", MARKUP, "")) == 1.5)
        key = json.loads(get(f"{live.url}state", live.cluster.token))["panels"][0]["key"]
        eventually(lambda: "Image" in get(f"{live.url}sheet?panel={key}", live.cluster.token))
        status, samples = live.client.status(), scrape(live)
        assert samples["tailrace_run_accepted_total", status.run.id] == status.run.accepted == 1
        share = (512 + 2 * 40) / 1024  # Half of the elements, and two summaries.
        assert samples["tailrace_job_contract_ratio", MARKUP] == status.jobs[0].contract_share == share
        assert samples["tailrace_cluster_state", "healthy"] == samples["tailrace_up",] == 1

        port = live.url.rstrip("/").rpartition(":")[2]
        code, _, err = run("dashboard", live.cluster.address, "--port", port)
        assert code == 1 and err.startswith(f"tailrace: cannot listen on 127.0.0.1 port {port}")

        before, started = live.client.scheduler_statistics().messages_in, time.monotonic()
        for _ in range(200):
            get(f"{live.url}state", live.cluster.token)
            scrape(live)
        heartbeats = 10 * (time.monotonic() - started + 1)
        assert live.client.scheduler_statistics().messages_in - before < heartbeats


def test_only_a_terminal_gets_the_viewing_token_and_it_opens_only_the_dashboard(live, monkeypatch):
    terminal, seen_by_command = pty.openpty()
    with (
        open(terminal) as screen,
        Command("dashboard", live.cluster.address, "--port", 0, stdout=seen_by_command),
    ):
        os.close(seen_by_command)
        url, token = screen.readline().strip().split("#token=")
        assert "tailrace_up" in get(f"{url}metrics", token)
    assert "#" not in live.url
    monkeypatch.setenv("TAILRACE_TOKEN", token)
    with pytest.raises(tailrace.ClusterError, match="token"):
        tailrace.Client(live.cluster.scheduler.address, timeout=0.1)


def test_the_token_file_follows_a_new_token():
    tokens = ["old"]
    with _served(SimpleNamespace(), lambda: tokens[-1], "127.0.0.1", 0) as (_, file):
        assert file.read_text().strip() == viewing_token("old")
        tokens.append("new")
        eventually(lambda: file.read_text().strip() == viewing_token("new"))


def test_the_page_is_served_from_an_install_of_links(live, tmp_path):
    shutil.copytree(Path(tailrace.__file__).parent, tmp_path / "tailrace", copy_function=os.symlink)
    with Command("dashboard", live.cluster.address, "--port", 0, env={"PYTHONPATH": str(tmp_path)}) as linked:
        url = linked.line("http://")
        assert "uPlot" in get(f"{url}static/vendor/uPlot.iife.min.js", "")
        assert "poll" in get(f"{url}static/main.js", "")


def test_a_dashboard_that_follows_the_contact_file_to_a_new_token_refuses_the_old_one(live):
    def opens(token):
        try:
            return bool(get(f"{live.url}state", token))
        except HTTPError as error:
            assert error.code == 401
            return False

    old = live.cluster.token
    assert opens(old) and opens(viewing_token(old))
    with ExitStack() as stack:
        # The old cluster would put the file back. It sleeps until the new one leads, and closes no link.
        with paused([pid for part in (*live.cluster.workers, live.cluster.scheduler) for pid in part.pids]):
            Path(live.cluster.address).unlink()
            options = "--contact-file", live.cluster.address, "--host", "127.0.0.1"
            stack.enter_context(Command("scheduler", *options))
            eventually(Path(live.cluster.address).exists)
            new = contact.read(live.cluster.address).token
        eventually(lambda: opens(viewing_token(new)))
        assert opens(new) and not opens(old) and not opens(viewing_token(old))


@contextmanager
def simulated(live, first_step, values, shape=(2, 2), clock_from=None):
    """A run that has put a field of each value, with a checkpoint at every step."""
    arrays = {"phi": tailrace.Block(shape, (0, 0), shape, "float64")}
    with tailrace.Bridge(
        live.cluster.address, rank=0, size=1, arrays=arrays, first_step=first_step
    ) as bridge:
        for time_now, value in enumerate(values, first_step if clock_from is None else clock_from):
            assert bridge.wait_for_analysis(60)
            bridge.put({"phi": np.full(shape, value, float)}, time=time_now, checkpoint=True).wait(60)
        yield


def test_the_page_follows_a_rollback_at_once_and_takes_back_a_forgotten_first_step(live, page, monkeypatch):
    page.goto(link(live.url, live.cluster.token))
    live.client.submit(
        lambda sim: {"hot": tailrace.alert(sim["phi"][::5], above=1), "x": sim["phi"][:, 0, 0]}
    )
    stretches, series = page.locator("#alerts tbody td:nth-child(2)"), card(page, "hot").locator("figure")
    with simulated(live, 0, [2] + [0] * 9 + [3]):
        expect(stretches).to_have_text(["10", "0"])
    with simulated(live, 7, [0]):  # The alert has no step in this run.
        expect(stretches).to_have_text(["0"])
        expect(page.locator("#alarm.bad")).to_have_count(0)
    rollback = live.client.status().run.id
    with simulated(live, 0, [0], clock_from=8):
        expect(page.locator("#alerts-note")).to_have_text("None has fired.")
    monkeypatch.setenv("TAILRACE_FOLLOWS", rollback)
    with simulated(live, 8, [0, 0, 0.5]):
        expect(card(page, "hot").locator(".when")).to_contain_text("step 10")
        expect(stretches).to_have_text(["0"])
        expect(page.locator("#alerts-total")).to_have_text("fired on 1 step")
        assert [(step, peak) for step, _, peak in saved_table(series)[1]] == [(0, 2), (5, 0), (10, 0.5)]


def test_the_line_to_copy_saves_the_capture_that_was_clicked(live, page, tmp_path, monkeypatch):
    def recipe(arrays, factors=(1, 10)):
        phi = arrays["phi"]
        return {f"times {n}": tailrace.capture(phi * n, when=phi.max(axis=(1, 2)) > 0) for n in factors}

    def saved_by(row):
        row.click()
        expect(row).to_have_class(re.compile("chosen"))
        shutil.rmtree("capture-1.zarr", ignore_errors=True)
        exec(page.inner_text("#captures-code"), {"address": live.cluster.address})
        return xr.open_zarr("capture-1.zarr")["value"].max().values.item()

    monkeypatch.chdir(tmp_path)
    page.goto(link(live.url, live.cluster.token))
    live.client.submit(recipe, name="job")
    with simulated(live, 0, [0, 2]):
        pass
    with simulated(live, 0, [0, 3]):
        live.client.submit(lambda arrays: recipe(arrays, [7]), name="job", replace=True)
        rows = page.locator("#captures tbody tr")
        expect(rows).to_have_count(4)
        assert [saved_by(row) for row in rows.all()] == [3, 30, 2, 20]


def test_a_saved_file_says_if_it_is_thinned(live, page):
    page.goto(link(live.url, live.cluster.token))
    live.client.submit(lambda arrays: {"picture": arrays["phi"], "row": arrays["phi"][:, 0]})
    with simulated(live, 0, [1], shape=(40, 3000)):
        expect(card(page, "row").locator("figure")).to_have_count(2)
        expect(card(page, "picture").locator("figure")).to_have_count(1)
        headings = [
            next(name for name in saved_table(figure)[0] if "value" in name)
            for figure in page.locator("#panels figure").all()
        ]
    assert headings[0] == "value (thinned: the extreme of up to 1 x 3 cells)"
    assert re.fullmatch(r"value \(thinned: \d+ of 3000 points\)", headings[1])
    assert headings[2] == "value (thinned: the extreme of up to 12 x 1 cells)"
    assert saved_table(card(page, "row").locator("figure").last)[0][-1] == "time"


def test_replacements_and_a_restart_go_on_in_the_same_cards(live, page):
    def recipe(arrays):
        hot = tailrace.alert(arrays["phi"], above=1)
        return {"hot": hot, "kept": tailrace.capture(arrays["phi"], when=hot["fired"])}

    page.goto(link(live.url, live.cluster.token))
    arrays = {"phi": tailrace.Block((2, 2), (0, 0), (2, 2), "float64")}
    with tailrace.Bridge(live.cluster.address, rank=0, size=1, arrays=arrays) as bridge:
        peaks = []
        for _ in range(3):
            job = live.client.submit(recipe, name="job", replace=True)
            while not list(job.results("hot").so_far()):
                peaks.append(0 if peaks else 5)
                assert bridge.wait_for_analysis(60)
                bridge.put({"phi": np.full((2, 2), float(peaks[-1]))}).wait(60)
        with pytest.raises(tailrace.JobRefused):
            live.client.submit(lambda arrays: {"hot": arrays["psi"]}, name="job", replace=True)
        expect(page.locator("#refused")).to_contain_text("psi")
    with (
        simulated(live, len(peaks), [0, 7], shape=(2, 2)),
        Command("dashboard", live.cluster.address, "--port", 0) as late,
    ):
        for url in live.url, late.line("http://"):
            page.goto(link(url, live.cluster.token))
            expect(page.locator("#panels .analysis")).to_have_text(["hot", "kept"])
            expect(page.locator("#alerts tbody td:nth-child(2)")).to_have_text([str(len(peaks) + 1), "0"])
            expect(page.locator("#captures tbody tr")).to_have_count(2)
            expect(card(page, "hot").locator(".when")).to_contain_text(f"step {len(peaks) + 1}")
            assert [row[-1] for row in saved_table(card(page, "hot").locator("figure"))[1]] == [*peaks, 0, 7]


def test_a_firing_is_listed_although_its_slow_job_has_been_replaced(live, page, tmp_path):
    def peak_once_released(step):
        while step.max() > 1 and not (tmp_path / "released").exists():
            time.sleep(0.05)
        return step.max()

    page.goto(link(live.url, live.cluster.token))
    with one_rank(live.cluster.address) as put:
        phi = live.client.array("phi")
        slow = tailrace.alert(phi.apply(peak_once_released, shape=(), dtype=float), above=1)
        live.client.submit({"hot": slow}, name="job")
        put(0.0)
        hot_step = put(5.0)
        quick = live.client.submit({"hot": tailrace.alert(phi, above=1)}, name="job", replace=True)
        eventually(lambda: put(0.0) and list(quick.results("hot").so_far()))
        expect(page.locator("#alerts-note")).to_contain_text("Some results before step")
        (tmp_path / "released").touch()
        expect(page.locator("#alerts tbody td:nth-child(2)")).to_have_text([str(hot_step)])
        expect(page.locator("#alerts-total")).to_have_text("fired on 1 step")
        assert scrape(live)["tailrace_alert_fired_steps_total", "hot", "job"] == 1


def test_a_slow_analysis_and_its_worker_are_named_on_the_page_and_in_the_status(live):
    step_s, period_s = 1.0, 0.2

    def dawdle(values):
        time.sleep(step_s)
        return values.sum()

    with one_rank(live.cluster.address) as put, open_page(viewport={"width": 1366, "height": 768}) as page:
        page.goto(f"{live.url}#token={live.cluster.token}")
        phi = live.client.array("phi")
        live.client.submit({"corner": phi[:, 0, 0]}, name="quick")
        job = live.client.submit({"total": phi.apply(dawdle, shape=(), dtype=float)}, name="dawdler")

        def step_until_measured():
            put(1.0)
            time.sleep(period_s)
            status = live.client.status()
            return status.diagnosis and "thin" in status.diagnosis.advice and status

        status = eventually(step_until_measured, "a diagnosis")
        (total,) = next(listed.analyses for listed in status.jobs if listed.name == "dawdler")
        assert (status.state, status.bottleneck) == ("overloaded", status.diagnosis.finding)
        assert "More workers would not help" in status.diagnosis.advice
        assert total.step_s >= step_s > total.step_cpu_s > 0
        assert total.behind > 1 and total.memory_bytes > 0 and total.step_bytes == 8 * 16 * 8
        assert all(worker.cores > 0 for worker in status.workers)
        assert sum(worker.received_bytes_per_s for worker in status.workers) > 0

        for _ in range(20):  # The backlog has to outlast the checks.
            put(1.0)
        headline = f"Slow: job 'dawdler', on worker {total.slowest_worker}"
        expect(page.locator("#overload-title", has_text=headline)).to_be_in_viewport()
        expect(page.locator("#analyses tbody tr").first).to_contain_text("dawdler / total")
        expect(page.locator("#workers tbody tr").first).to_contain_text(total.slowest_worker)
        assert headline in run("status", live.cluster.address)[1]
        step_seconds = [
            value for key, value in scrape(live).items() if key[0].endswith("analysis_step_seconds")
        ]
        assert max(step_seconds) == pytest.approx(total.step_s, rel=0.5)
        job.cancel()
        eventually(lambda: live.client.status().state == "healthy", "health")
        expect(page.locator("#overload-card")).to_be_hidden()
