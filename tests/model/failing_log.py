"""A model of the leadership log's own faults: it fills up, or an old backup takes its place.

Unlike in `leadership`, entries carry their epochs, and only two of an epoch's members hold its results. An
append is one action here, and no worker crashes. Any enabled action may come next, or never.
"""

from collections import deque
from dataclasses import dataclass
from itertools import combinations
from typing import NamedTuple

from tests.model.leadership import with_item

EPOCHS_AHEAD = 2


class Epoch(NamedTuple):
    number: int
    members: frozenset
    holders: frozenset
    is_ahead: bool = False


class Entry(NamedTuple):
    leader: int
    seal: int
    """The next epoch. It alone orders the entries."""
    roster: Epoch
    base: Epoch


class Worker(NamedTuple):
    sealed: int
    epoch: Epoch
    results: tuple = ()


class Scheduler(NamedTuple):
    logged: Entry | None = None
    """Its latest entry in the log, while it believes that it leads."""
    head: Entry | None = None
    reports: frozenset = frozenset()
    """Each is a machine, and its worker as that was sealed."""
    plan: tuple | None = None
    has_tried_write: bool = False


class State(NamedTuple):
    log: tuple
    workers: tuple
    schedulers: tuple
    installs: frozenset = frozenset()
    confirmed: frozenset = frozenset()
    """The epochs ahead of the log that all their members have taken up."""
    published: tuple = ()
    is_broken: bool = False
    is_full: bool = False
    erased: Entry | None = None
    """The entry that was the latest when a backup was restored."""
    plans: int = 0


@dataclass(frozen=True)
class Model:
    machines: int = 2
    plans: int = 2
    results: int = 2
    successors: int = 1
    may_fill: bool = False
    may_restore: bool = False
    has_cuts: bool = True
    """Without cuts, a scheduler waits for every worker's report."""
    mends_in_time: bool = True
    """Whether no scheduler that lacks an erased entry appends before that is back."""
    error: str = ""

    def start(self):
        first = Epoch(0, frozenset(range(self.machines)), frozenset([0, 1]))
        entry = Entry(0, 1, first, first)
        return State((entry,), (Worker(0, first),) * self.machines, (Scheduler(entry, entry),))

    def reachable(self, start=None):
        seen, queue = {start or self.start()}, deque([start or self.start()])
        while queue:
            yield (state := queue.popleft())
            new = set(self._steps(state)) - seen
            seen |= new
            queue += new

    def _steps(self, state):
        for number, scheduler in enumerate(state.schedulers):
            if scheduler.logged:
                yield from self._mend(state, scheduler)
            if scheduler.plan:
                yield from self._begin_epoch(state, number)
            elif scheduler.logged and state.plans < self.plans:
                yield from self._seal(state, number)
                yield from self._plan(state, number)
        yield from self._claim(state)
        yield from self._install(state)
        yield from self._publish(state)
        if self.may_fill:
            yield state._replace(is_full=True)
        for length in range(1, len(state.log)) if self.may_restore and not state.erased else ():
            yield state._replace(log=state.log[:length], erased=state.log[-1])

    def _may_append(self, state, known):
        is_uninformed = state.erased and max(known.seal, state.log[-1].seal) < state.erased.seal
        return not (
            state.is_full or state.log[-1].seal > known.seal or (is_uninformed and self.mends_in_time)
        )

    def _mend(self, state, scheduler):
        is_lost = scheduler.logged.seal > state.log[-1].seal
        if is_lost or (self.error == "a leader mends over any other entry" and len(state.log) < 4):
            yield state._replace(log=(*state.log, scheduler.logged))

    def _claim(self, state):
        """A stand-in may remember an entry that the log has lost."""
        for known in (
            {state.log[-1], state.erased} - {None} if len(state.schedulers) <= self.successors else ()
        ):
            if self._may_append(state, known):
                passed = 0 if self.error == "a claim takes the next epoch" else EPOCHS_AHEAD
                claim = known._replace(leader=len(state.schedulers), seal=known.seal + passed + 1)
                schedulers = (*state.schedulers, Scheduler(claim, claim, has_tried_write=True))
                yield state._replace(log=(*state.log, claim), schedulers=schedulers)

    def _seal(self, state, number):
        scheduler = state.schedulers[number]
        if self.may_fill and not scheduler.has_tried_write and self.error != "no trial write":
            if not state.is_full:
                yield _with_scheduler(state, number, scheduler._replace(has_tried_write=True))
            return
        seal, reporters = scheduler.head.seal, dict(scheduler.reports)
        for machine, worker in enumerate(state.workers):
            if worker.sealed <= seal and worker.epoch.number < seal and machine not in reporters:
                sealed = worker._replace(sealed=seal)
                informed = scheduler._replace(reports=scheduler.reports | {(machine, sealed)})
                workers = with_item(state.workers, machine, sealed)
                yield _with_scheduler(state, number, informed)._replace(workers=workers)

    def _plan(self, state, number):
        scheduler = state.schedulers[number]
        head, reports = scheduler.head, dict(scheduler.reports)
        if len(reports) < (1 if self.has_cuts else self.machines):
            return
        newest = max(reports.values(), key=lambda worker: (worker.epoch.number, worker.results))
        behind = {machine for machine, worker in reports.items() if worker.epoch.number < head.roster.number}
        in_force = head.base if behind & head.roster.holders else head.roster
        lacks_results = newest.epoch.holders.isdisjoint(reports) and self.error != "no holder is waited for"
        if in_force.number > newest.epoch.number or lacks_results:
            return
        for members in {frozenset(reports), *(frozenset([machine]) for machine in reports)}:
            for holders in combinations(members, min(2, len(members))):
                entry = Entry(number, head.seal + 1, Epoch(head.seal, members, frozenset(holders)), in_force)
                planning = scheduler._replace(reports=frozenset(), plan=(entry, newest.results))
                yield _with_scheduler(state, number, planning)._replace(plans=state.plans + 1)

    def _begin_epoch(self, state, number):
        """A log may seem stalled at any time, so going ahead of it needs no cause."""
        logged, head, _, (entry, results), _ = state.schedulers[number]
        if self._may_append(state, logged):
            after = _with_scheduler(state, number, Scheduler(entry, entry))
            yield after._replace(log=(*state.log, entry), installs=state.installs | {(entry.roster, results)})
        is_alike = entry.roster.members == head.roster.members or self.error == "any epoch goes ahead"
        if is_alike and entry.seal <= logged.seal + EPOCHS_AHEAD:
            after = _with_scheduler(state, number, Scheduler(logged, entry))
            yield after._replace(installs=state.installs | {(entry.roster._replace(is_ahead=True), results)})

    def _install(self, state):
        for epoch, results in state.installs:
            for machine in epoch.members:
                if state.workers[machine].epoch.number < state.workers[machine].sealed == epoch.number:
                    workers = with_item(state.workers, machine, Worker(epoch.number, epoch, results))
                    is_confirmed = epoch.is_ahead and all(
                        workers[other].epoch == epoch for other in epoch.members
                    )
                    confirmed = state.confirmed | {epoch} if is_confirmed else state.confirmed
                    yield state._replace(workers=workers, confirmed=confirmed)

    def _publish(self, state):
        for epoch in (
            {worker.epoch for worker in state.workers} if len(state.published) < self.results else ()
        ):
            holders = {machine: state.workers[machine] for machine in epoch.holders}
            is_tentative = epoch.is_ahead and epoch not in state.confirmed
            if is_tentative and self.error != "an epoch ahead of the log publishes at once":
                continue
            if all((worker.sealed, worker.epoch) == (epoch.number, epoch) for worker in holders.values()):
                workers, published = state.workers, (*state.published, epoch.number)
                for machine, worker in holders.items():
                    workers = with_item(workers, machine, worker._replace(results=published))
                is_broken = any(worker.results != state.published for worker in holders.values())
                yield state._replace(workers=workers, published=published, is_broken=is_broken)


def _with_scheduler(state, number, scheduler):
    return state._replace(schedulers=with_item(state.schedulers, number, scheduler))
