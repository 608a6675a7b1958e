"""Ranks that wait for the rest of their run, or are on their way to a worker.

They stay connected until a worker has taken them on, so a dead one drops out by itself.
"""

from collections import defaultdict
from collections.abc import Iterable
from itertools import chain, islice

from tailrace.protocol.arrays.assembly import assemble
from tailrace.protocol.arrays.declaration import name_ranks
from tailrace.protocol.state_machine import Link, Machine
from tailrace.protocol.timeouts import TIMEOUTS
from tailrace.protocol.wire.documents import Run
from tailrace.protocol.wire.messages import SIMULATION_VARIABLE, Directions, Join, Wait

_OTHER_LAUNCH = f"(if those that were launched apart belong to it, give all the same {SIMULATION_VARIABLE})"


class Rendezvous:
    def __init__(self, machine: Machine) -> None:
        self.joins: dict[Link, Join] = {}
        self.state = Wait("a simulation")
        self._waiting: list[Run] = []
        """The whole simulations that are waiting."""
        self._unanswered: set[Link] = set()
        """The ranks whose machines have stopped answering. They may be dead, so no run is formed of them."""
        self._directed: dict[Link, Join] = {}
        """The ranks that have been told where their workers are."""
        self._machine = machine
        self._told: dict[Link, tuple[bool, int]] = {}
        self._judged: dict[tuple[str, str, int | None], tuple[list[Link], Run | Wait]] = {}

    def has_rival(self, run: Run | None) -> bool:
        """Whether another whole simulation is waiting. The run's own ranks come here too, if lost.

        A rival that is out of reach does not count, since it may then be this machine that is cut off.
        """
        return any(run is None or each.instances != run.instances for each in self._waiting)

    def has_rank_of(self, run: Run) -> bool:
        """Whether one of the run's ranks is still connected, and so may be alive with no link to a worker."""
        return any(is_rank_of(run, join) for join in chain(self._directed.values(), self.joins.values()))

    def machines(self) -> set[str]:
        return {join.machine for link, join in self.joins.items() if link not in self._unanswered}

    def note_unanswered(self, link: Link, is_unanswered: bool) -> None:
        (self._unanswered.add if is_unanswered else self._unanswered.discard)(link)

    def enter(self, link: Link, join: Join) -> None:
        self.joins[link] = join

    def direct(self, link: Link, directions: Directions) -> None:
        self._directed[link] = self.joins.pop(link)
        self._told.pop(link, None)
        self._machine.send(link, directions)

    def leave(self, link: Link) -> None:
        self.joins.pop(link, None)
        self._directed.pop(link, None)
        self._unanswered.discard(link)
        self._told.pop(link, None)

    def form_run(self, run_id: str, obstacle: str) -> Run | None:
        """Forms a run if one is complete and there is no obstacle. Tells the others why they wait."""
        cohorts: dict[tuple[str, str, int | None], list[Link]] = defaultdict(list)
        joins = {link: join for link, join in self.joins.items() if link not in self._unanswered}
        firsts = _first_processes(joins.values())
        for link, join in joins.items():
            first = firsts.get((join.simulation, join.rank, join.place.process), join.place.first)
            cohorts[join.cohort, join.simulation, first].append(link)
        judged, self._judged = self._judged, {}
        self.state, self._waiting = Wait("a simulation"), []
        # Ranks that come from a run go first. Of new simulations, the one that has waited longest does.
        for cohort, links in sorted(cohorts.items(), key=lambda item: item[0][0], reverse=True):
            known, verdict = judged.get(cohort, (None, self.state))
            if known != links or (isinstance(verdict, Run) and not obstacle):
                verdict = _judge(run_id, [self.joins[link] for link in links])
            self._judged[cohort] = (links, verdict)
            if isinstance(verdict, Run) and not obstacle:
                return verdict
            if isinstance(verdict, Run):
                self._waiting.append(verdict)
            self.state = Wait(obstacle) if isinstance(verdict, Run) else verdict
            if isinstance(verdict, Wait) and any(other[1:] != cohort[1:] for other in cohorts):
                self.state = verdict if verdict.fatal else Wait(f"{verdict.reason} {_OTHER_LAUNCH}")
            for link in links:
                fatal, told_at = self._told.get(link, (None, 0))
                if fatal != self.state.fatal or self._machine.ticks - told_at >= TIMEOUTS.reminder:
                    self._told[link] = (self.state.fatal, self._machine.ticks)
                    self._machine.send(link, self.state)
        return None


def is_rank_of(run: Run, join: Join) -> bool:
    return join.rank < run.size and run.instances[join.rank] == join.instance


def _first_processes(joins: Iterable[Join]) -> dict[tuple[str, int, int | None], int | None]:
    """By launch, rank and process: where the communicator that lists such a rank begins."""
    listing = {(join.simulation, join.place.first): join for join in joins if join.place.strides}
    return {
        (launch, rank, process): first
        for (launch, first), join in listing.items()
        for rank, process in enumerate(islice(join.place.processes(), join.size))
    }


def _judge(run_id: str, joins: list[Join]) -> Run | Wait:
    """Returns the run that these ranks form, or why they form none yet."""
    by_rank: dict[int, Join] = {}
    for join in joins:
        if by_rank.setdefault(join.rank, join).instance != join.instance:
            return Wait(
                f"two processes claim to be rank {join.rank}: is another simulation running?", fatal=True
            )
    for field, words in (("size", "their number"), ("first_step", "first_step")):
        opinions: dict[int, list[int]] = defaultdict(list)
        for join in joins:
            opinions[getattr(join, field)].append(join.rank)
        if len(opinions) > 1:
            sides = "; ".join(f"{value} on {name_ranks(ranks)}" for value, ranks in opinions.items())
            return Wait(f"the ranks disagree on {words}: {sides}", fatal=True)
    if max(by_rank) >= joins[0].size:
        return Wait(f"rank {max(by_rank)} is not one of {joins[0].size} ranks", fatal=True)
    if len(by_rank) < joins[0].size:
        return Wait(f"{name_ranks(rank for rank in range(joins[0].size) if rank not in by_rank)} to join")
    ordered = [join for _, join in sorted(by_rank.items())]
    try:
        layouts = assemble([join.blocks for join in ordered])
    except ValueError as error:
        return Wait(str(error), fatal=True)
    budgets, timeout_s = [join.buffer_bytes for join in ordered], min(join.put_timeout_s for join in ordered)
    instances, machines = [join.instance for join in ordered], [join.machine for join in ordered]
    name = joins[0].simulation if joins[0].is_named else ""
    return Run(run_id, layouts, instances, budgets, timeout_s, machines, joins[0].first_step, simulation=name)
