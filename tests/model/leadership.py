"""A model of the leadership protocol, small enough that every one of its states can be visited.

Each worker is a machine, and all the members of an epoch hold each result. Any enabled action may come next,
or never. That covers pauses, a scheduler's death, a stalled file system and cuts: in a one-way cut a seal
arrives and its report does not. A scheduler may read any old entry of the log, as from a stale cache. A
worker may crash and return empty. The model shares no code with the product.

With `replaces`, a scheduler that has only empty workers may at any time begin a new cluster, which builds on
nothing. The old one may still publish in its own run, but no result of one may pass into the other.

With `waits` too, it first waits until every holder that the log names is dead, or given up by an operator.
Its fence must then erase no other worker of the latest epoch that has begun.

`python -m tests.model.leadership MACHINES SCHEDULERS ENTRIES` checks a larger model than the tests do.
"""

import sys
from collections import deque
from dataclasses import dataclass
from itertools import combinations
from typing import NamedTuple


class Roster(NamedTuple):
    epoch: int
    members: frozenset
    """Each member is a machine and the count of its restarts."""
    fence: int = 0
    """The first epoch of its cluster."""
    benched: frozenset = frozenset()
    """The workers that have reported and do not serve."""
    absent: frozenset = frozenset()
    """The workers of the epoch before it that have not reported."""


class Entry(NamedTuple):
    """Its leader seals with the epoch that is one more than its place in the log."""

    leader: tuple
    roster: Roster
    base: Roster


class Worker(NamedTuple):
    restarts: int = 0
    sealed: int = 0
    installed: int = 0
    results: tuple = ()
    """Each result is the epoch that computed it, so that two epochs never agree by chance."""


class Report(NamedTuple):
    installed: int
    results: tuple
    member: tuple


class Scheduler(NamedTuple):
    place: int | None = None
    """The place in the log of the entry by which it believes that it leads."""
    entry: Entry | None = None
    reports: frozenset = frozenset()
    plan: tuple | None = None
    """The entry that it is appending, and the results that its epoch builds on."""


class State(NamedTuple):
    log: tuple
    workers: tuple
    schedulers: tuple
    installs: frozenset = frozenset()
    """The rosters that have been sent, each with its results. They may arrive at any later time."""
    published: tuple = ()
    is_broken: bool = False
    """Whether an epoch has published without building on all that was published before.

    It is also set by a fence that erases a worker without evidence or consent.
    """
    given_up: frozenset = frozenset()
    begun: int = 0
    """With `waits`: the latest epoch that any worker has taken up."""


def with_item(items, index, item):
    return (*items[:index], item, *items[index + 1 :])


@dataclass(frozen=True)
class Model:
    machines: int = 2
    schedulers: int = 2
    entries: int = 4
    results: int = 2
    crashes: int = 1
    replaces: bool = False
    waits: bool = False
    error: str = ""
    """A mistake to plant."""

    def start(self):
        roster = Roster(0, frozenset((machine, 0) for machine in range(2)))
        entry = Entry((0, 0), roster, roster)
        workers = (Worker(), Worker(), *[Worker(installed=-1)] * (self.machines - 2))
        return State((entry,), workers, (Scheduler(0, entry), *[Scheduler()] * (self.schedulers - 1)))

    def reachable(self, start=None, side=None):
        """Yields every state. With `side`, only the scheduler and the worker of that number act."""
        start = start or self.start()
        schedulers, machines = (
            (range(self.schedulers), range(self.machines)) if side is None else ([side], [side])
        )
        seen, queue = {start}, deque([start])
        while queue:
            yield (state := queue.popleft())
            for following in self._steps(state, schedulers, machines):
                if following not in seen:
                    seen.add(following)
                    queue.append(following)

    def _steps(self, state, schedulers, machines):
        for number in schedulers:
            if state.schedulers[number].plan:
                yield from self._append_plan(state, number)
            elif len(state.log) < self.entries:
                yield from self._claim(state, number)
                if state.schedulers[number].entry:
                    yield from self._seal(state, number, machines)
                    yield from self._plan(state, number)
        for machine in machines:
            yield from self._install(state, machine)
            yield from self._return_empty(state, machine)
        yield from self._publish(state, machines)

    def _link(self, log, place, entry):
        """Yields each outcome of an append: the log, and whether the scheduler believes that it has won."""
        if place == len(log) or self.error == "rename in place of link":
            # NFS may repeat a link whose answer was lost, and then reports that the name exists.
            outcomes = [(with_item(log, place, entry), says_exists) for says_exists in (False, True)]
        else:
            outcomes = [(log, True)]
        for after, says_exists in outcomes:
            is_own = after[place] == entry or self.error == "an existing name passes for a repeated link"
            yield after, not says_exists or is_own

    def _claim(self, state, number):
        """A new process takes this scheduler's place. It may have read any entry."""
        for place, read in enumerate(state.log):
            entry = read._replace(leader=(number, len(state.log)))
            target = len(state.log) if self.error == "a stale entry is appended at the end" else place + 1
            for log, has_won in self._link(state.log, target, entry):
                if has_won:
                    schedulers = with_item(state.schedulers, number, Scheduler(target, entry))
                    yield state._replace(log=log, schedulers=schedulers)

    def _seal(self, state, number, machines):
        scheduler = state.schedulers[number]
        for machine in machines:
            worker = state.workers[machine]
            if worker.sealed <= scheduler.place + 1:
                workers = with_item(state.workers, machine, worker._replace(sealed=scheduler.place + 1))
                yield state._replace(workers=workers)
                report = Report(worker.installed, worker.results, self._member(state, machine))
                if 0 <= worker.installed < scheduler.entry.roster.fence and self.error != "no fence":
                    continue
                informed = scheduler._replace(reports=scheduler.reports | {report})
                yield state._replace(
                    workers=workers, schedulers=with_item(state.schedulers, number, informed)
                )

    def _plan(self, state, number):
        scheduler = state.schedulers[number]
        entry, reports = scheduler.entry, scheduler.reports
        witnesses = {report.member for report in reports if report.installed < entry.roster.epoch}
        if self.error != "any worker can show that an epoch never began":
            witnesses &= entry.roster.members
        in_force = entry.base if witnesses else entry.roster
        reporters = {report.member for report in reports}
        is_excused = witnesses and self.error == "the base is not kept"
        fence = entry.roster.fence
        if not reports:
            return
        if in_force.members and reporters.isdisjoint(in_force.members) and not is_excused:
            is_empty = max(reports).installed < 0 or self.error == "a new cluster takes a stale worker"
            if not (self.replaces and is_empty):
                return
            if self.waits and (awaited := self._awaited(state, in_force) - reporters):
                yield state._replace(given_up=state.given_up | awaited)
                return
            in_force, fence = Roster(0, frozenset()), scheduler.place + 1
        newest = max(reports)
        for size in (1, 2):
            for members in combinations(sorted(reporters), size):
                roster = Roster(scheduler.place + 1, frozenset(members), fence)
                if self.waits:
                    benched = reporters - roster.members
                    absent = (in_force.members | in_force.benched) - reporters
                    roster = roster._replace(benched=frozenset(benched), absent=absent)
                plan = Entry(entry.leader, roster, in_force), newest.results
                planning = scheduler._replace(reports=frozenset(), plan=plan)
                early = {(roster, newest.results)} if self.error == "install before the append" else set()
                yield state._replace(
                    schedulers=with_item(state.schedulers, number, planning), installs=state.installs | early
                )

    def _awaited(self, state, roster):
        """The holders that are neither given up nor known to be dead. A refused connection shows a death."""
        holders = {
            "silence gives a worker up": frozenset(),
            "benched holders are not awaited": roster.members | roster.absent,
            "absent holders are not awaited": roster.members | roster.benched,
        }.get(self.error, roster.members | roster.benched | roster.absent)
        return holders & {self._member(state, machine) for machine in range(self.machines)} - state.given_up

    def _erases_a_holder(self, state, roster):
        return roster.fence == roster.epoch and any(
            worker.installed == state.begun and self._member(state, machine) not in state.given_up
            for machine, worker in enumerate(state.workers)
        )

    def _append_plan(self, state, number):
        scheduler = state.schedulers[number]
        entry, results = scheduler.plan
        for log, has_won in self._link(state.log, scheduler.place + 1, entry):
            after = Scheduler(scheduler.place + 1, entry) if has_won else Scheduler()
            installs = state.installs | ({(entry.roster, results)} if has_won else set())
            yield state._replace(
                log=log,
                schedulers=with_item(state.schedulers, number, after),
                installs=installs,
                is_broken=self.waits and has_won and self._erases_a_holder(state, entry.roster),
            )

    def _install(self, state, machine):
        worker = state.workers[machine]
        for roster, results in state.installs:
            is_due = worker.sealed == roster.epoch or self.error == "a late install undoes a seal"
            is_due &= not self.waits or self._member(state, machine) in roster.members | roster.benched
            if is_due and worker.installed < roster.epoch:
                installed = Worker(worker.restarts, roster.epoch, roster.epoch, results)
                begun = max(state.begun, roster.epoch) if self.waits else 0
                yield state._replace(workers=with_item(state.workers, machine, installed), begun=begun)

    def _return_empty(self, state, machine):
        if sum(worker.restarts for worker in state.workers) < self.crashes:
            empty = Worker(state.workers[machine].restarts + 1, installed=-1)
            yield state._replace(workers=with_item(state.workers, machine, empty))

    def _publish(self, state, machines):
        if len(state.published) == self.results:
            return
        rosters = {state.log[0].roster, *(roster for roster, _ in state.installs)}
        for roster in rosters:
            own_epochs = {other.epoch for other in rosters if other.fence == roster.fence}
            own = tuple(epoch for epoch in state.published if epoch in own_epochs)
            holders = {machine: state.workers[machine] for machine, _ in roster.members}
            if roster.members <= {self._member(state, machine) for machine in machines} and all(
                worker.sealed == worker.installed == roster.epoch for worker in holders.values()
            ):
                workers, published = state.workers, (*state.published, roster.epoch)
                for machine, worker in holders.items():
                    workers = with_item(workers, machine, worker._replace(results=(*own, roster.epoch)))
                is_broken = any(worker.results != own for worker in holders.values())
                yield state._replace(workers=workers, published=published, is_broken=is_broken)

    def _member(self, state, machine):
        keeps_id = self.error == "a worker that returns empty keeps its id"
        return machine, 0 if keeps_id else state.workers[machine].restarts


if __name__ == "__main__":
    verdicts = [state.is_broken for state in Model(*map(int, sys.argv[1:])).reachable()]
    print(f"{sum(verdicts)} of {len(verdicts)} states are broken")
    sys.exit(any(verdicts))
