"""Outputs are 10 iterations apart. A job stops at 25. The restart repeats that output, and adds one at 36.

WarpX adds such an output on a signal for a checkpoint. The sum must be that of 0, 10, 20 and so on to 60.
The control has no output at 36.
"""

from common import CONTROL, run
from extra import campaign


def case(folder):
    restart = [25, 30, *([] if CONTROL else [36]), 40, 50, 60]
    total, reason = campaign(folder, [[0, 10, 20, 25], restart], Interval=10)
    return total == 210, "the sum 210", f"{total} ({reason or 'no reason'})"


run(case)
