"""Saved, despite damage to bytes: in both directions of every link of ranks, workers and analysts at once."""

import pytest

from tests.checker.field import Field
from tests.promises.harness.processes import Python
from tests.promises.harness.run import Run, is_whole
from tests.promises.harness.site import Site
from tests.system import eventually


@pytest.mark.parametrize("options", [(), ("--hold-gil", "--lend")], ids=["plain", "GIL held, buffers lent"])
def test_flipped_bits_cost_no_step_and_no_worker(network, stack, tmp_path, options):
    ready = tmp_path / "ready"
    stack.enter_context(Python("-m", "tests.promises.harness.flipping", ready, prefix=network.on("site")))
    eventually(ready.exists, "the proxy")
    cluster = Site(tmp_path, ["site"] * 3, network)
    cluster.scheduler_host = "site"
    stack.enter_context(cluster)
    run = stack.enter_context(Run(cluster.address, tmp_path / "run", lambda role: network.on("site")))
    run.start(3, *options, field=Field(size=6, chunk_bytes=128 << 10), period_s=0.1)
    before = run.shows(lambda status: is_whole(status, 3), "a whole cluster")
    counts = {worker.name: worker.damaged_frames for worker in before.workers}
    after = run.shows(
        lambda status: all(worker.damaged_frames > counts[worker.name] + 50 for worker in status.workers),
        "damage at every worker",
    )
    assert after.epoch == before.epoch
    run.flows()
    run.finish()
