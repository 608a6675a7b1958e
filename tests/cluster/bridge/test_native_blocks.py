"""C and Fortran ranks that hold several blocks of one array."""

from contextlib import ExitStack, contextmanager

import numpy as np
import pytest
from numpy.testing import assert_allclose, assert_array_equal

import tailrace
from tests.cluster.native import BY_HAND, HERE, PATIENCE_S, build, running
from tests.cluster.playing import published, values

PHI = np.fromfunction(lambda step, row, column: step**2 * 1000 + row * 10 + column, (14, 12, 5))
LONG_LIST = [4, 0, 1] * 1000


def recipe(arrays):
    phi = arrays["phi"]
    return {
        "whole": phi,
        "part": phi[:, 1::3, ::-2],
        "listed": phi[:, :, LONG_LIST],
        "mean": tailrace.time_average(phi),
        "event": tailrace.capture(phi, when=phi[:, 0, 0] > 20_000, before=3, after=1),
    }


@contextmanager
def ranks(program, address, first_step, rows, held):
    """Yields a function that has all ranks put some steps, each of which must be accepted."""

    def put(steps):
        for _ in range(steps):
            for host in hosts:
                print(file=host.stdin, flush=True)
            assert [host.stdout.readline() for host in hosts] == ["0\n"] * len(hosts)

    with ExitStack() as stack:
        hosts = [
            stack.enter_context(
                running(program, address, *map(str, (rank, len(held), first_step, rows, *own)), env=BY_HAND)
            )
            for rank, own in enumerate(held)
        ]
        yield put
        for host in hosts:
            host.stdin.close()
        assert [host.wait(PATIENCE_S) for host in hosts] == [0] * len(hosts)


@pytest.mark.parametrize("source", ["patches.c", "patches.f90"])
def test_blocks_are_captured_through_a_fault_and_resume_under_another_decomposition(source, tmp_path):
    program = build(HERE / source, tmp_path, "-Wall", "-Wextra", "-Werror")
    with tailrace.LocalCluster(workers=3) as cluster, tailrace.Client(cluster.address) as client:
        job = client.submit(recipe)
        with ranks(program, cluster.address, 0, 2, [(4, 0, 1), (5, 2), (3,), ()]) as put:
            put(4)
            busiest = max(client.status().workers, key=lambda worker: worker.ranks)
            next(worker for worker in cluster.workers if worker.address == busiest.address).kill()
            put(5)
        before = published(job.latest())  # The steps were accepted, but may not have been analysed.
        (capture,) = job.captures()["event"]
        assert_array_equal(capture.read(), PHI[2:7])

        with ranks(program, cluster.address, 8, 1, [(11, 0, 2, 3, 4, 6, 7, 8, 9, 10), (5, 1)]) as put:
            put(6)
        after = published(job.latest())
    unbroken = tailrace.evaluate(recipe, {"phi": PHI})
    for found, steps in (before, np.s_[:9]), (after, np.s_[8:]):
        assert_array_equal(values(found["whole"]), PHI[steps])
        assert_array_equal(values(found["part"]), PHI[steps, 1::3, ::-2])
        assert_array_equal(values(found["listed"]), PHI[steps][..., LONG_LIST])
        assert_allclose(values(found["mean"]), values(unbroken["mean"][steps]), rtol=1e-12)


@pytest.mark.parametrize("source", ["moving.c", "moving.f90"])
def test_a_hundred_nodal_blocks_on_a_rank_are_redistributed(source, cluster, client, tmp_path):
    program = build(HERE / source, tmp_path, "-Wall", "-Wextra", "-Werror")
    job = client.submit(lambda arrays: {"mean": tailrace.time_average(arrays["ex"])})
    with ExitStack() as stack:
        hosts = [
            stack.enter_context(running(program, cluster.address, rank, "2", env=BY_HAND)) for rank in "01"
        ]
        assert [host.wait(PATIENCE_S) for host in hosts] == [0, 0]
    means = job.results("mean", timeout=60).to_xarray().value
    job.cancel()
    owners = np.minimum(np.arange(401) // 2 * 2, 398)
    assert_allclose(means, 500 * np.arange(6)[:, None] + owners)
