"""However an analyst uses a helper module, the executors give the answers of the analyst's own process."""

import json
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

import tailrace
from tests.cluster.playing import run


@pytest.mark.parametrize(
    ("way", "layout", "place"),
    [
        ("evaluate", "folder", "inside"),
        ("dict", "folder", "inside"),
        ("function", "package", "top"),
        ("file", "beside", "inside"),
        ("file", "folder", "top"),
        ("file", "folder", "inside"),
    ],
)
def test_the_answers_are_those_of_the_analysts_process(tmp_path, way, layout, place):
    def answers(way, address=""):
        command = [
            sys.executable,
            Path(__file__).with_name("analyst.py"),
            tmp_path,
            address,
            way,
            layout,
            place,
        ]
        return json.loads(subprocess.check_output(command))

    expected = answers("eager")
    with tailrace.LocalCluster(1, "8GB") as cluster:
        assert answers(way, cluster.address) == expected


LENGTH = 8 << 20


@pytest.mark.parametrize("is_recipe", [False, pytest.param(True, marks=pytest.mark.slow)])
def test_calls_share_a_table_that_would_not_fit_once_for_each_and_it_outlives_its_workers(is_recipe):
    table = np.arange(float(LENGTH))

    def look_up(step, place):
        found, table[place - 1] = table[place], np.nan  # No other call may see that.
        return found * step[0]

    def analyses(arrays):
        def total():
            return sum(arrays["u"].apply(look_up, -place, shape=(), dtype=float) for place in range(1, 21))

        return {"plain": arrays["u"][:, 0], "one": total(), "other": total()}

    with (
        tailrace.LocalCluster(2, "2GB") as cluster,
        tailrace.Client(cluster.address) as client,
        run(cluster, {"u": np.ones((2, 2))}, {"u": (2,)}) as ranks,
    ):
        job = client.submit(analyses if is_recipe else analyses(client.arrays()))
        readers = [job.results(name, timeout=120) for name in ("one", "other")]
        for worker in list(cluster.workers):
            cluster.add_worker()
            worker.kill()
            ranks.put()
            assert [next(reader).value for reader in readers] == [20 * LENGTH - 210] * 2
