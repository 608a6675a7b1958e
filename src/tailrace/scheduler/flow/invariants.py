"""What must hold from one run state to the next. The simulator checks it after every event."""

from collections.abc import Iterator, Sequence

from tailrace.protocol.control.placement import JobEntry
from tailrace.protocol.control.progress_report import ProgressReport
from tailrace.protocol.control.run_state import Offer, RunState


def broken(
    before: RunState, after: RunState, running: Sequence[JobEntry], progress: ProgressReport | None
) -> Iterator[str]:
    """Describes each invariant that the change breaks. `progress` is the report that led to it."""
    is_ending = progress is not None and progress.ranks.left
    for offer in set(after.schedule.offers).difference(before.schedule.offers):
        yield from _of_new_offer(offer, before, after, running)
    closed = set(before.schedule.offers).difference(after.schedule.offers)
    overtaken = {offer.id for offer in closed if offer.step < after.schedule.reached}
    for offer in closed:
        if not (is_ending or offer.id in overtaken or offer.step in after.schedule.admitted):
            yield f"an offer of step {offer.step} was taken back"
    for step in set(before.schedule.admitted).difference(after.schedule.admitted):
        if step >= after.schedule.decided:
            yield f"the verdict on step {step} was dropped before the ranks had passed it"
    for step in set(after.schedule.leased).difference(after.schedule.admitted):
        yield f"step {step} is leased, but not admitted"
    for pipeline, cursor in after.cursors.items():
        for step in set(cursor.leased).difference(before.steps_of(pipeline)):
            yield f"pipeline {pipeline} got step {step} without an offer"
        if len(held := after.steps_of(pipeline)) > len(set(held)):
            yield f"pipeline {pipeline} holds a step twice"


def _of_new_offer(
    offer: Offer, before: RunState, after: RunState, running: Sequence[JobEntry]
) -> Iterator[str]:
    if offer.id < before.next_offer:
        yield f"offer {offer.id} has changed, or its id was used again"
    if offer.step < after.schedule.reached:
        yield f"step {offer.step} was offered after a rank had put it"
    pipelines = [(pipeline, job.priority) for job in running for pipeline in job.pipelines]
    asking = {pipeline.id: priority for pipeline, priority in pipelines if after.asks(pipeline, offer.step)}
    if asking and not offer.readers:
        yield f"step {offer.step} was offered to nobody, though a pipeline asks for it"
    for priority in {asking[reader] for reader in offer.readers if reader in asking}:
        higher = [
            other for other in asking if asking[other] > priority and not after.cursors[other].suspended
        ]
        # A pipeline that has committed the whole of an ended run needs no further step.
        is_any_unfinished = any(after.cursors[other].watermark.step < after.end for other in higher)
        if is_any_unfinished and not any(offer.step in after.steps_of(other) for other in higher):
            yield f"step {offer.step} was offered past a higher priority"
