"""An operator finds what is slow from the page, from `tailrace status` or from the metrics."""

import time

import pytest
from playwright.sync_api import expect

from tests.cluster.browser import open_page
from tests.cluster.commands import one_rank, run
from tests.cluster.dashboard.test_dashboard import live, scrape  # noqa: F401
from tests.system import eventually

STEP_S, PERIOD_S = 1.0, 0.2


def test_a_slow_analysis_and_its_worker_are_named_before_any_step_is_skipped(live):  # noqa: F811
    def dawdle(values):
        time.sleep(STEP_S)
        return values.sum()

    with one_rank(live.cluster.address) as put, open_page(viewport={"width": 1366, "height": 768}) as page:
        page.goto(f"{live.url}#token={live.cluster.token}")
        phi = live.client.array("phi")
        live.client.submit({"corner": phi[:, 0, 0]}, name="quick")
        job = live.client.submit({"total": phi.apply(dawdle, shape=(), dtype=float)}, name="dawdler")

        def step_until_measured():
            put(1.0)
            time.sleep(PERIOD_S)
            status = live.client.status()
            return status.diagnosis and "thin" in status.diagnosis.advice and status

        status = eventually(step_until_measured, "a diagnosis")
        (total,) = next(listed.analyses for listed in status.jobs if listed.name == "dawdler")
        assert (status.state, status.bottleneck) == ("overloaded", status.diagnosis.finding)
        assert "More workers would not help" in status.diagnosis.advice
        assert total.step_s >= STEP_S > total.step_cpu_s > 0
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
