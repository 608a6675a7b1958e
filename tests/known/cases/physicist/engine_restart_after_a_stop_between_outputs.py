"""A run that stops at iteration 95, as at a time limit, writes a last output and a checkpoint there. WarpX
does so by default.

The next batch job goes on from that checkpoint, with outputs at 100, 110 and so on. adios2.md says that
with `Interval` "a restart needs no other setting", so the sum must hold every output from 0 to 130 once,
with or without that at 95. In the control the run stops at iteration 90.
"""

from common import CONTROL, run
from extra import campaign


def case(folder):
    first = [*range(0, 91, 10)] + ([] if CONTROL else [95])
    total, reason = campaign(folder, [first, range(100, 131, 10)], Interval=10, CheckpointInterval=50)
    return (
        total in (910, 910 + 95),
        "the sum 910, or 1005 with iteration 95",
        f"{total} ({reason or 'no reason'})",
    )


run(case)
