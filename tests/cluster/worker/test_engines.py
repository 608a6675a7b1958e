"""Built-in analyses share one process on each worker."""

import signal
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import numpy as np
import psutil
import pytest

import tailrace
from tailrace.worker.execution import landings
from tests.cluster.playing import published, run, values
from tests.system import eventually

STEPS = np.random.default_rng(0).normal(size=(12, 64, 50, 8)).astype(np.float32)


def executors(cluster, name):
    """Those of all workers."""
    children = (
        child for worker in cluster.workers for child in psutil.Process(worker.pids[0]).children(True)
    )
    return [child for child in children if child.name() == f"tr:{name}" and child.status() != "zombie"]


def analyses(x):
    return {
        "energy": (x * x).sum(axis=(1, 2, 3)),
        "growth": abs(tailrace.derivative(x)).max(axis=(1, 2, 3)),
        "modes": tailrace.incremental_pca(x, 2, feature_axes=(3,))["components"],
    }


def test_a_killed_engine_costs_no_step_and_changes_no_bit(cluster, client):
    def results(is_killed):
        with run(cluster, {"x": STEPS}, {"x": (4,)}) as ranks:
            jobs = [client.submit({name: x}) for name, x in analyses(client.array("x")).items()]
            ranks.put(6)
            for job in jobs:
                next(job.results(*job.analyses, start=5, timeout=60))
            assert [len(executors(cluster, name)) for name in ("engine", "energy")] == [2, 0]
            for job in client.status().jobs[-3:]:
                assert job.analyses[0].step_cpu_s > 0
                assert job.analyses[0].memory_bytes > 0
            if is_killed:
                for engine in executors(cluster, "engine"):
                    engine.kill()
            ranks.put(6)
            eventually(lambda: len(executors(cluster, "energy")) == 2 * is_killed)
        found = [values(steps[1:]) for job in jobs for steps in published(job).values()]
        eventually(lambda: not executors(cluster, "engine") and not executors(cluster, "energy"))
        return found

    np.testing.assert_equal(results(is_killed=True), results(is_killed=False))


def test_only_a_translator_loads_llvm_and_it_leaves_when_the_kernels_are_compiled(cluster, client):
    def holders():
        found = []
        for worker in cluster.workers:
            for process in (store := psutil.Process(worker.pids[0]), *store.children(True)):
                with suppress(psutil.Error):
                    found += [process.name() for area in process.memory_maps() if "llvmlite" in area.path]
        return found

    with run(cluster, {"x": STEPS}, {"x": (4,)}) as ranks:
        job = client.submit(analyses(client.array("x")))
        ranks.put(3)
        next(job.results("energy", start=2, timeout=60))
        assert set(holders()) <= {"tailrace-llvm"}
        eventually(lambda: not holders())
        assert executors(cluster, "engine")


@pytest.mark.parametrize(("fault", "reduce"), [(signal.SIGKILL, np.sum), (signal.SIGSTOP, np.std)])
def test_a_translator_that_is_killed_or_stopped_costs_no_step(cluster, client, fault, reduce):
    """Each case has kernels of its own, since a worker keeps their code."""

    def strike():
        for worker in cluster.workers:
            for child in psutil.Process(worker.pids[0]).children(True):
                with suppress(psutil.Error):
                    if child.name() == "tailrace-llvm":
                        child.send_signal(fault)
                        return True
        return bool(done.is_set())

    with run(cluster, {"x": STEPS}, {"x": (4,)}) as ranks, ThreadPoolExecutor(1) as thread:
        done, x = threading.Event(), client.array("x")
        job = client.submit({f"{n}": reduce(np.exp(x), axis=(1, n)) for n in (2, 3)})
        striking = thread.submit(eventually, strike)
        ranks.put(3)
        next(job.results("3", start=2, timeout=60))
        done.set()
        striking.result()
    for n, steps in published(job).items():
        right = reduce(np.exp(STEPS[:3]), axis=(1, int(n)))
        np.testing.assert_allclose(values(steps), right, 1e-4)


def test_a_piece_that_is_scanned_as_it_lands_gives_the_same_bits(cluster, client):
    """A first step has no kernels yet, and so no head start."""
    step = np.random.default_rng(0).standard_normal((landings.LEAST_BYTES // 256, 64), np.float32)
    with run(cluster, {"x": np.broadcast_to(step, (4, *step.shape))}, {"x": (1,)}) as ranks:
        x = client.array("x")
        job = client.submit({"level": x.std(axis=1), "rows": (x * x).sum(axis=2)})
        for done in range(4):
            ranks.put(1)
            next(job.results("rows", start=done, timeout=60))
    for first, *later in map(values, published(job).values()):
        np.testing.assert_equal(later, [first] * 3)
