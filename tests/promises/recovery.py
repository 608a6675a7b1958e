"""Measures how long results stop for each fault, on default settings: python -m tests.promises.recovery.

Each fault strikes each worker of a fresh cluster in turn, under the tests' load, and the run is then judged.
The figure is the longest wait of any analysis between two computed results. It needs root for the cuts.
"""

import argparse
import statistics
import tempfile
import time
from pathlib import Path

from tests.checker import report
from tests.promises.harness.faults import WORKER_FAULTS
from tests.promises.harness.network import Network
from tests.promises.harness.run import Run
from tests.promises.harness.site import Site

MACHINES = ["a", "b", "c", "d"]
FAULT_S = 4


def measure(fault: str, machines: list[str], directory: Path) -> str:
    spans = []
    with (
        Network() as network,
        Site(directory, machines, network) as site,
        Run(site.address, directory / "run", site.on) as run,
    ):
        run.start(len(machines))
        for victim in range(len(machines)):
            began_at = time.time()
            with WORKER_FAULTS[fault](site, victim):
                time.sleep(FAULT_S)
                run.flows()
                spans.append((began_at, time.time()))
            run.repaired(len(machines))
        record = run.finish()
    gaps = [gap for reading in report.live(record).values() for gap in report.gaps(reading)]
    waits = [
        max(gap.length_s for gap in gaps if gap.began_at < end and gap.began_at + gap.length_s > began)
        for began, end in spans
    ]
    stall_s = max(put.stall_s for log in record.ranks for put in log.puts)
    return f"| {fault} | {statistics.median(waits):.2f} | {max(waits):.2f} | {stall_s:.3f} |"


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--faults", nargs="+", choices=WORKER_FAULTS, default=WORKER_FAULTS)
    parser.add_argument(
        "--machines", nargs="+", default=MACHINES, help="each worker's; a cut strikes a whole one"
    )
    options = parser.parse_args()
    print("| Fault | Median wait (s) | Worst wait (s) | Worst put (s) |\n|---|---|---|---|")
    for name in options.faults:
        with tempfile.TemporaryDirectory() as scratch:
            print(measure(name, options.machines, Path(scratch)), flush=True)
