import os
import pty
import shutil
import time
from types import SimpleNamespace
from urllib.error import HTTPError
from urllib.request import ProxyHandler, Request, build_opener

import msgspec
import numpy as np
import pytest
from playwright.sync_api import expect, sync_playwright
from prometheus_client.parser import text_string_to_metric_families

import tailrace
from tailrace.analyses.values import Alert
from tailrace.dashboard import board, plots
from tailrace.dashboard.server import viewing_token
from tests.cluster.commands import Command, one_rank, run
from tests.system import eventually, need

MARKUP = '<img src=x onerror="document.title=1">"\\'
QUIET = ["--disable-background-networking", "--disable-component-update", "--disable-sync", "--no-first-run"]


@pytest.fixture
def live():
    with (
        tailrace.LocalCluster(workers=2) as cluster,
        tailrace.Client(cluster.address) as client,
        Command("dashboard", cluster.address, "--port", 0) as dashboard,
    ):
        yield SimpleNamespace(
            cluster=cluster, client=client, dashboard=dashboard, url=dashboard.line("http://")
        )
    assert "Traceback" not in "".join(dashboard.err)


@pytest.fixture
def page():
    need("chromium")
    expect.set_options(timeout=60_000)
    with sync_playwright() as playwright:
        page = playwright.chromium.launch(executable_path=shutil.which("chromium"), args=QUIET).new_page()
        errors = []
        page.on("pageerror", errors.append)
        yield page
    assert not errors


def get(url, token):
    request = Request(url, headers={"Authorization": f"Bearer {token}"})
    with build_opener(ProxyHandler({})).open(request, timeout=30) as response:
        return response.read().decode()


def test_the_page_through_a_reload_a_failure_and_a_new_run(live, page):
    def card(name):
        return page.locator("#panels .card").filter(has=page.locator(".name", has_text=f"/ {name}"))

    requested = []
    page.on("request", lambda request: requested.append(request.url))
    page.goto(live.url)
    for token in ("wrong", "wröng✓", live.cluster.token):
        page.fill("#token", token)
        page.click("button")
        expect(page.locator("#room" if token == live.cluster.token else "#refusal")).to_be_visible()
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
        live.client.submit(analyses, name=MARKUP)
        noise[2, 5, 7] = 9
        *_, hot = map(put, noise)
        for _ in ("before a reload", "after it"):
            expect(page.locator("#alarm")).to_contain_text(f"{MARKUP} / {MARKUP}: peak 9 at (5, 7)")
            expect(page.locator("#alerts")).to_contain_text("(5, 7)")
            expect(page.locator("#strip .accepted")).to_have_count(3)
            expect(page.locator("#jobs")).to_contain_text("100%")
            for name, kind in [
                ("picture", "image"),
                ("huge", "series"),
                ("decay", "spectrum"),
                ("modes", "curve"),
            ]:
                expect(card(name).locator(f"figure.{kind} canvas")).to_be_visible()
                expect(card(name)).to_contain_text(f"step {hot}")
            expect(card("modes").locator(".bars i")).to_have_count(2)
            assert page.locator("#room img").count() == 0
            page.reload()

        live.cluster.workers[0].kill()
        calm = put(0.0)
        expect(card("picture")).to_contain_text(f"step {calm}")
        expect(page.locator("#alarm")).to_have_text("No alert is firing")
        expect(page.locator("#serving")).to_contain_text("1 of")
        expect(page.locator("#workers .gone")).to_have_count(1)

    with one_rank(live.cluster.address, shape=(4,)) as put:
        eventually(lambda: live.client.array("phi").shape[1:] == (4,))
        phi = live.client.array("phi")
        blind = tailrace.alert(phi.map_blocks(np.asarray_chkfinite, dtype=float), above=1)
        live.client.submit({"line": phi, "blind": blind}, name="second")
        put(np.nan)
        expect(page.locator("#panels .name")).to_have_text(["second / line", "second / blind"])
        expect(page.locator("#alarm")).to_have_text("second / blind is failing")
        expect(card("line").locator("figure.curve")).to_be_visible()
        expect(page.locator("#strip .accepted")).to_have_count(1)
        put(0.0)
        expect(page.locator("#alarm")).to_have_text("No alert is firing")

    live.dashboard.process.terminate()
    assert live.dashboard.wait() == 0
    expect(page.locator("#notice")).to_contain_text("does not answer")
    assert live.url.startswith("http://127.0.0.1:")
    assert all(url.startswith(live.url) and live.cluster.token not in url for url in requested)


def test_metrics_need_the_token_match_the_status_and_spare_the_scheduler(live):
    def scrape():
        families = text_string_to_metric_families(get(f"{live.url}metrics", live.cluster.token))
        return {
            (sample.name, *sample.labels.values()): sample.value for f in families for sample in f.samples
        }

    for path in ("metrics", "state"):
        with pytest.raises(HTTPError, match="401"):
            get(live.url + path, "wrong")
    with one_rank(live.cluster.address) as put:
        live.client.submit({"half": live.client.array("phi")[:, :4]}, name=MARKUP)
        last = put(1.0)
        eventually(lambda: scrape().get(("tailrace_analysis_next_step", "half", MARKUP)) == last + 1)
        eventually(lambda: "Image" in get(f"{live.url}state", live.cluster.token))
        status, samples = live.client.status(), scrape()
        assert samples["tailrace_run_accepted_total", status.run.id] == status.run.accepted == 1
        assert samples["tailrace_job_contract_ratio", MARKUP] == status.jobs[0].contract_share == 0.5
        assert samples["tailrace_cluster_state", "healthy"] == samples["tailrace_up",] == 1

        port = live.url.rstrip("/").rpartition(":")[2]
        code, _, err = run("dashboard", live.cluster.address, "--port", port)
        assert code == 1 and err.startswith(f"tailrace: cannot listen on 127.0.0.1 port {port}")

        before, started = live.client.scheduler_statistics().messages_in, time.monotonic()
        for _ in range(200):
            get(f"{live.url}state", live.cluster.token)
            scrape()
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


def test_a_panel_keeps_a_bounded_history_and_folds_alerts_into_episodes():
    panel = board.Panel("job", "hot", version=1)
    for step in range(10 * board.HISTORY_STEPS):
        count = [0, 1, 5, 2][step % 4]
        alert = Alert(count > 0, count, float(count), (step,))
        panel.record(SimpleNamespace(step=step, time=0.0, status="ok", value=alert))
    assert len(panel.view(since=0).plots[0].x) == board.HISTORY_STEPS
    assert panel.view(since=1).plots is None
    assert len(panel.episodes) == board.EPISODES
    *_, over, firing = panel.episodes
    assert (over.first_step, over.last_step, over.index, over.firing) == (
        step - 6,
        step - 4,
        (step - 5,),
        False,
    )
    assert (firing.first_step, firing.index, firing.firing) == (step - 2, (step,), True)


def test_under_overload_a_series_keeps_its_line_and_the_reason_is_shown():
    overview, panel = board.Board(), board.Panel("job", "top", version=1)
    for step in range(0, 10, 2):
        overview.record(panel, tailrace.Result(step, 0.0, "ok", step / 2))
        overview.record(panel, tailrace.Result(step + 1, None, "skipped", reason="overload"))
    (series,) = panel.view(since=0).plots
    assert (series.x, series.lines[0].values) == ([0, 2, 4, 6, 8], [0, 1, 2, 3, 4])
    assert overview.snapshot(0).skip_reason == "overload"
    for step in range(10, 10 + board.STRIP_STEPS):
        overview.record(panel, tailrace.Result(step, 0.0, "ok", 1.0))
    assert overview.snapshot(0).skip_reason == ""


@pytest.mark.parametrize(
    ("value", "numbers", "kinds"),
    [
        (np.array([[3 + 4j]]), {"magnitude": 5}, []),
        ({"mean": 2, "extremes": (np.True_, 1.5)}, {"mean": 2, "extremes.0": 1, "extremes.1": 1.5}, []),
        (list(range(100)), {}, ["Lines"]),
        (np.full((2000, 3000), np.nan, np.float32), {}, ["Image"]),
        (np.ones((3, 1, 4, 5), bool), {}, ["Image"]),
        ((np.zeros((0, 3)), "words", np.array(["a"]), 10**400), {}, ["Words"] * 4),
        (object(), {}, ["Words"]),
    ],
)
def test_any_value_gets_a_plot_of_bounded_size(value, numbers, kinds):
    drawing = plots.draw(value)
    assert drawing.numbers == numbers
    assert [type(plot).__name__ for plot in drawing.plots] == kinds
    assert len(msgspec.json.encode(drawing.plots)) < 100_000


def test_thinning_a_curve_keeps_its_spikes():
    values = np.zeros(10**6)
    values[[123_457, 765_431, -1]] = 7, -3, 2
    (curve,) = plots.draw(values).plots
    assert len(curve.x) <= plots.CURVE_POINTS
    assert {(123_457, 7), (765_431, -3), (999_999, 2)} <= set(
        zip(curve.x, curve.lines[0].values, strict=True)
    )
