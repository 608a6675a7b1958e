"""A code that writes its output again at the iteration that it restarts from, as WarpX does with
`warpx.write_diagnostics_on_restart = 1`, and as any code does whose loop begins with the output.

Outputs are every 10 iterations and checkpoints every 50. The restart from 100 writes 100, 110 and so on.
adios2.md says that with `Interval` "a restart needs no other setting", so the sum must hold every output
from 0 to 160 once. In the control the restart begins with 110.
"""

from common import CONTROL, run
from extra import campaign


def case(folder):
    runs = [range(0, 121, 10), range(110 if CONTROL else 100, 161, 10)]
    total, reason = campaign(folder, runs, Interval=10, CheckpointInterval=50)
    return total == 1360, "the sum 1360", f"{total} ({reason or 'no reason'})"


run(case)
