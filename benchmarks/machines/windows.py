"""What a flood could carry with a window of so many steps, on the links that a replay has measured.

The replay must stream, with `--period 0` and small pieces, so that it shows each link's rate at each moment.
A step then begins at the first put after the window has room for it, and ends when the last link has it.
So every window meets the same slow machines, which two real runs never do.
"""

import argparse
from collections import defaultdict
from itertools import count
from math import ceil
from pathlib import Path

import numpy as np

from benchmarks.machines import notes


class Link:
    def __init__(self, pieces: list[dict]) -> None:
        pieces = sorted(pieces, key=lambda piece: piece["at"])
        self.times_s = np.array([0, *(piece["at"] - piece["due_at"] for piece in pieces)])
        self.totals_bytes = np.cumsum([0, *(piece["size_bytes"] for piece in pieces)])

    def bytes_by(self, time_s: float) -> float:
        return np.interp(time_s, self.times_s, self.totals_bytes)

    def finished_s(self, size_bytes: float, began_s: float) -> float:
        return np.interp(self.bytes_by(began_s) + size_bytes, self.totals_bytes, self.times_s, right=np.inf)


def step_ends_s(
    links: list[Link], size_bytes: float, window: int, period_s: float, until_s: float
) -> list[float]:
    ends_s, free_s, put = list[float](), [0.0] * len(links), -1
    for step in count():
        put = max(put + 1, ceil(ends_s[step - window] / period_s) if step >= window else 0)
        free_s = [
            link.finished_s(size_bytes, max(own_s, put * period_s))
            for link, own_s in zip(links, free_s, strict=True)
        ]
        if max(free_s) > until_s:
            break
        ends_s.append(max(free_s))
    return ends_s


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directories", type=Path, nargs="+")
    parser.add_argument("--link-bytes", type=float, required=True, help="what a step sends over each link")
    parser.add_argument("--period", type=float, required=True, help="seconds between two puts")
    parser.add_argument("--windows", type=int, nargs="+", default=[1, 2, 3, 4, 7, 11, 1000])
    options = parser.parse_args()
    by_sink = defaultdict(list)
    for pieces in notes.read(options.directories, "replay-*.notes"):
        for piece in pieces:
            by_sink[piece["sink"]].append(piece)
    links = [Link(pieces) for pieces in by_sink.values()]
    until_s = np.median([link.times_s[-1] for link in links])
    rates = [link.bytes_by(until_s) / until_s / 1e6 for link in links]
    print(f"over {until_s:.0f} s, all links carried {sum(rates):.0f} MB/s")
    print(
        "a link, MB/s: least {:.0f}, tenth {:.0f}, median {:.0f}".format(*np.percentile(rates, [0, 10, 50]))
    )
    for window in options.windows:
        if ends_s := step_ends_s(links, options.link_bytes, window, options.period, until_s):
            rate = len(ends_s) * len(links) * options.link_bytes / ends_s[-1] / 1e6
            print(f"a window of {window}: {len(ends_s)} steps, at {rate:.0f} MB/s")


if __name__ == "__main__":
    main()
