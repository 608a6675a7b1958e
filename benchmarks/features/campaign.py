"""What a campaign costs with a large POD: `python -m benchmarks.features.campaign`.

One cluster runs some steps with a checkpoint at every fourth, restarts under another decomposition, and saves
its state. A cluster of another size then resumes from the files. The field is that of `benchmarks.pod`, and
the last result is checked against the batch PCA of all steps. A step is put once the one before is published.
"""

import statistics
import tempfile
import time
from collections import defaultdict
from pathlib import Path

import psutil

import tailrace
from benchmarks import rig
from benchmarks.pod import COMPONENTS, LIMITS, PATIENCE_S, Field, square_split

CHECKPOINT_EVERY = 4


def simulate(address, field, ranks, steps, results):
    """Returns the last result, and lists of seconds by what they are of."""
    places, seconds, began = field.places(square_split(ranks)), defaultdict(list), time.monotonic()
    bridges = []
    for rank, place in enumerate(places):
        start, shape = [cut.start for cut in place], [cut.stop - cut.start for cut in place]
        arrays = {"n": tailrace.Block((field.side,) * 2, start, shape, "float32")}
        bridges.append(tailrace.Bridge(address, rank=rank, size=ranks, arrays=arrays, first_step=steps[0]))
    for step in steps:
        assert all(bridge.wait_for_analysis(PATIENCE_S) for bridge in bridges)
        seconds["ready"].append(time.monotonic() - began)
        checkpoint, pieces = (
            (step + 1) % CHECKPOINT_EVERY == 0,
            [field.piece(step, place) for place in places],
        )
        put_at = time.monotonic()
        for bridge, piece in zip(bridges, pieces, strict=True):
            before = time.perf_counter()
            bridge.put({"n": piece}, wait=False, checkpoint=checkpoint)
            seconds["marked" if checkpoint else "plain"].append(time.perf_counter() - before)
        result = next(results)
        assert (result.step, result.status) == (step, "ok"), result
        seconds["step"].append(time.monotonic() - put_at)
    for bridge in bridges:
        bridge.close()
    return result, seconds


def main():
    parser = rig.parser(__doc__)
    parser.add_argument("--side", type=int, default=2048, help="of the square field")
    parser.add_argument("--steps", type=int, default=20, help="of the first run, a multiple of 4")
    parser.add_argument("--directory", help="for the saved state; default: a temporary one")
    options = parser.parse_args()
    field = Field(options.side, options.seed)
    thin = field.thin
    steps = range(options.steps + 2 * CHECKPOINT_EVERY)

    def analyses(arrays):
        return {"pod": tailrace.incremental_pca(arrays["n"], COMPONENTS, thin=thin, method="full")}

    with tempfile.TemporaryDirectory(dir=options.directory) as folder:
        with tailrace.LocalCluster(workers=8) as cluster, tailrace.Client(cluster.address) as client:
            job = client.submit(analyses, "campaign")
            results = job.results("pod")
            _, fresh = simulate(cluster.address, field, 32, steps[: options.steps], results)
            _, from_memory = simulate(
                cluster.address, field, 24, steps[options.steps : -CHECKPOINT_EVERY], results
            )
            began = time.monotonic()
            job.save(folder)
            save_s = time.monotonic() - began
            scheduler_bytes = psutil.Process(cluster.scheduler.pids[0]).memory_info().rss
        sizes = [[file.stat().st_size for file in path.iterdir()] for path in Path(folder).glob("step-*")]
        with tailrace.LocalCluster(workers=6) as cluster, tailrace.Client(cluster.address) as client:
            results = client.submit(analyses, "campaign", resume=folder).results("pod")
            last, from_files = simulate(cluster.address, field, 18, steps[-CHECKPOINT_EVERY:], results)
    errors = field.errors(last.value, [step for step in steps if not field.broken(step)], thin)
    runs = {"afresh": fresh, "from memory": from_memory, "from files": from_files}
    figures = {
        "field MB": round(4 * options.side**2 / 1e6),
        "saved": {"states": len(sizes), "MB": round(sum(map(sum, sizes)) / 1e6), "s": round(save_s, 2)},
        "largest file MB": round(max(map(max, sizes)) / 1e6),
        "scheduler MB": round(scheduler_bytes / 1e6),
        "s until the first step is admitted": {name: round(run["ready"][0], 2) for name, run in runs.items()},
        "s a step, median": {name: round(statistics.median(run["step"]), 2) for name, run in runs.items()},
        "ms a put, median": {
            kind: round(1e3 * statistics.median(fresh[kind]), 2) for kind in ("plain", "marked")
        },
        "answers": {"wrong": sum(errors[name] > limit for name, limit in LIMITS.items())},
    }
    rig.report(figures, options.json)


if __name__ == "__main__":
    main()
