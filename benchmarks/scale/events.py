"""What a run's forming, its jobs, a failover and a new scheduler cost a `ScriptedCluster`."""

import argparse
import time
from typing import Any

from benchmarks.scale import workload
from benchmarks.scale.scripted_cluster import ScriptedCluster
from benchmarks.scale.status import Script
from tailrace.graph import compile_job, source
from tailrace.protocol.wire import documents


def measure(ranks: int, options: argparse.Namespace) -> tuple[dict[str, Any], Script]:
    """Returns the costs by event, and what the cluster showed before its faults."""
    cluster = ScriptedCluster(ranks // workload.RANKS_PER_WORKER, options.profile)
    figures: dict[str, Any] = {}

    def note(event: str, **more: float) -> None:
        figures[event] = {
            "scheduler": cluster.scheduler.take_costs(f"{ranks} ranks, {event}: the scheduler"),
            "worker": cluster.worker.take_costs(f"{ranks} ranks, {event}: a worker"),
            "placement_bytes": cluster.placement_bytes,
            **more,
        }
        cluster.placement_bytes = 0

    cluster.start_scheduler()
    note("start")
    names = ["x", *(f"x{number}" for number in range(1, options.arrays))]
    declarations = [dict.fromkeys(names, block) for block in workload.blocks(ranks, options.layout)]
    cluster.form_run(declarations)
    note("forming")
    run = documents.unpack(cluster.document(str(cluster.placement.run)), documents.Run)
    idle_bytes, specs = cluster.worker.held_bytes(), []
    for number in range(options.jobs):
        began = time.process_time()
        analyses = workload.JOBS[options.job](source(run.id, run.layouts["x"]))
        spec = compile_job(f"job{number}", analyses, None)
        compile_s = time.process_time() - began
        specs.append(spec)
        cluster.submit(spec)
        note(f"submit {number}", compile_s=round(compile_s, 3))
        if number == 0:
            figures["submit 0"]["kept_bytes"] = cluster.worker.held_bytes() - idle_bytes
    script = Script(
        cluster.placement, cluster.worker.machine.view.run_state, bytes(cluster.document(str(run.id)))
    )
    cluster.tick()
    note("idle tick")
    cluster.lose_workers(1)
    note("failover")
    cluster.start_scheduler()
    note("new scheduler")
    cluster.lose_workers(len(cluster.members) // 8 or 1)
    note("loss of an eighth")

    cluster = ScriptedCluster(ranks // workload.RANKS_PER_WORKER, options.profile)
    cluster.start_scheduler()
    cluster.propose([spec.name for spec in specs])
    note("start with recipes")
    cluster.form_run(declarations)
    note("forming with recipes")
    cluster.start_recipes(specs)
    note("all recipes at once")
    return figures, script
