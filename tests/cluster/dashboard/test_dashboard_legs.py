"""What the dashboard shows while the ranks redistribute, and while recipes replace one another."""

import time
from contextlib import ExitStack
from types import SimpleNamespace

import numpy as np
import pytest
from playwright.sync_api import expect

import tailrace
from tailrace.dashboard.monitor import Monitor
from tailrace.dashboard.server import link
from tailrace.dashboard.views import plots
from tailrace.dashboard.views.sheets import Viewpoint
from tests.cluster.browser import card, open_page, saved_table
from tests.cluster.commands import Command
from tests.system import PATIENCE_S, eventually

BLOCKS = {"u": tailrace.Block((2,), (0,), (2,), "float64")}


def watching(above=0.0):
    def analyses(arrays):
        calm = {"calm": tailrace.alert(arrays["u"], above=1e9)}
        return calm if above is None else calm | {"hot": tailrace.alert(arrays["u"], above=above)}

    return analyses


@pytest.fixture
def live():
    with ExitStack() as stack:
        cluster = stack.enter_context(tailrace.LocalCluster(workers=3))
        client = stack.enter_context(tailrace.Client(cluster.address))
        client.submit(watching(), name="edge")
        bridge = stack.enter_context(tailrace.Bridge(cluster.address, rank=0, size=1, arrays=BLOCKS))
        yield SimpleNamespace(cluster=cluster, client=client, bridge=bridge, steps=0, stack=stack)


def put(live):
    """A step's values are its number plus one, so an alert above 0 fires on each."""
    assert live.bridge.wait_for_analysis(PATIENCE_S)
    live.steps += 1
    assert live.bridge.put({"u": np.full(2, float(live.steps))}).wait(PATIENCE_S) == "accepted"


def play_legs(live, count):
    for _ in range(count):
        live.bridge.redistribute(BLOCKS)
        put(live)


def replace_by(live, recipe):
    job = live.client.submit(recipe, name="edge", replace=True)
    eventually(lambda: put(live) or list(job.results("calm").so_far()))


def caught_up(live, monitor):
    """The panel of the alert that fires, once it has the latest step."""

    def panel():
        panels = monitor.snapshot().panels
        return next((x for x in panels if x.analysis == "hot" and x.step == live.steps - 1), None)

    return eventually(panel)


def test_the_page_shows_one_run_through_redistributions_and_a_replacement(live):
    def capturing(arrays):
        return {"event": tailrace.capture(arrays["u"], when=arrays["u"][:, 0] == 2)}

    dashboard = live.stack.enter_context(Command("dashboard", live.cluster.address, "--port", 0))
    page = live.stack.enter_context(open_page())
    page.goto(link(dashboard.line("http://"), live.cluster.token))
    live.client.submit(capturing, name="events")
    put(live)
    expect(page.locator("#alarm")).to_have_class("bad")
    page.evaluate(
        """() => {
            const alarm = document.getElementById("alarm");
            window.tones = new Set();
            new MutationObserver(() => tones.add(alarm.className)).observe(alarm, { attributes: true });
        }"""
    )
    play_legs(live, 3)
    replace_by(live, watching())
    play_legs(live, 8)
    expect(card(page, "hot").locator(".when")).to_contain_text(f"step {live.steps - 1}")
    _, rows = saved_table(card(page, "hot").locator("figure.series"))
    assert [row[0] for row in rows] == [*range(live.steps)]
    assert set(page.evaluate("[...tones]")) <= {"bad"}
    expect(page.locator("#captures")).to_contain_text("event")
    expect(page.locator("#captures")).not_to_contain_text("earlier run")
    live.cluster.workers[2].kill()
    expect(page.locator("#serving")).to_have_text("2 of 3 serving")
    play_legs(live, 2)
    expect(card(page, "hot").locator(".when")).to_contain_text(f"step {live.steps - 1}")
    expect(page.locator("#serving")).to_have_text("2 of 3 serving")


def test_a_firing_alert_stays_red_and_counts_each_step_once_while_each_leg_compiles(live):
    def slow(arrays):
        time.sleep(0.4)
        return watching()(arrays)

    monitor, tones = live.stack.enter_context(Monitor(live.client)), set()
    put(live)
    replace_by(live, slow)
    caught_up(live, monitor)
    for _ in range(3):
        live.bridge.redistribute(BLOCKS)
        eventually(lambda: tones.add(monitor.snapshot().banner.tone) or live.bridge.wait_for_analysis(0.01))
        put(live)
    assert (tones, caught_up(live, monitor).fired_steps) == ({"bad"}, live.steps)


@pytest.mark.slow
def test_a_dashboard_that_starts_late_says_that_the_first_legs_are_gone(live):
    put(live)
    play_legs(live, 40)
    panel = caught_up(live, live.stack.enter_context(Monitor(live.client)))
    assert 0 < panel.known_from == live.steps - panel.fired_steps


def test_a_dashboard_that_starts_late_shows_no_old_firing_while_it_reads_an_earlier_run(live, monkeypatch):
    """The restart has yet to publish anything, so the status tells of no backlog."""
    put(live)
    live.bridge.put({"u": np.zeros(2)}).wait(PATIENCE_S)
    live.bridge.close()
    restart = tailrace.Bridge(live.cluster.address, rank=0, size=1, arrays=BLOCKS, first_step=2)
    assert live.stack.enter_context(restart).wait_for_analysis(PATIENCE_S)
    monitor, draw, tones = Monitor(live.client), plots.draw, set()

    def noting_the_banner(*value):
        tones.add(monitor.snapshot().banner.tone)
        return draw(*value)

    monkeypatch.setattr(plots, "draw", noting_the_banner)
    live.steps = 2
    assert caught_up(live, live.stack.enter_context(monitor)).fired_steps == 1
    assert tones and "bad" not in tones


def test_an_alert_with_another_level_has_its_own_peak(live):
    monitor = live.stack.enter_context(Monitor(live.client))
    put(live)
    replace_by(live, watching(above=-1e6))
    replace_by(live, watching())
    caught_up(live, monitor)
    assert monitor.snapshot().alerts[0].worst.step == live.steps - 1


def test_steps_that_no_job_watched_are_not_drawn_as_firing(live):
    monitor = live.stack.enter_context(Monitor(live.client))
    put(live)
    replace_by(live, watching(above=None))
    unwatched = live.steps - 1
    replace_by(live, watching())
    (series,) = monitor.sheet(caught_up(live, monitor).key, Viewpoint()).plots
    (_, before), (after, _) = series.fired
    assert before < unwatched < after
