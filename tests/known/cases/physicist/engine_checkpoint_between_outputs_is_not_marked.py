"""Outputs every 10 iterations and checkpoints every 25, with `Interval` and `CheckpointInterval` set to just
that.

The run ends at 90 and is restarted from its checkpoint 75, so its next output is 80. The engine was told
of that checkpoint, so the sum must hold every output from 0 to 120 once. Refusing the two parameters would
do too. In the control the restart is from checkpoint 50.
"""

from common import CONTROL, run
from extra import campaign


def case(folder):
    runs = [range(0, 91, 10), range(60 if CONTROL else 80, 121, 10)]
    total, reason = campaign(folder, runs, Interval=10, CheckpointInterval=25)
    is_refused = total is None and "CheckpointInterval" in reason
    return total == 780 or is_refused, "the sum 780", f"{total} ({reason or 'no reason'})"


run(case)
