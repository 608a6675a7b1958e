"""The admitted steps are analysed while the scheduler is away, within the room for results."""

import numpy as np
import pytest

import tailrace
from tests.cluster.commands import without_scheduler
from tests.cluster.playing import run
from tests.system import PATIENCE_S, eventually

LENGTH = 1_000_000


def test_old_results_give_way_while_the_scheduler_is_away_and_the_job_goes_on_when_it_is_back(tmp_path):
    gate = tmp_path / "gate"

    def large(x):
        eventually(gate.exists)
        return np.full(LENGTH, x[0])

    with (
        tailrace.LocalCluster(workers=2, memory_limit="400MB") as cluster,
        tailrace.Client(cluster.address) as client,
        run(cluster, {"x": np.arange(9.0)[:, None]}, {"x": (1,)}) as ranks,
    ):
        job = client.submit({"large": client.array("x").apply(large, shape=(LENGTH,), dtype=float)})
        first, last = (job.results("large", start=start, timeout=PATIENCE_S) for start in (0, 7))
        ranks.put(8)
        with without_scheduler(cluster):
            gate.touch()
            assert next(last).value[0] == 7
            with pytest.raises(tailrace.ResultsMissed):
                next(first)
        cluster.restart_scheduler()
        ranks.put()
        assert next(last).value[0] == 8
