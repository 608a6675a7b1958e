"""Ranks that wait for the rest of their run, or are on their way to their holders.

They wait in the workers' lobbies, and stay connected there until a primary has taken them on. So a dead rank
drops out by itself, but the scheduler hears of that only with the lobby's next report. A rank of the next
launch may be reported sooner, by another lobby. Therefore no cohort forms a run, or is told of a mistake,
until all of its lobbies have answered a roll call that began after the cohort's last change. One that has
waited for another run needs a roll call after that run's end, or ranks that have left could supersede it.
"""

from collections import defaultdict
from collections.abc import Callable, Collection, Iterable
from dataclasses import dataclass, field
from functools import lru_cache, partial
from itertools import chain

from msgspec.structs import replace

from tailrace.protocol.state.legs import Leg
from tailrace.protocol.state_machine import Link, Machine
from tailrace.protocol.timeouts import TIMEOUTS
from tailrace.protocol.wire import messages as m
from tailrace.protocol.wire.documents import Run
from tailrace.scheduler.membership import cohorts
from tailrace.scheduler.membership.cohorts import CohortKey, Communicators, Roll

MOST_LOBBIES = 256
"""Ranks are told of this many workers. With 65,536 ranks, each of those then has as many links as that."""
RUN_BEFORE = "the end of the run before it"
_OTHER_LAUNCH = (
    "(other ranks wait with another launch id or name: if they belong to it, give all the same "
    f"{m.LAUNCH_VARIABLE}, and the same {m.SIMULATION_VARIABLE} if any has one)"
)


class _Census:
    """The ranks in reach at one lobby. They are looked at once, and again only if that lobby changes."""

    def __init__(self, joins: dict[Link, m.Join]) -> None:
        self.listings = cohorts.listings_of(joins.values())
        self.machines = {join.machine for join in joins.values()}
        self.by_origin = lru_cache(1)(partial(_by_origin, joins))


def _by_origin(
    joins: dict[Link, m.Join], communicators: Communicators
) -> list[tuple[CohortKey, dict[Link, m.Join], Roll]]:
    return [(origin, own, Roll.of(own.values())) for origin, own in communicators.by_origin(joins).items()]


@dataclass(eq=False)
class _Lobby:
    """What a worker has reported. Its ranks go by the numbers of their links to it."""

    worker: Link
    joins: dict[Link, m.Join] = field(default_factory=dict)
    directed: dict[Link, m.Join] = field(default_factory=dict)
    """The ranks that have been told where their holders are."""
    unanswered: frozenset[Link] = frozenset()
    """The ranks whose machines have stopped answering. They may be dead, so no run is formed of them."""
    told: dict[Link, tuple[bool, int]] = field(default_factory=dict)
    """The ranks that have been told to wait since the last reminder, with `fatal` and `earliest_leg`."""
    answered_call: int = 0
    """The latest roll call that it has answered. They are numbered by the scheduler's ticks."""
    owes_answer_since: int | None = None
    is_silent: bool = False
    """Whether that answer is overdue, so that its ranks count as unanswered."""
    census: _Census | None = None
    """None if the lobby has changed since its ranks were sorted into cohorts."""

    def take_census(self) -> _Census:
        if self.census is None:
            in_reach = {} if self.is_silent else self.joins.copy()
            for link in self.unanswered:
                in_reach.pop(link, None)
            self.census = _Census(in_reach)
        return self.census


@dataclass
class _Cohort:
    joins: list[m.Join]
    links: dict[_Lobby, dict[Link, m.Join]]
    roll: Roll
    verdict: Run | m.Wait | None = None
    """None while the declarations are being checked."""
    changed_at: int = 0
    is_queued: bool = False
    """Whether it has met another run, and its turn has yet to come."""

    def watch_turn(self, obstacle: str, ticks: int) -> None:
        """The coming of its turn counts as a change."""
        if obstacle == RUN_BEFORE:
            self.is_queued = True
        elif self.is_queued and not obstacle:
            self.is_queued, self.changed_at = False, ticks

    def judge(self, machine: Machine) -> None:
        """The declarations are checked in the background, since each decomposition takes its time."""
        self.changed_at, ordered = machine.ticks, cohorts.line_up(self.joins, self.roll)
        if isinstance(ordered, m.Wait):
            self.verdict = ordered
        else:
            machine.delegate(partial(self._check_declarations, ordered))

    def unconfirmed(self) -> list[_Lobby]:
        """The lobbies whose answers to a roll call are needed before the verdict counts."""
        if isinstance(self.verdict, m.Wait) and not self.verdict.fatal:
            return []
        return [lobby for lobby in self.links if lobby.answered_call < self.changed_at]

    def _check_declarations(self, ordered: list[m.Join]) -> None:
        self.verdict = cohorts.make_run(ordered)


class Rendezvous:
    def __init__(self, machine: Machine) -> None:
        self.state = m.Wait("a simulation")
        self._machine = machine
        self._lobbies: dict[Link, _Lobby] = {}
        self._cohorts: dict[CohortKey, _Cohort] = {}
        self._awake: dict[CohortKey, _Cohort] = {}
        """The cohorts that `form_run` looks at. Thousands of ranks may each be a lone process, so those
        that have been told why they wait are left out until the next news or reminder."""
        self._has_news = False
        """Whether the lobbies have changed since their ranks were sorted into cohorts."""
        self._instances: set[str] | None = None
        """Those of all ranks in the lobbies. They are gathered on demand."""
        self._machines: set[str] = set()
        self._communicators = Communicators({})

    def has_rival(self, run: Run | None) -> bool:
        """Whether another whole simulation is waiting. The run's own ranks come here too, if lost.

        A rival that is out of reach does not count, since it may then be this machine that is cut off.
        """
        whole = (cohort.verdict for cohort in self._cohorts.values() if isinstance(cohort.verdict, Run))
        return any(run is None or rival.instances != run.instances for rival in whole)

    def has_rank_of(self, run: Run) -> bool:
        """Whether one of the run's ranks is in a lobby, and so may be alive with no link to a holder."""
        return bool(instances := self._all_instances()) and not instances.isdisjoint(run.instances)

    def _all_instances(self) -> set[str]:
        if self._instances is None:
            present = ((lobby.joins | lobby.directed).values() for lobby in self._lobbies.values())
            self._instances = {join.instance for joins in present for join in joins}
        return self._instances

    def has_new_launch(self) -> bool:
        return any(not join.cohort for lobby in self._lobbies.values() for join in lobby.joins.values())

    def machines(self) -> set[str]:
        """Those of the waiting ranks that are in reach."""
        return self._machines

    def hear(self, worker: Link, report: m.LobbyReport) -> list[m.Join]:
        """Returns the joins that are new, and come from machines in reach."""
        lobby = self._lobbies.setdefault(worker, _Lobby(worker))
        joins = report.joins()
        for link in chain(joins, report.left):
            for by_link in (lobby.joins, lobby.directed, lobby.told):
                by_link.pop(link, None)
        lobby.joins |= joins
        if joins or report.left or report.unanswered != lobby.unanswered:
            self._note_change(lobby)
        lobby.unanswered = report.unanswered
        if report.roll_call is not None:
            lobby.answered_call, lobby.owes_answer_since = report.roll_call, None
        return [join for link, join in joins.items() if link not in lobby.unanswered]

    def keep_only(self, workers: Collection[Link]) -> bool:
        """Forgets the other workers' lobbies. Returns whether any rank was in one of those."""
        lost = [self._lobbies.pop(worker) for worker in list(self._lobbies) if worker not in workers]
        self._has_news |= bool(lost)
        return any(lobby.joins or lobby.directed for lobby in lost)

    def direct(self, run: Run, workers: Iterable[Link], directions: Callable[[m.Join], m.Directions]) -> None:
        """Answers the run's ranks that wait at these workers, except those that ask for its next leg."""
        for lobby in filter(None, map(self._lobbies.get, workers)):
            answers: dict[int, tuple[m.Directions | m.Wait, list[Link]]] = {}
            own = ((link, join) for link, join in lobby.joins.items() if is_rank_of(run, join))
            for link in [link for link, join in own if join.leg_end is None or join.cohort != run.id]:
                lobby.directed[link] = join = lobby.joins.pop(link)
                answer = directions(join)
                answers.setdefault(id(answer), (answer, []))[1].append(link)
            if answers:
                self._note_change(lobby)
                self._send(lobby, list(answers.values()))

    def is_redistributing(self, run: Run) -> bool:
        return any(
            origin.run == run.id and cohort.joins[0].leg_end is not None
            for origin, cohort in self._cohorts.items()
        )

    def watch(self) -> None:
        """Brings the cohorts up to date. Call it on each tick, before `form_run`."""
        self._watch_lobbies()
        if is_changed := self._has_news:
            self._sort_into_cohorts()
        if is_changed or self._machine.ticks % TIMEOUTS.reminder == 0:
            self._awake = self._cohorts.copy()

    def form_run(
        self, run_id: Leg, obstacle: str, next_leg: Callable[[list[m.Join], Run | m.Wait], Run | m.Wait]
    ) -> Run | None:
        """Forms a run if one is complete and there is no obstacle. Tells the others why they wait.

        `next_leg` has the last word on a cohort whose ranks have redistributed.
        """
        has_lone_process = len(self._awake) < len(self._cohorts)
        self.state = cohorts.SEPARATE_PROCESSES if has_lone_process else m.Wait("a simulation")
        # Ranks that come from a run go first. Of new simulations, the one that has waited longest does.
        for origin, cohort in sorted(self._awake.items(), key=lambda item: item[0].run, reverse=True):
            cohort.watch_turn(obstacle, self._machine.ticks)
            verdict, unconfirmed = cohort.verdict, cohort.unconfirmed()
            if verdict and not unconfirmed and cohort.joins[0].leg_end is not None:
                verdict = next_leg(cohort.joins, verdict)
                if isinstance(verdict, Run) and verdict.earlier_legs:
                    return verdict
            for lobby in unconfirmed:
                if lobby.owes_answer_since is None:
                    self._send(lobby, [])
            if verdict is cohorts.SEPARATE_PROCESSES:
                self._tell(self._awake.pop(origin), cohorts.SEPARATE_PROCESSES)
            elif isinstance(verdict, m.Wait) and not unconfirmed:
                has_hint = not verdict.fatal and any(other[1:] != origin[1:] for other in self._cohorts)
                reason = f"{verdict.reason} {_OTHER_LAUNCH}" if has_hint else verdict.reason
                self._tell(cohort, replace(verdict, reason=reason))
            elif isinstance(verdict, Run) and not (obstacle or unconfirmed):
                return replace(verdict, id=run_id)
            else:
                obstacle = obstacle or "the run to form"  # No later cohort may overtake this one.
                self._tell(cohort, m.Wait(obstacle))
        return None

    def _watch_lobbies(self) -> None:
        ticks = self._machine.ticks
        for lobby in self._lobbies.values():
            is_silent = ticks - (lobby.owes_answer_since or ticks) > TIMEOUTS.suspect
            if is_silent != lobby.is_silent:
                self._note_change(lobby)
            lobby.is_silent = is_silent
            if ticks % TIMEOUTS.reminder == 0:
                lobby.told.clear()

    def _note_change(self, lobby: _Lobby) -> None:
        lobby.census, self._has_news = None, True

    def _sort_into_cohorts(self) -> None:
        censuses = {lobby: lobby.take_census() for lobby in self._lobbies.values()}
        listings = {key: join for census in censuses.values() for key, join in census.listings.items()}
        if (communicators := Communicators(listings)).outline != self._communicators.outline:
            self._communicators = communicators
        links: dict[CohortKey, dict[_Lobby, dict[Link, m.Join]]] = defaultdict(dict)
        rolls: dict[CohortKey, list[Roll]] = defaultdict(list)
        for lobby, census in censuses.items():
            for origin, members, roll in census.by_origin(self._communicators):
                links[origin][lobby] = members
                rolls[origin].append(roll)
        _undo_false_starts(links, rolls)
        before, self._cohorts = self._cohorts, {}
        for origin in dict.fromkeys(origin for origin in (*before, *links) if origin in links):
            joins = list(chain.from_iterable(map(dict.values, links[origin].values())))
            roll, cohort = Roll.merged(rolls[origin]), before.get(origin)
            if cohort and cohort.roll.questions == roll.questions:  # Some may have moved to other lobbies.
                cohort.joins, cohort.links = joins, links[origin]
            else:
                cohort = _Cohort(joins, links[origin], roll)
                cohort.judge(self._machine)
            self._cohorts[origin] = cohort
        self._machines = {machine for census in censuses.values() for machine in census.machines}
        self._instances, self._has_news = None, False

    def _tell(self, cohort: _Cohort, wait: m.Wait) -> None:
        self.state, gist = wait, (wait.fatal, wait.earliest_leg)
        for lobby, links in cohort.links.items():
            if untold := [link for link in links if lobby.told.get(link) != gist]:
                lobby.told |= dict.fromkeys(untold, gist)
                self._send(lobby, [(wait, untold)])

    def _send(self, lobby: _Lobby, answers: list[tuple[m.Directions | m.Wait, list[Link]]]) -> None:
        lobby.owes_answer_since = lobby.owes_answer_since or self._machine.ticks
        self._machine.send(lobby.worker, m.LobbyAnswers(answers, self._machine.ticks))


def _undo_false_starts(
    links: dict[CohortKey, dict[_Lobby, dict[Link, m.Join]]], rolls: dict[CohortKey, list[Roll]]
) -> None:
    """Puts ranks back among those that they were with before, if only some of them have heard of a run.

    That happens when a scheduler is replaced as it begins the run, and its successor never learns of it.
    """
    scattered: dict[CohortKey, list[CohortKey]] = defaultdict(list)
    for origin, by_lobby in links.items():
        if origin.run:
            earlier, *others = {join.earlier_cohort for own in by_lobby.values() for join in own.values()}
            ranks = Roll.merged(rolls[origin]).ranks
            is_partial = any(len(ranks) < join.size for own in by_lobby.values() for join in own.values())
            if earlier is not None and not others and is_partial:
                scattered[origin._replace(run=earlier)].append(origin)
    for home, origins in scattered.items():
        parts = [Roll.merged(rolls[origin]).ranks for origin in (home, *origins) if origin in rolls]
        if len(parts) < 2 or len(set[int]().union(*parts)) < sum(map(len, parts)):
            continue  # Ranks of the same numbers belong to another launch.
        for origin in origins:
            rolls.setdefault(home, []).extend(rolls.pop(origin))
            for lobby, own in links.pop(origin).items():
                returned = {link: replace(join, cohort=home.run) for link, join in own.items()}
                links.setdefault(home, {})[lobby] = links.get(home, {}).get(lobby, {}) | returned


def is_rank_of(run: Run, join: m.Join) -> bool:
    return run.has_rank(join.rank, join.instance)
