"""The C, C++ and Fortran examples under mpiexec, amid faults: python -m tests.promises.compiled.

A running sum of the whole field must equal NumPy's over the accepted steps. So must that of ranks with
several blocks, which are killed and restarted in other shapes. A broken promise exits with 1.
"""

import itertools
import tempfile
import time
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import dask.array as da
import numpy as np

import tailrace
from tests.cluster.native import BARE, BY_HAND, EXAMPLES, HERE, build, config, drifted, run, running
from tests.promises.harness.faults import FAULTS
from tests.promises.harness.run import is_whole
from tests.promises.harness.site import Site
from tests.promises.neighbours import FAULTS_IN_TURN, strikes
from tests.system import PATIENCE_S, eventually

STEPS = 900
"""They last longer than the faults."""
LAYOUTS = [
    (2, [(4, 0, 1), (5, 2), (3,), ()]),
    (1, [(11, 0, 2, 3, 4, 6, 7, 8, 9, 10), (5, 1)]),
    (3, [(3, 1), (0, 2)]),
]
"""For each run, the rows of a block, and the blocks that each rank holds."""


def check(program: Path, directory: Path) -> str:
    with (
        Site(directory, ["a", "b", "c"]) as site,
        running("mpiexec", "-n", "3", program, site.address, str(STEPS), env=BARE) as ranks,
        tailrace.Client(site.address) as client,
    ):
        phi = client.array("phi", timeout=PATIENCE_S)
        summed = tailrace.scan(lambda state, step: (state + step,) * 2, da.zeros_like, phi)
        results = client.submit({"sum": summed[:, ::4, ::4]}).results("sum", timeout=PATIENCE_S)
        first = next(results)
        eventually(lambda: is_whole(client.status(), 3), "a whole cluster")
        for _ in strikes(site, client, FAULTS_IN_TURN):
            assert ranks.poll() is None, "the simulation ended before the faults"
        results = [first, *results]
        said = ranks.stdout.read()
        assert ranks.wait(PATIENCE_S) == 0
    assert [result.step for result in results] == list(range(STEPS))
    total, used = 0, 0
    for result, field in zip(results, drifted(STEPS), strict=True):
        if result.status != "skipped":
            total, used = total + field, used + 1
            np.testing.assert_allclose(result.value, total[::4, ::4], rtol=1e-9)
    assert said == f"{used} steps accepted, {STEPS - used} skipped\n"
    return said.strip()


def check_blocks(program: Path, directory: Path) -> str:
    """Each run is killed right after an accepted step, together with a worker, and the next goes on there."""

    def recipe(arrays):
        return {"sum": tailrace.scan(lambda state, step: (state + step,) * 2, da.zeros_like, arrays["phi"])}

    def play(hosts, until: Future) -> int:
        count = 0
        while not until.done():
            for host in hosts:
                print(file=host.stdin, flush=True)
            assert [host.stdout.readline() for host in hosts] == ["0\n"] * len(hosts), (
                "a step was not accepted"
            )
            time.sleep(0.1)
            count += 1
        return count

    steps = 0
    with (
        Site(directory, "abc") as site,
        tailrace.Client(site.address) as client,
        ThreadPoolExecutor(1) as pool,
    ):
        job = client.submit(recipe)
        for number, (rows, held) in enumerate(LAYOUTS):
            with ExitStack() as stack:
                lines = [(rank, len(held), steps, rows, *own) for rank, own in enumerate(held)]
                hosts = [
                    stack.enter_context(running(program, site.address, *map(str, line), env=BY_HAND))
                    for line in lines
                ]
                eventually(lambda: is_whole(client.status(), 3), "a whole cluster")
                steps += play(hosts, striking := pool.submit(list, strikes(site, client, FAULTS_IN_TURN[2:])))
                striking.result()
                with FAULTS["kill"](site, number):
                    for host in hosts:
                        host.kill()
        results = list(itertools.islice(job.results("sum", timeout=PATIENCE_S), steps))
    fields = np.fromfunction(lambda step, row, column: step**2 * 1000 + row * 10 + column, (steps, 12, 5))
    assert [(result.step, result.since) for result in results] == [(step, 0) for step in range(steps)]
    np.testing.assert_array_equal([result.value for result in results], fields.cumsum(axis=0))
    return f"{steps} steps accepted in {len(LAYOUTS)} runs"


if __name__ == "__main__":
    for source in ("patches.c", "patches.f90"):
        with tempfile.TemporaryDirectory() as scratch:
            print(f"{source}: {check_blocks(build(HERE / source, Path(scratch)), Path(scratch))}", flush=True)
    with tempfile.TemporaryDirectory() as built:
        run("cmake", "-S", EXAMPLES, "-B", built, f"-DTailrace_DIR={config('--cmake-dir')[0]}", env=BARE)
        run("cmake", "--build", built, env=BARE)
        for language in ("c", "cpp", "fortran"):
            with tempfile.TemporaryDirectory() as scratch:
                print(f"{language}: {check(Path(built) / f'drift_{language}', Path(scratch))}", flush=True)
