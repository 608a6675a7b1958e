"""Runs the job that Tailrace is made for, and counts its bytes: python -m tests.promises.main_job.

Each rank puts 48 MB every 5 s, and the workers are on machines of their own. The bytes are those that the
machines' interfaces sent. It needs root. A broken promise or a skipped step exits with 1.
"""

import argparse
import subprocess
import tempfile
import time
from pathlib import Path

from tests.checker import report
from tests.checker.field import Field
from tests.promises.harness.network import Network
from tests.promises.harness.run import Run
from tests.promises.harness.site import Site
from tests.system import eventually

MACHINES = ["a", "b", "c"]
FIELD = Field(size=6, chunk_bytes=48_000_000, heavy=1)
PERIOD_S = 5
SETTLING_STEPS, COUNTED_STEPS = 3, 8


def sent_bytes(network: Network, hosts: list[str]) -> int:
    counter = ["cat", "/sys/class/net/eth0/statistics/tx_bytes"]
    return sum(int(subprocess.check_output([*network.on(host), *counter])) for host in hosts)


def measure(directory: Path, for_the_ranks: list[str]) -> None:
    with (
        Network() as network,
        Site(directory, MACHINES, network) as site,
        Run(site.address, directory / "run", site.on) as run,
    ):

        def counters_before(step: int) -> tuple[int, int]:
            eventually(lambda: run.steps_put() >= step, f"step {step - 1}")
            time.sleep(0.8 * PERIOD_S)
            return sent_bytes(network, ["ranks"]), sent_bytes(network, MACHINES)

        run.start_analyst("--only", "rate", "alert", "modes")
        run.serving(len(MACHINES))
        steps = SETTLING_STEPS + COUNTED_STEPS + 1
        run.start_ranks(
            "--steps", steps, *for_the_ranks, field=FIELD, period_s=PERIOD_S, processes=FIELD.size
        )
        before, after = counters_before(SETTLING_STEPS), counters_before(steps - 1)
        assert not any(process.wait() for process in run.simulation), "a rank raised"
        record = run.finish(queueing=False)
    print(*report.figures(record), sep="\n")
    put_bytes = COUNTED_STEPS * FIELD.size * FIELD.chunk_bytes
    for role, then, now in zip(("ranks", "workers"), before, after, strict=True):
        print(f"for each byte put, the {role} sent {(now - then) / put_bytes:.3f}")
    assert {put.final for log in record.ranks for put in log.puts} == {"accepted"}


if __name__ == "__main__":
    parser = argparse.ArgumentParser(
        description=__doc__, epilog="Other options, such as --hold-gil, go to the checker's ranks."
    )
    with tempfile.TemporaryDirectory() as scratch:
        measure(Path(scratch), parser.parse_known_args()[1])
