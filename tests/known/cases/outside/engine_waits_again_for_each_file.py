"""Without a cluster, only a simulation's first step may wait out FirstWait (adios2.md), which is 60 s by
default.

This program begins a new file after every second step. Each file's first step waits again. The control
begins a new file after every step.
"""

from common import CONTROL, run
from extra import engine_command, engine_environment, finish

PROGRAM = f"""
import time
waits = []
for number in range({6 if CONTROL else 3}):
    with adios2.Stream(io, f"part{{number}}.bp", "w") as stream:
        for _ in range({1 if CONTROL else 2}):
            began = time.monotonic()
            stream.begin_step()
            stream.write("phi", np.ones(8), [8], [0], [8])
            stream.end_step()
            waits.append(round(time.monotonic() - began))
with open("waits", "w") as file:
    print(*waits, file=file)
"""


def case(folder):
    command = engine_command(PROGRAM, folder / "absent.json", FirstWait=8, StepWait=0)
    code, said = finish(*command, env=engine_environment(), cwd=folder)
    assert code == 0, said
    waits = [*map(int, (folder / "waits").read_text().split())]
    return max(waits[1:]) < 6, "only the first step to wait 8 s", f"waits of {waits} s"


run(case)
