"""What one worker's helper does to resume from files, up to the moment when it would open the first values.

The recipe and the helper are the production code. The state is a time average of a derivative, so it has lags
too. It was saved on even blocks, and only its index is written.
"""

import tempfile
import time
from pathlib import Path

import psutil

import tailrace
from benchmarks.scale import workload
from tailrace.campaign import files, recipes
from tailrace.campaign.helper_tasks import HelperTask
from tailrace.formats.state_files import StateParts
from tailrace.protocol.arrays.assembly import assemble
from tailrace.protocol.control.jobs import JobSpec
from tailrace.protocol.state.legs import Leg
from tailrace.protocol.state.snapshots import Snapshot
from tailrace.protocol.wire import campaign_messages, documents, fragments

NO_VALUES = "never-written.npz"


def compiled(ranks: int, layout: str) -> JobSpec:
    layouts = assemble([{"x": block} for block in workload.blocks(ranks, layout)])
    run = documents.Run(Leg("run"), layouts, [""] * ranks, [None] * ranks, 0.2)
    recipe = recipes.pack(
        lambda arrays: {"x": tailrace.time_average(tailrace.derivative(arrays["x"])).max(axis=(1, 2, 3, 4))}
    )
    return recipes.compile_recipe(
        recipe, run, campaign_messages.Compile(1, "job", run.id, None, "", 1 << 60, 1)
    ).job


def measure(ranks: int, layout: str) -> dict[str, float]:
    (old,), packed = (
        compiled(ranks, "even").analyses,
        documents.pack(fragments.split(compiled(ranks, layout))[0]),
    )
    with tempfile.TemporaryDirectory() as states:
        folder = tempfile.mkdtemp(dir=states)
        began = time.process_time()
        files.write_parts(Path(folder), StateParts(old.states, dict.fromkeys(old.state_bytes, NO_VALUES)))
        writing_s = time.process_time() - began
        origin = Snapshot(
            "x", old.states.signature, 1, Leg("run"), 1, 1, 0, 1, True, held=False, folder=folder
        )
        own = list(range(ranks // 3, ranks // 3 + workload.RANKS_PER_WORKER))
        helper, began, before_bytes = (
            HelperTask(),
            time.process_time(),
            psutil.Process().io_counters().read_chars,
        )
        ((question, _),) = helper.receive(campaign_messages.Resume(7, 7, own, origin, True), b"")
        ((done, _),) = helper.receive(question, packed)
        cpu_s, read_bytes = (
            time.process_time() - began,
            psutil.Process().io_counters().read_chars - before_bytes,
        )
    assert NO_VALUES in done.error, done.error
    return {"cpu_s": round(cpu_s, 3), "read_bytes": read_bytes, "writing_s": round(writing_s, 3)}
