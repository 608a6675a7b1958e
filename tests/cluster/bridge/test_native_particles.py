"""C and Fortran ranks that put particles."""

from contextlib import ExitStack

import numpy as np
import pytest

from tests.cluster.native import BARE, HERE, PATIENCE_S, build, running
from tests.cluster.playing import published, values

COUNTS = [(5, 3), (0, 4000), (0, 1), (60_000, 2), (7, 100_000), (2000, 9), (0, 30)]
"""By step and rank."""


def recipe(arrays):
    e = arrays["e"]
    return {"count": e.count(), "fast": e[e["u"] > 4]["x"].sum(), "last": e["id"].max()}


@pytest.mark.parametrize("source", ["beam.c", "beam.f90"])
def test_columns_of_any_length_and_stride_arrive(source, cluster, client, tmp_path):
    program = build(HERE / source, tmp_path, "-Wall", "-Wextra", "-Werror")
    job = client.submit(recipe, name=source)
    with ExitStack() as stack:
        stack.callback(job.cancel)
        hosts = [stack.enter_context(running(program, cluster.address, rank, "2", env=BARE)) for rank in "01"]
        for counts in COUNTS:
            for host, count in zip(hosts, counts, strict=True):
                print(count, file=host.stdin, flush=True)
            assert [host.stdout.readline() for host in hosts] == ["0\n"] * 2
        for host in hosts:
            host.stdin.close()
        assert [host.wait(PATIENCE_S) for host in hosts] == [0, 0]
        found = {name: values(results) for name, results in published(job.latest()).items()}

    numbers = [np.concatenate([*map(np.arange, counts)]) for counts in COUNTS]
    assert found["count"] == [sum(counts) for counts in COUNTS]
    assert found["fast"] == [(rows[rows % 7 > 4] + step).sum() for step, rows in enumerate(numbers)]
    assert found["last"] == [2**60 + 100_000 + count - 1 for _, count in COUNTS]
