"""Samples what one machine does, several times a second, until some processes have all ended.

`phases` makes a table of the samples. Each counter is a running total.
"""

import argparse
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

import psutil

from benchmarks.machines import notes

SAMPLES_A_LISTING = 20
"""Listing the processes and their connections costs more than a sample, so it is done less often."""


def generations(pids: list[int]) -> dict[psutil.Process, str]:
    """Each process with its part. Whatever a worker starts runs analyses, and the others move bytes."""
    parts = {}
    for pid in pids:
        with suppress(psutil.NoSuchProcess):
            top = psutil.Process(pid)
            parts |= dict.fromkeys(top.children(recursive=True), "executors_s")
            parts |= dict.fromkeys([top, *top.children()], "own_s")
    return parts


def peers(port: int, count: int) -> Counter[str]:
    """This machine's connections to workers, by the workers' address."""
    ends = (connection.raddr for connection in psutil.net_connections("tcp4") if connection.raddr)
    return Counter(end.ip for end in ends if port <= end.port < port + count)


def resent_segments() -> int:
    names, values = (
        line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if "Tcp:" in line
    )
    return int(values[names.index("RetransSegs")])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("role", choices=["ranks", "workers"])
    parser.add_argument("pids", type=int, nargs="+")
    parser.add_argument("--out", type=Path, required=True)
    parser.add_argument("--host", required=True, help="this machine's address, which picks the interface")
    parser.add_argument("--ports", type=int, nargs=2, required=True, help="the workers' first, and how many")
    parser.add_argument("--period", type=float, default=0.1, help="seconds between samples")
    options = parser.parse_args()
    (interface,) = (
        name for name, own in psutil.net_if_addrs().items() if options.host in (one.address for one in own)
    )
    used_s: dict[tuple[psutil.Process, str], float] = {}
    while parts := generations(options.pids):
        links = peers(*options.ports)
        notes.write(options.out / f"peers-{options.role}.notes", host=options.host, links=links)
        for _ in range(SAMPLES_A_LISTING):
            for process, part in parts.items():
                with suppress(psutil.NoSuchProcess):
                    used_s[process, part] = sum(process.cpu_times()[:2])
            totals = Counter({"own_s": 0, "executors_s": 0})
            for (_, part), cpu_s in used_s.items():
                totals[part] += cpu_s
            cores, link = psutil.cpu_times(), psutil.net_io_counters(pernic=True)[interface]
            notes.write(
                options.out / f"timeline-{options.role}.notes",
                **{part: round(cpu_s, 2) for part, cpu_s in totals.items()},
                busy_s=round(sum(cores) - cores.idle - cores.iowait - cores.steal, 2),
                idle_s=cores.idle,
                disk_s=cores.iowait,
                stolen_s=cores.steal,
                link_kb=(link.bytes_sent if options.role == "ranks" else link.bytes_recv) // 1000,
                resent=resent_segments(),
            )
            time.sleep(options.period)


if __name__ == "__main__":
    main()
