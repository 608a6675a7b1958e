"""The checker's analyst, who also times the start of the run and reads the scheduler's counters."""

import argparse
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from msgspec.structs import asdict

import tailrace
from benchmarks import rig
from benchmarks.machines import notes
from tests.checker.analyst import analyses_of, follow_all, whole_pod

PATIENCE_S = 180.0


def count_traffic(client: tailrace.Client, out: Path, period_s: float, over: threading.Event) -> None:
    """Each reading adds two messages and about 140 bytes to what it counts. The status adds none."""
    while not over.is_set():
        notes.write(out / "scheduler.notes", **asdict(client.scheduler_statistics()))
        status = client.status()
        ranks = {worker.name: worker.ranks for worker in status.workers}
        notes.write(out / "status.notes", state=status.state, bottleneck=status.bottleneck, ranks=ranks)
        over.wait(period_s)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("address")
    parser.add_argument("--out", type=Path, required=True)
    parser.add_argument("--only", nargs="+", default=[], help="which of the checker's analyses to submit")
    parser.add_argument("--pod", action="store_true", help="add the POD of the whole field")
    parser.add_argument("--packed", action="store_true", help="all but the alert read the packed field")
    parser.add_argument("--count-period", type=float, default=10, help="seconds between readings")
    parser.add_argument("--alert-priority", type=int, default=0, help="if not 0, it gets a job of its own")
    parser.add_argument("--on-workers", action="store_true", help=rig.ON_WORKERS_HELP)
    options = parser.parse_args()
    out = options.out
    with tailrace.Client(options.address, timeout=PATIENCE_S) as client:
        phi = client.array("phi", timeout=PATIENCE_S)
        joined_at = time.time()
        bulk = phi.packed() if options.packed else phi
        analyses = analyses_of(bulk) | {"alert": analyses_of(phi)["alert"]}
        analyses = {name: analyses[name] for name in options.only or analyses}
        if options.pod:
            analyses["whole"] = whole_pod(bulk)
        jobs = {"checker": (analyses, 0)}
        if options.alert_priority:
            jobs = {"alert": ({"alert": analyses.pop("alert")}, options.alert_priority), **jobs}
        submitting_at = time.time()
        with rig.reducing_on_workers(options.on_workers):
            for name, (own, priority) in jobs.items():
                client.submit(own, name=name, priority=priority)
        notes.write(out / "submitted.notes", joined_at=joined_at, submitting_at=submitting_at)
        over = threading.Event()
        counter = threading.Thread(
            target=count_traffic, args=(client, out, options.count_period, over), daemon=True
        )
        counter.start()

        def follow(reader: tailrace.Client, kind: str) -> None:
            with ThreadPoolExecutor(len(jobs)) as pool:
                list(pool.map(lambda n: follow_all(reader.job(n), kind, out, PATIENCE_S, jobs[n][1]), jobs))

        follow(client, "live")
        over.set()
        counter.join()
    with tailrace.Client(options.address, timeout=PATIENCE_S) as client:
        follow(client, "replay")


if __name__ == "__main__":
    main()
