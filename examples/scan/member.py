"""One member of the scan: drift-wave turbulence at one density gradient. Run: python member.py POOL DRIVE"""

import os
import sys
from mmap import mmap

import tailrace
from tailrace.demo.solver import SHARED_BYTES, Slab, ripples

POINTS = 48
STEP_TIME = 2.0
MOST_STEPS = int(os.environ.get("MOST_STEPS", "5000"))

address, drive = sys.argv[1], float(sys.argv[2])
solver = Slab(0, 1, mmap(-1, SHARED_BYTES), lambda: None, ripples(points=POINTS), gradient=drive)
block = tailrace.Block((POINTS, POINTS), (0, 0), (POINTS, POINTS), "float64", dims=("x", "y"))
name, arrays = f"drive_{drive}", {"phi": block, "density": block}

with tailrace.Bridge(
    address, rank=0, size=1, arrays=arrays, simulation=name, parameters={"drive": drive}
) as bridge:
    for _ in range(MOST_STEPS):
        bridge.wait_for_analysis()  # The flux is all that this run is for, so it waits for a place.
        bridge.put({array: solver.arrays()[array] for array in arrays}, time=solver.time)
        if has_converged := bridge.steering().get("stop", False):
            break
        solver.advance(STEP_TIME)
print(f"{name} {'has' if has_converged else 'has not'} converged at t = {solver.time:g}")
