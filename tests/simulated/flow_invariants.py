"""What must hold from one run state to the next, and in the ledger. It is checked after every event."""

from collections.abc import Iterator, Sequence

import numpy as np

from tailrace.protocol.control.jobs import FOREVER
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


class LedgerAudit:
    """What must hold in one ledger's books."""

    def __init__(self):
        self._halted_with = {}
        self._balanced_for = None
        """The ledger's table of jobs when its books last balanced. Each plan brings a new table."""

    def violations(self, ledger, run_state):
        """The invariants that are broken, in words."""
        if (plan := ledger._plan) is None:
            return
        books = ledger.books(run_state)
        for job in map(ledger._jobs.__getitem__, ledger.waiting):
            if job.pipelines[0].id in run_state.cursors:
                yield f"job {job.name!r} has started without its reservation"

        for pipeline in self._halted_with.keys() & books.holders.keys():
            before, now = self._halted_with[pipeline], books.holders[pipeline]
            if now.is_halted and {*now.open_steps} > {*before.open_steps}:
                yield f"pipeline {pipeline} has been given a step although it hangs or drains"
        stopped = {n for n, cursor in run_state.cursors.items() if cursor.suspended or cursor.is_draining}
        self._halted_with = {n: holder for n, holder in books.holders.items() if n in stopped}

        # A new plan may begin in debt, as after a loss. Once the books balance, the rest must stay true.
        if books.is_balanced():
            self._balanced_for = ledger._jobs
        if self._balanced_for is not ledger._jobs:
            return
        accounts = books.accounts().values()
        held = books.together(holding for account in accounts for holding in account.holdings)
        in_use = sum(np.minimum(account.room, books.together(account.holdings)) for account in accounts)
        if not plan.loads.fit(held + books.reserved() - in_use, plan.capacity):
            yield "some memory is promised twice"

        for claims in plan.demand.by_job().values():
            window = plan.demand.window_of(claims)
            holders = [holder for holder in books.holders.values() if holder.job.name == claims[0].job_name]
            is_alone = [holder.pipeline.id for holder in holders] == window.pipelines
            keeps_up = len({step for holder in holders for step in holder.open_steps}) < window.steps
            is_entitled = is_alone and keeps_up and not any(holder.is_halted for holder in holders)
            if is_entitled and not ledger.books(run_state).lend(FOREVER, window.pipelines):
                yield f"job {claims[0].job_name!r} cannot have a step that it has reserved"
