"""What the workers have measured to have no headroom, in words for the reason of a skip."""

from tailrace.protocol.control.placement import Placement
from tailrace.protocol.control.step_timings import LINK, StageSummary, Timing, TimingSummary
from tailrace.protocol.wire.documents import Run

LINKS_SHARE = 0.75
"""A link is to blame, and not its senders, if it needs this share of the time that the pieces take."""


def describe(timings: TimingSummary, placement: Placement, run: Run) -> dict[int, str]:
    """By stage: why it is slow. A pipeline is left out if the link takes longer than its tasks."""
    link = timings.stages.get(LINK, StageSummary())
    causes = {LINK: _of_link(link.longest, link, placement, run)} if link.longest else {}
    for number, stage in timings.stages.items():
        if stage.longest and stage.longest.took_s > (link.longest.took_s if link.longest else 0):
            causes[number] = _of_tasks(stage.longest, stage, placement)
    return causes


def _of_tasks(timing: Timing, stage: StageSummary, placement: Placement) -> str:
    worker = f"worker {placement.members[timing.worker].name}"
    if timing.is_hung:
        return f"a task is overdue on {'most workers' if _are_most(stage.hung, stage) else worker}"
    if 2 * timing.apply_s > timing.took_s:
        return "its calls of apply take too long"
    return f"its tasks take too long on {'most workers' if _are_most(stage.full, stage) else worker}"


def _of_link(timing: Timing, stage: StageSummary, placement: Placement, run: Run) -> str:
    name, are_most = placement.members[timing.worker].name, _are_most(stage.full, stage)
    if timing.own_s >= LINKS_SHARE * timing.took_s:
        return "the workers' links are too slow" if are_most else f"the link of worker {name} is too slow"
    if are_most or timing.slowest_rank is None:
        return "the ranks' links are too slow"
    return f"the ranks on {run.machines[timing.slowest_rank]} send too slowly"


def _are_most(count: int, stage: StageSummary) -> bool:
    return count > max(1, stage.workers / 2)
