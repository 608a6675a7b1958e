"""A code writes its initial state, and then after every tenth iteration, which it counts from 0.

Its outputs are 0, 9, 19, 29 and 39. In the control they are 0, 10, 20, 30 and 40.
"""

from common import CONTROL, run
from extra import campaign


def case(folder):
    outputs = [0, *range(10 if CONTROL else 9, 41, 10)]
    total, reason = campaign(folder, [outputs], Interval=10)
    return total == sum(outputs), f"the sum {sum(outputs)}", f"{total} ({reason or 'no reason'})"


run(case)
