"""No analyst can hurt another. The ranks wait to be admitted, so no test depends on the machine's speed."""

import sys
import time

import pytest

import tailrace
from tailrace.protocol.control.run_state import RECENT_STEPS
from tailrace.scheduler.placement.memory_plan import MAX_CREDITS
from tests.promises.harness.company import Company, dawdling, gated
from tests.promises.harness.site import Site
from tests.system import PATIENCE_S, eventually

PAST_ANY_WINDOW = 80
"""More steps than an analysis may have waiting."""


def fill_the_window(company):
    """Puts until a job that hangs has every step that it may have waiting, however many offers came late."""
    assert MAX_CREDITS < PAST_ANY_WINDOW
    eventually(
        lambda: company.play(16, 0.002) or company.status().run.accepted == MAX_CREDITS, "a full window"
    )


def test_a_lower_job_that_hangs_costs_a_higher_one_no_step(company, gate):
    corner = company.phi[:, :1, :1].sum(axis=(1, 2))
    company.submit("alert", corner, priority=1)
    company.submit_total("hung", gated(company.phi, gate))
    for _ in range(PAST_ANY_WINDOW):
        receipts = company.step("alert")
    assert company.statuses("alert") == ["ok"] * PAST_ANY_WINDOW
    assert [receipt.wait(PATIENCE_S) for receipt in receipts] == ["accepted"] * company.field.size
    assert sum(receipt.nbytes for receipt in receipts) == 4, "the contract is the alert's alone"
    status = company.client.status()
    assert status.state == "overloaded" and "'hung'" in status.bottleneck
    gate.unlink()
    eventually(lambda: company.step("alert", "hung") and company.statuses("hung")[-1] == "ok", "it to resume")
    company.finish()
    reasons = {got.reason for got in company.readings["hung"].results if got.status == "skipped"}
    assert reasons and all("'hung'" in reason for reason in reasons), reasons


@pytest.mark.parametrize("priority", [0, 1], ids=["equal", "higher"])
def test_a_job_that_is_behind_and_not_lower_is_named_for_the_skips(company, gate, priority):
    company.submit_total("quick")
    company.submit_total("slow", gated(company.phi, gate), priority=priority)
    company.step("quick")
    fill_the_window(company)
    for _ in range(RECENT_STEPS + 2):
        assert {receipt.wait(PATIENCE_S) for receipt in company.put()} == {"skipped"}
        status = company.status()
        assert status.state == "overloaded" and "'slow'" in status.bottleneck, status
    gate.unlink()
    eventually(lambda: company.step("quick", "slow") and company.client.status().state == "healthy", "health")
    company.finish()
    for reading in company.readings.values():
        assert any("'slow'" in got.reason for got in reading.results), reading


def test_jobs_that_come_and_go_make_no_analysis_start_again(company, gate, tmp_path):
    starts = tmp_path / "starts"

    def count(block):
        with starts.open("a") as file:
            file.write(".")
        return block

    company.submit_total("slow", gated(company.phi.map_blocks(count, dtype="float32"), gate))
    starts.write_text("")
    company.step()
    eventually(starts.read_text, "the slow step to begin")
    for number in range(4):
        company.submit_total(f"visit{number}", priority=number % 3 - 1)
        company.cancel(f"visit{number}")
    gate.unlink()
    company.finish()
    assert company.statuses("slow") == ["ok"]
    assert len(starts.read_text()) == company.field.size


def test_a_newcomer_gets_none_of_the_steps_that_a_job_no_lower_must_skip(company, gate):
    """The steps on offer when it starts were offered for a higher job, which has just been cancelled."""
    company.submit_total("behind", gated(company.phi, gate))
    company.play(PAST_ANY_WINDOW, 0.002)
    for label, priority in (("equal", 0), ("lower", -1)):
        company.submit_total(f"above-{label}", priority=1)
        company.step(f"above-{label}")
        company.cancel(f"above-{label}")
        company.submit_total(label, priority=priority)
        company.play(MAX_CREDITS // 2 + 20, 0.005)  # It starts after the higher job's promises.
    gate.unlink()
    company.finish()


def test_after_cancel_no_put_has_the_jobs_elements(company):
    company.submit("corner", company.phi[:, :1, :1].sum(axis=(1, 2)))
    bridges = company.ranks.bridges.values()
    for label in ("first", "second", "third"):
        company.submit_total(label)
        eventually(lambda label=label: company.step("corner") and "ok" in company.statuses(label), label)
        assert company.cancel(label) == company.position - 1
        before = sum(bridge.statistics().sent_bytes for bridge in bridges)
        assert sum(receipt.nbytes for receipt in company.step("corner")) == 4
        assert sum(bridge.statistics().sent_bytes for bridge in bridges) - before < company.field.nbytes(0)
    company.finish()


def test_a_replaced_job_finishes_its_accepted_steps_and_the_new_one_takes_the_next(company, gate):
    company.submit_total("old", gated(company.phi, gate), name="edge")
    for _ in range(2):
        assert {receipt.wait(PATIENCE_S) for receipt in company.step()} == {"accepted"}
    with pytest.raises(tailrace.JobRefused, match="edge"):
        company.submit_total("twin", name="edge")
    company.submit_total("new", name="edge", replace=True)
    company.step()
    gate.unlink()
    eventually(lambda: company.step() and "ok" in company.statuses("new"), "the new job's first result")
    company.stopped("old")
    company.finish()
    results = company.readings["old"].results + company.readings["new"].results
    assert [(got.step, got.status) for got in results] == [(step, "ok") for step in range(company.position)]


def test_the_scheduler_outlives_the_cancelling_of_its_last_job_under_overload(cluster, company):
    for label in ("first", "second"):
        company.submit_total(label, dawdling(company.phi, 0.2))
        company.play(PAST_ANY_WINDOW, 0.002)
        company.cancel(label)
        company.play(5, 0.02)
    company.submit_total("next")
    eventually(lambda: company.step() and "ok" in company.statuses("next"), "the next job's results")
    assert cluster.scheduler.pids
    company.finish()


def test_a_worker_with_little_memory_costs_no_step(stack, tmp_path):
    site = stack.enter_context(Site(tmp_path, ["a", "b"]))
    company = stack.enter_context(Company(site.address, tmp_path / "run"))
    company.submit_total("total")
    company.step("total")
    site.add_worker("small", memory_limit_bytes=200_000_000)
    eventually(lambda: company.step("total") and len(company.client.status().workers) == 3, "it to join")
    until = time.monotonic() + 3  # Long enough for a newcomer to be given ranks.
    eventually(lambda: company.step("total") and time.monotonic() > until)
    company.finish()
    assert set(company.statuses("total")) == {"ok"}


def test_a_worker_without_a_module_fails_no_step(stack, tmp_path, monkeypatch):
    (installed := tmp_path / "site-packages").mkdir()
    (installed / "site_library.py").write_text("def same(block):\n    return block\n")
    monkeypatch.syspath_prepend(installed)
    stack.callback(sys.modules.pop, "site_library")
    import site_library

    site = stack.enter_context(Site(tmp_path, []))
    for machine in "ab":
        site.add_worker(machine, cwd=installed)
    company = stack.enter_context(Company(site.address, tmp_path / "run"))
    company.submit_total("total")
    company.submit("needy", company.phi.map_blocks(site_library.same, dtype="float32").sum(axis=(1, 2)))
    company.step("total")
    site.add_worker("lacks-the-module")

    def is_relieved():
        return any(worker.share < 0.01 for worker in company.client.status().workers)

    eventually(lambda: company.step("total") and is_relieved(), "the joiner to give up its work")
    company.step("needy")
    assert "ok" in set(company.statuses("needy")) <= {"ok", "skipped"}
    assert [worker.state for worker in company.client.status().workers] == ["serving"] * 3
    company.finish()
    assert set(company.statuses("total")) == {"ok"}
