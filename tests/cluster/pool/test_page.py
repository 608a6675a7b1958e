"""`tailrace dashboard` on a pool and on its recorded directory, in a browser."""

import subprocess
import sys
import threading
import urllib.error
import urllib.request
from contextlib import contextmanager
from itertools import count
from pathlib import Path

import pytest
from playwright.sync_api import expect

import tailrace
from tailrace.dashboard.scan import RecordedScan
from tailrace.dashboard.server import link
from tests.cluster.batch_jobs import bridge_at, put
from tests.cluster.browser import card, hover, open_page
from tests.cluster.commands import Command
from tests.cluster.pool.test_pool import alerts, await_end, simulate
from tests.system import PATIENCE_S, ROOT, eventually

MARKUP = "../<b>x</b>"


@contextmanager
def showing(page, directory):
    with Command("dashboard", directory, "--port", 0, env={"TAILRACE_TOKEN": "t" * 32}) as command:
        with pytest.raises(urllib.error.HTTPError, match="401"):
            urllib.request.urlopen((url := command.line("http://")) + "scan")
        page.goto(link(url, "t" * 32))
        yield


def row(page, name):
    return page.locator("#members tbody tr").filter(has=page.get_by_text(name, exact=True))


def check_comparison(page):
    page.locator("#series").select_option("job / u")
    expect(row(page, MARKUP).locator("td").nth(4)).to_have_text("103")
    expect(row(page, "live").locator("td").nth(4)).to_have_text("2")
    expect(row(page, MARKUP)).to_contain_text("Fired high on 2 steps")
    expect(hover(page.locator("#against"), 0.9, 0.1)).to_have_text(f"{MARKUP}\ndrive = 7\n103")
    expect(hover(page.locator("#overlay"), 0.05, 0.95)).to_have_text("live\nstep = 0\n0")
    for name, latest in (MARKUP, "step 3"), ("live", "step 2"):
        row(page, name).click()
        expect(card(page, "u").locator(".when")).to_contain_text(latest)
        page.go_back()


def test_the_page_compares_live_and_ended_members_and_opens_their_pages(tmp_path):
    with tailrace.LocalPool(2, memory_limit="1GB") as local, tailrace.Pool(local.address) as pool:
        pool.submit(alerts, "job", keep=tmp_path)
        simulate(pool.address, MARKUP, range(4), 100, drive=7)
        await_end(pool, MARKUP)
        with open_page() as page:
            with showing(page, pool.address):
                with bridge_at(pool.address, 0, simulation="live", parameters={"drive": 1}) as bridge:
                    put(bridge, range(3))
                    expect(row(page, "live").locator("td").nth(1)).to_have_text("running")
                    check_comparison(page)
                expect(row(page, "live")).to_contain_text("ended")
            expect(page.locator("#trouble")).to_contain_text("does not answer")
            with showing(page, tmp_path):
                check_comparison(page)


def test_a_restarted_member_keeps_its_past_and_its_firing(tmp_path):
    with tailrace.LocalPool(1, memory_limit="1GB") as local, tailrace.Pool(local.address) as pool:
        pool.submit(alerts, "job", keep=tmp_path)
        simulate(pool.address, "a", range(6), 100)
        await_end(pool, "a")
        with (
            open_page() as page,
            showing(page, pool.address),
            bridge_at(pool.address, 4, simulation="a") as bridge,
        ):
            put(bridge, range(4, 7))
            page.locator("#series").select_option("job / u")
            expect(row(page, "a").locator("td").nth(4)).to_have_text("6")
            expect(row(page, "a")).to_contain_text("running")
            expect(row(page, "a").locator("td").nth(3)).to_contain_text("Fired high on 2 steps")
            expect(hover(page.locator("#overlay"), 0.05, 0.05)).to_have_text("a\nstep = 0\n100")
            row(page, "a").click()
            expect(card(page, "u").locator(".when")).to_contain_text("step 6")
            expect(page.locator("#run")).to_contain_text("a · run of")
            expect(page.locator("body")).not_to_contain_text("None has fired")


@pytest.mark.slow
def test_a_row_says_what_its_page_says_and_a_silent_cluster_holds_up_no_other(monkeypatch):
    with (
        tailrace.LocalPool(2, memory_limit="1GB") as local,
        tailrace.Pool(local.address) as pool,
        open_page() as page,
        showing(page, pool.address),
    ):
        pool.submit(alerts, "job")
        with (
            bridge_at(pool.address, 0, simulation="hung") as hung,
            bridge_at(pool.address, 0, simulation="fired") as fired,
        ):
            put(fired, range(3), 100)
            put(fired, range(3, 5))
            put(hung, range(20))
            expect(row(page, "fired").locator("td").nth(3)).to_contain_text("Fired high on 1 step")
            health = row(page, "hung").locator("td").nth(2)
            expect(health).to_have_text("stalled", timeout=1000 * PATIENCE_S)
            expect(health).to_have_class("bad")
            steps = count(20)

            def is_healthy_after_a_step():
                put(hung, [next(steps)])
                return health.inner_text() == "healthy"

            eventually(is_healthy_after_a_step)

            monkeypatch.setattr(tailrace.Pool, "_status", lambda *_: threading.Event().wait())
            with RecordedScan(Path(pool.address)) as scan:
                eventually(
                    lambda: [member.state for member in scan.overview(None).members] == ["running"] * 2
                )


def test_a_recorded_scan_tells_a_killed_member_from_one_that_has_finished(tmp_path):
    script = "import os, sys; from tests.cluster.batch_jobs import bridge_at, put;"
    script += "put(bridge_at(sys.argv[1], 0, simulation='killed'), range(2)); os._exit(0)"
    with tailrace.LocalPool(1, memory_limit="1GB") as local, tailrace.Pool(local.address) as pool:
        pool.submit(alerts, "job", keep=tmp_path)
        subprocess.run([sys.executable, "-c", script, pool.address], cwd=ROOT, check=True)
        await_end(pool, "killed")
    with RecordedScan(tmp_path) as scan:
        (member,) = eventually(lambda: scan.overview(None).members)
    assert "aborted" in f"{member.state} {member.health} {member.remark}"
