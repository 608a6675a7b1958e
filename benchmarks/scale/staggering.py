"""How much longer an analysis takes to compile if the blocks do not line up."""

import time
from statistics import median

from benchmarks.scale import workload
from tailrace.graph import compile_job, source
from tailrace.protocol.arrays import assembly
from tailrace.protocol.state.legs import Leg

JOBS = ("alert", "stencil", "profile")
LAYOUTS = ("uneven", "staggered")
REPEATS = 3


def measure(ranks: int) -> dict[str, dict[str, float]]:
    """By job and layout: the median CPU seconds. The layouts take turns."""
    arrays = {
        layout: assembly.assemble_packed([assembly.pack({"x": x}) for x in workload.blocks(ranks, layout)])[
            "x"
        ]
        for layout in LAYOUTS
    }

    def compile_s(job: str, layout: str) -> float:
        began = time.process_time()
        compile_job(job, workload.JOBS[job](source(Leg("run"), arrays[layout])), None)
        return round(time.process_time() - began, 4)

    figures = {}
    for job in JOBS:
        rounds = [{layout: compile_s(job, layout) for layout in LAYOUTS} for _ in range(REPEATS)]
        figures[job] = {layout: median(times[layout] for times in rounds) for layout in LAYOUTS}
    return figures
