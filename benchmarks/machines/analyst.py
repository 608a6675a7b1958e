"""The checker's analyst, who also times the start of the run and reads the scheduler's counters."""

import argparse
import threading
import time
from pathlib import Path

from msgspec.structs import asdict

import tailrace
from benchmarks.machines import notes
from tests.checker.analyst import analyses_of, follow_all, whole_pod

PATIENCE_S = 180.0


def count_traffic(client: tailrace.Client, out: Path, period_s: float) -> None:
    """Each reading adds two messages and about 140 bytes to what it counts. The status adds none."""
    while True:
        notes.write(out / "scheduler.notes", **asdict(client.scheduler_statistics()))
        status = client.status()
        ranks = {worker.name: worker.ranks for worker in status.workers}
        notes.write(out / "status.notes", state=status.state, bottleneck=status.bottleneck, ranks=ranks)
        time.sleep(period_s)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("address")
    parser.add_argument("--out", type=Path, required=True)
    parser.add_argument("--only", nargs="+", default=[], help="which of the checker's analyses to submit")
    parser.add_argument("--pod", action="store_true", help="add the POD of the whole field")
    parser.add_argument("--count-period", type=float, default=10, help="seconds between readings")
    options = parser.parse_args()
    out = options.out
    with tailrace.Client(options.address, timeout=PATIENCE_S) as client:
        phi = client.array("phi", timeout=PATIENCE_S)
        joined_at = time.time()
        analyses = analyses_of(phi)
        analyses = {name: analyses[name] for name in options.only or analyses}
        if options.pod:
            analyses["whole"] = whole_pod(phi)
        submitting_at = time.time()
        job = client.submit(analyses, name="checker")
        notes.write(out / "submitted.notes", joined_at=joined_at, submitting_at=submitting_at)
        threading.Thread(target=count_traffic, args=(client, out, options.count_period), daemon=True).start()
        follow_all(job, "live", out, PATIENCE_S)
    with tailrace.Client(options.address, timeout=PATIENCE_S) as client:
        follow_all(client.job("checker"), "replay", out, PATIENCE_S)


if __name__ == "__main__":
    main()
