"""An analysis hangs on workers with little memory, amid faults: python -m tests.promises.hanging DIRECTORY.

Each story has a fresh cluster, and two analyses of one priority. One of them hangs until the next run is
over, while a fault strikes in each run. The other must go on.
The cuts need root. A broken promise exits with 1.
"""

import argparse
import random
import sys
import time
import traceback
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from tests.checker.field import Field
from tests.promises.endings import KINDS, strike
from tests.promises.harness.company import Company, gated
from tests.promises.harness.network import Network
from tests.promises.harness.run import is_whole
from tests.promises.harness.site import Site
from tests.promises.harness.sizing import least_limit
from tests.promises.neighbours import PROMPT_S
from tests.promises.soak import FAULT_S
from tests.system import eventually

MACHINES = "abc"
FIELD = Field(size=6, chunk_bytes=8_000_000, heavy=1)
PERIOD_S = 0.5
SPARE_BYTES = (0, 170_000_000, 245_000_000)
"""Above the least limit at which both jobs are accepted, these let none, one and two steps float."""


def goes_on(run: Company, label: str) -> None:
    """Each step waits to be admitted, so this fails only if the hung analysis has left no room."""
    for _ in range(5):
        run.step(label)


def play_through_a_fault(site: Site, run: Company, chance: random.Random) -> None:
    kind, victim = chance.choice(KINDS), chance.randrange(len(MACHINES))
    print(f"{time.time():.3f} {kind}, worker {victim}")
    with ThreadPoolExecutor(1) as pool:
        striking = pool.submit(strike, site, kind, victim, chance.random(), chance.uniform(*FAULT_S))
        while not striking.done():
            run.play(1, PERIOD_S)
        striking.result()
    eventually(lambda: is_whole(run.client.status(), len(MACHINES)), "a whole cluster")


def is_suspended(run: Company) -> bool:
    return any(analysis.suspended for job in run.client.status().jobs for analysis in job.analyses)


def submit_both(gate: Path, carries: bool, does_hung_lag: bool, run: Company) -> None:
    if carries:
        run.submit_rate("hung", gated(run.phi, gate))
        run.submit_total("other")
    elif does_hung_lag:
        run.submit_rate("hung", gate=gate)
        run.submit_total("other")
    else:
        run.submit_total("hung", gated(run.phi, gate))
        run.submit_rate("other")


def tell(directory: Path, network: Network, chance: random.Random, carries: bool) -> None:
    spare_bytes, gate = chance.choice(SPARE_BYTES), directory / "gate"
    does_hung_lag = chance.random() < 0.5 or carries
    submit = partial(submit_both, gate, carries, does_hung_lag)
    limit_bytes = least_limit(MACHINES, FIELD, submit, 810_000_000 if carries else 600_000_000) + spare_bytes
    print(f"{time.time():.3f} {directory.name}: {limit_bytes=}, {does_hung_lag=}")
    with (
        Site(directory, MACHINES, network, memory_limit_bytes=limit_bytes) as site,
        Company(site.address, directory / "first", FIELD) as first,
    ):
        eventually(lambda: is_whole(first.client.status(), len(MACHINES)), "a whole cluster")
        submit(first)
        for _ in range(3):
            first.step("hung", "other")
        gate.touch()
        eventually(lambda: first.play(1, PERIOD_S) or is_suspended(first), "the suspension")
        goes_on(first, "other")
        play_through_a_fault(site, first, chance)
        goes_on(first, "other")
        began = time.monotonic()
        first.ranks.close(None)
        close_s = time.monotonic() - began
        with Company(site.address, directory / "next", FIELD) as following:
            following.submit_total("total")
            goes_on(following, "total")
            play_through_a_fault(site, following, chance)
            goes_on(following, "total")
            following.finish()
        gate.unlink()
        first.judge(suspended=frozenset({"hung"}))
        for label in "other", "hung":
            assert "lost" not in first.statuses(label), first.statuses(label)
        print(f"close took {close_s:.1f} s;", {label: Counter(first.statuses(label)) for label in first.jobs})
        assert close_s < PROMPT_S, "the suspended analysis delayed close"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="a new one, for the records")
    parser.add_argument("--seconds", type=float, default=300, help="no new story starts after this")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--carry", action="store_true", help="hang before a lag, which is then kept as state")
    options = parser.parse_args()
    sys.stdout.reconfigure(line_buffering=True)
    until, seed, broken = time.time() + options.seconds, options.seed, 0
    with Network() as network:
        network.move_to("ranks")
        network.on("analyst")  # Some cuts name this host, though the client shares the ranks' process.
        while time.time() < until:
            directory = options.directory.absolute() / f"seed{seed}"
            directory.mkdir(parents=True)
            try:
                tell(directory, network, random.Random(seed), options.carry)
            except AssertionError:
                traceback.print_exc()
                broken += 1
            seed += 1
    print(f"{broken} stories broke a promise")
    sys.exit(bool(broken))


if __name__ == "__main__":
    main()
