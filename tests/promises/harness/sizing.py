"""Finds the least memory limit at which a real cluster takes some jobs on."""

import re
import tempfile
from collections.abc import Callable, Sequence
from pathlib import Path

import tailrace
from tests.checker.field import Field
from tests.promises.harness.company import Company
from tests.promises.harness.run import is_whole
from tests.promises.harness.site import Site
from tests.system import eventually

TOO_LITTLE_BYTES = 250_000_000


def least_limit(
    machines: Sequence[str], field: Field, submit: Callable[[Company], object], most_bytes: int
) -> int:
    """Starts a cluster with the limit that the last one's refusal has named, until none refuses.

    It fails beyond `most_bytes`, so that a plan which grows is noticed.
    """
    limit_bytes = TOO_LITTLE_BYTES
    while True:
        with (
            tempfile.TemporaryDirectory() as folder,
            Site(Path(folder), machines, memory_limit_bytes=limit_bytes) as site,
            Company(site.address, Path(folder) / "run", field) as run,
        ):
            eventually(lambda: is_whole(run.client.status(), len(machines)), "a whole cluster")
            try:
                submit(run)
            except tailrace.JobRefused as refusal:
                limit_bytes = round(
                    1e6 * float(re.search(r"limit of (\S+) MB", str(refusal))[1].replace(",", ""))
                )
            else:
                assert limit_bytes > TOO_LITTLE_BYTES, "no refusal has named a limit"
                print(f"the least limit is {limit_bytes:,} bytes")
                assert limit_bytes <= most_bytes, "the plan has grown"
                return limit_bytes
