"""Saved, at the end of a run: what the ranks leave behind is analysed, and they wait for nothing needless."""

from tests.checker import report
from tests.checker.field import Field
from tests.promises.endings import MACHINES, lose_the_machine
from tests.promises.harness.run import Run
from tests.promises.harness.site import Site
from tests.system import eventually


def behind(stack, tmp_path) -> tuple[Site, Run]:
    """A run in which one analysis has yet to use many accepted steps."""
    site = stack.enter_context(Site(tmp_path, MACHINES[:2]))
    run = stack.enter_context(Run(site.address, tmp_path / "run"))
    run.start_analyst("--only", "rate", "slow")
    run.serving(2)
    run.start_ranks(field=Field(size=4, heavy=1), period_s=0.03)
    eventually(lambda: run.steps_put() > 20, "a backlog")
    return site, run


def test_a_worker_dies_with_a_backlog_once_the_ranks_have_closed(stack, tmp_path):
    site, run = behind(stack, tmp_path)
    run.stop_ranks()
    site.workers[1].kill()
    run.finish()


def test_the_ranks_die_together_with_the_worker_on_their_machine(stack, tmp_path):
    site, run = behind(stack, tmp_path)
    lose_the_machine(site, run)
    run.finish()


def test_ranks_close_cleanly_though_their_workers_cannot_pass_pieces_on(stack, network, tmp_path):
    site = stack.enter_context(Site(tmp_path, ["a", "b"], network))
    run = stack.enter_context(Run(site.address, tmp_path / "run", site.on))
    run.start_analyst("--only", "rate")
    run.serving(2)
    for machine in site.machines:  # A piece would take over a minute.
        stack.enter_context(network.capped(machine, 4, inward=False))
    run.start_ranks("--steps", 3, field=Field(size=2, chunk_bytes=40_000_000, heavy=1), period_s=0.5)
    assert not any(process.wait() for process in run.simulation)
    assert report.live(run.finish())["rate"].results[0].status == "warmup"
