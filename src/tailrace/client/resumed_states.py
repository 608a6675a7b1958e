"""Saving a state from the pipeline that has resumed it, when the files that it came from are gone.

Until its first step, a pipeline has its origin under the version RESUMED, cut into its own chunks. Such a
copy is saved as a state of that pipeline, with the origin's last step.
"""

from collections.abc import Callable, Sequence

from msgspec.structs import replace

from tailrace.protocol.control.placement import RESUMED, Placement
from tailrace.protocol.restarts.changes import signature_so_far
from tailrace.protocol.state.snapshots import Snapshot


def in_place_of_lost(
    states: Sequence[Snapshot], placement: Placement, is_lost: Callable[[Snapshot], bool]
) -> list[Snapshot]:
    """The same states, but each that is lost gives way to a pipeline's copy of it, if there is one."""
    have_stepped = {state.pipeline for state in states if state.held}
    holders = {
        (pipeline.name, pipeline.past.origin.id): (job.id, pipeline.id, signature_so_far(pipeline.past, b""))
        for job in placement.running()
        for pipeline in job.pipelines
        if pipeline.past and pipeline.past.origin and not pipeline.past.awaits
        if pipeline.id not in have_stepped
    }

    def available(state: Snapshot) -> Snapshot:
        if state.held or (state.analysis, state.id) not in holders or not is_lost(state):
            return state
        job, pipeline, signature = holders[state.analysis, state.id]
        return replace(state, job=job, pipeline=pipeline, signature=signature, held=True, folder="")

    return [*map(available, states)]


def as_workers_know_it(state: Snapshot, placement: Placement) -> Snapshot:
    pipeline = placement.pipelines().get(state.pipeline)
    origin = pipeline and pipeline.past and pipeline.past.origin
    is_copy = origin and origin.state_version == state.state_version
    return replace(state, state_version=RESUMED) if is_copy else state
