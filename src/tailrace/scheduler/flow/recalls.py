"""Taking back the steps that were promised for the sake of a cancelled job alone.

Steps are admitted ahead of the simulation. If the only job that was to get one is cancelled, while others ask
for it and have no room, the step must not be `accepted`. But some rank may already have put it, and all ranks
must get one verdict. So the step goes back on offer. It is admitted again if a rank has put it as admitted,
and skipped once every rank has released it.

A released step may be offered again. But if a later step is leased, executors may have begun that one, with
its lags and its starting state. The released step is then barred until a new epoch has made them start over.

A vote names only its step, but it stands for the pipelines of one offer. So no step is offered a second time
until every rank has heard that its first offer is gone.
"""

from collections.abc import Sequence, Set

from msgspec.structs import replace

from tailrace.protocol.control.placement import JobEntry
from tailrace.protocol.control.progress_report import ProgressReport
from tailrace.protocol.control.run_state import RunState, Schedule


def recall(run_state: RunState, running: Sequence[JobEntry], inherited: Set[int]) -> RunState:
    """Recalls the future steps that some pipeline asks for and none gets.

    An offer is simply withdrawn, unless it is `inherited` from a scheduler that may have admitted it.
    """
    schedule = run_state.schedule
    leased = (
        step for cursor in run_state.cursors.values() if not cursor.is_draining for step in cursor.leased
    )
    barred = range(schedule.reached, max(leased, default=0))
    recalled = [
        step
        for step in schedule.recalled
        if step in barred or step in (*schedule.offers, *schedule.admitted)
        if step >= schedule.reached or step in schedule.offers
    ]
    steps = {
        step
        for step in schedule.withheld
        if step >= schedule.reached and step not in recalled and _goes_to_nobody(step, run_state, running)
        if step in schedule.admitted or (step in schedule.offers and step not in inherited)
    }
    if not steps and recalled == schedule.recalled:
        return run_state
    schedule = replace(
        schedule,
        offers=sorted({*schedule.offers} - steps | steps.intersection(schedule.admitted)),
        admitted=[step for step in schedule.admitted if step not in steps],
        recalled=sorted({*recalled, *steps}),
    )
    cursors = {
        pipeline: replace(cursor, leased=[step for step in cursor.leased if step not in steps])
        for pipeline, cursor in run_state.cursors.items()
        if not cursor.is_draining
    }
    return replace(run_state, schedule=schedule, cursors=run_state.cursors | cursors)


def note_withdrawals(run_state: RunState, before: Schedule, heard: tuple[int, int] | None) -> RunState:
    """Lists the future offers that have gone since `before`. `heard` is the withdrawal that all know of."""
    schedule = run_state.schedule
    gone = {*before.offers} - {*schedule.offers, *schedule.admitted}
    unheard = schedule.withdrawn if heard is None or heard < schedule.last_withdrawal else []
    withdrawn = sorted(step for step in gone.union(unheard) if step >= schedule.reached)
    if not gone.isdisjoint(withdrawn):
        schedule = replace(schedule, last_withdrawal=(schedule.epoch, schedule.serial + 1))
    elif withdrawn == schedule.withdrawn:
        return run_state
    return replace(run_state, schedule=replace(schedule, withdrawn=withdrawn))


def without_barred(schedule: Schedule) -> Schedule:
    """The schedule for a new epoch, in which every released step may be offered again."""
    listed = {*schedule.offers, *schedule.admitted}
    return replace(schedule, recalled=[step for step in schedule.recalled if step in listed])


def verdicts(schedule: Schedule, progress: ProgressReport) -> tuple[frozenset[int], frozenset[int]]:
    """Returns the recalled offers that are admitted after all, and those that are skipped."""
    steps, votes = schedule.open_recalls, progress.votes
    released = steps & (votes.released or frozenset()) - votes.admitted
    # A rank that has left cannot say whether it had put the step.
    is_final = progress.ranks.left and progress.present
    return (steps - released if is_final else steps & votes.admitted), released


def _goes_to_nobody(step: int, run_state: RunState, running: Sequence[JobEntry]) -> bool:
    pipelines = [pipeline for job in running for pipeline in job.pipelines if step in pipeline.steps]
    may_get = (
        run_state.gives(pipeline, step)
        if pipeline.id in run_state.cursors
        else pipeline.may_get(step) and pipeline.id not in run_state.schedule.withheld[step]
        for pipeline in pipelines
    )
    return any(run_state.asks(pipeline, step) for pipeline in pipelines) and not any(may_get)
