"""The workers that are linked to the scheduler, and what each has measured. `serving.py` says which serve.

Workers only report silences. Whether one is long enough to be a cut is decided here, where the round trips of
both ends are known.
"""

from bisect import bisect_left, insort
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass, field

from tailrace.protocol.control.failure_groups import groups_by_id
from tailrace.protocol.control.jobs import FOREVER
from tailrace.protocol.control.placement import Member, Placement
from tailrace.protocol.lateness import Lateness
from tailrace.protocol.state_machine import Link
from tailrace.protocol.timeouts import EXCUSED_TICKS, PULSES_PER_TICK, ROUND_TRIPS, TIMEOUTS
from tailrace.protocol.wire.messages import Reach, Report
from tailrace.scheduler.membership.damaged_paths import DamagedPaths
from tailrace.scheduler.membership.detours import Detours
from tailrace.scheduler.membership.outages import Outages, speeds_on_return
from tailrace.scheduler.membership.serving import Candidate, Pair, who_is_benched

NAMED = 3


def name_workers(members: Sequence[Member]) -> str:
    names = sorted(member.name for member in members)
    more = f" and {len(names) - NAMED} more" if len(names) > NAMED else ""
    return f"worker{'s' * (len(names) != 1)} {', '.join(names[:NAMED])}{more}"


@dataclass(slots=True)
class Worker:
    link: Link
    member: Member
    leaving: bool
    report: Report | None = None
    reach: Reach = field(default_factory=Reach)
    reach_at: int = 0
    """The tick at which `reach` came. Its silences go on until the worker says that they have ended."""
    excused_ticks: int = 0
    """For how many of the ticks since then it, or a peer that it misses, was too busy to end a silence."""
    answered_at: int = -FOREVER
    """The tick of its latest echo or report, or the first that its latest excuse stood for."""
    is_taken_up: bool = False
    """Whether it has been sealed on this link. Until then only its lobby speaks with the scheduler."""


class Membership:
    def __init__(self) -> None:
        self.workers: dict[Link, Worker] = {}
        self.departed: set[str] = set()
        """The ids of the workers whose links have closed. A seal does not wait for their reports."""
        self.unreported: set[Link] = set()
        """The workers that have been sealed, and have yet to report."""
        self.broken: set[Pair] = set()
        """The links whose failure has ended the epoch. An empty id stands for the scheduler."""
        self.able_stand_ins: set[str] = set()
        """The ids of the workers whose stand-ins could lead when they were last heard."""
        self.crowded: list[Member] = []
        """The workers that would serve alone, were they not short of memory for the jobs. Else empty."""
        self.evictions = self.installed_at = 0
        self.detours, self.outages = Detours(), Outages()
        self.lateness = Lateness()
        self.news: list[str] = []
        """Decisions in words, for the shell to log and clear."""
        self._by_id: dict[str, Worker] = {}
        self._sorted_ids: list[str] = []
        self._troubled: dict[str, Worker] = {}
        """Those that report a silence or a delay. A tick looks at no others, and so costs little."""
        self._overdue: set[Pair] = set()
        """The cuts that have ended the epoch."""
        self._damaged_paths = DamagedPaths()

    @property
    def are_all_leaving(self) -> bool:
        return all(worker.leaving for worker in self.workers.values())

    def is_any_retiring(self, placement: Placement) -> bool:
        """Whether a worker on the bench has yet to leave."""
        return any(
            worker.leaving for worker in filter(None, (self.find(own.id) for own in placement.benched))
        )

    def add(self, worker: Worker) -> None:
        self.workers[worker.link] = self._by_id[worker.member.id] = worker
        insort(self._sorted_ids, worker.member.id)
        self.departed.discard(worker.member.id)

    def remove(self, link: Link) -> Worker:
        self.unreported.discard(link)
        self._troubled.pop(name := self.workers.pop(link).member.id, None)
        del self._sorted_ids[bisect_left(self._sorted_ids, name)]
        return self._by_id.pop(name)

    def sample_addresses(self, most: int) -> list[str]:
        """Those of the workers with the lowest ids. Ids are random, so they lie on all machines and racks."""
        return [self._by_id[name].member.address for name in self._sorted_ids[:most]]

    def note(self, worker: Worker, reach: Reach, ticks: int) -> None:
        if reach.measured_at >= worker.reach.measured_at:
            worker.reach, worker.reach_at, worker.excused_ticks = reach, ticks, 0
            self.able_stand_ins.discard(worker.member.id)
            if reach.has_able_stand_in:
                self.able_stand_ins.add(worker.member.id)
            self._troubled.pop(worker.member.id, None)
            if reach.silent or reach.missed_pulses or reach.round_trip_ticks or reach.install_ticks:
                self._troubled[worker.member.id] = worker

    def excuse(self, excuses: Mapping[str, int], ticks: int) -> None:
        """Takes note of the ticks that busy workers have lost, by their ids."""
        for worker in filter(None, map(self.find, excuses)):
            worker.answered_at = max(worker.answered_at, ticks - EXCUSED_TICKS)
        for name, worker in self._troubled.items():
            lost_ticks = max(excuses.get(party, 0) for party in (name, *worker.reach.silent))
            worker.excused_ticks = min(worker.excused_ticks + lost_ticks, ticks - worker.reach_at)

    def find(self, member_id: str) -> Worker | None:
        return self._by_id.get(member_id)

    def reports(self) -> dict[str, Report]:
        return {worker.member.id: worker.report for worker in self.workers.values() if worker.report}

    def allowance_ticks(self, names: Iterable[str], ticks: int) -> int:
        """By how much to lengthen a timeout that involves these workers.

        That is a few round trips, and early in an epoch also the time that the last took to install.
        """
        if not self._troubled:
            return 0
        epoch_ticks = ticks - self.installed_at
        return max(
            (
                ROUND_TRIPS * reach.round_trip_ticks
                + (reach.install_ticks if epoch_ticks < reach.install_ticks + TIMEOUTS.failover else 0)
                for reach in (self._troubled[name].reach for name in names if name in self._troubled)
            ),
            default=0,
        )

    def is_network_slow(self, placement: Placement) -> bool:
        """Whether the workers of three machines or more hear each other late, or not at all.

        No single fault explains that. So silence then moves no work, until a link has stalled and so broken.
        """
        machines = {member.id: member.machine for member in placement.members}
        for name, own in machines.items():
            reach = self._by_id[name].reach if name in self._by_id else Reach()
            is_deaf = reach.silent and all(machines.get(peer, own) == own for peer in reach.heard)
            if not (is_deaf or reach.round_trip_ticks > TIMEOUTS.uneasy):
                return False
        return len(set(machines.values())) > 2

    def cuts(self, placement: Placement, ticks: int, timeout_ticks: int) -> set[Pair]:
        """Each worker with a peer that it does not reach. Only two that both serve are given the timeout."""
        serving = {member.id for member in placement.members}
        is_slow = self.is_network_slow(placement) and not any(name for name, _ in self.broken)
        members = (worker.member for worker in self.workers.values())
        cuts = self.broken | self._damaged_paths.cuts(members, ticks)
        for name, worker in self._troubled.items():
            for peer, silent_ticks in worker.reach.silent.items():
                since_ticks = ticks - worker.reach_at - worker.excused_ticks
                late_ticks = silent_ticks + since_ticks - self.allowance_ticks((name, peer), ticks)
                if (
                    name not in serving
                    or peer not in serving
                    or (late_ticks >= timeout_ticks and not is_slow)
                ):
                    cuts.add((name, peer))
        return cuts

    def _borne_out_cuts(self, placement: Placement, ticks: int) -> set[Pair]:
        """The cuts, and the shorter silences at their machines, which the same fault has probably caused."""
        machines = {member.id: member.machine for member in placement.members}
        cuts = self.cuts(placement, ticks, TIMEOUTS.suspect)
        among_serving = (cut for cut in cuts | self._overdue if machines.keys() >= set(cut) - {""})
        struck = {machines[name] for cut in among_serving for name in cut if name}
        shorter = self.cuts(placement, ticks, TIMEOUTS.uneasy) - cuts
        return cuts | {cut for cut in shorter if any(machines[name] in struck for name in cut)}

    def stopped(self, placement: Placement) -> set[str]:
        """The serving workers whose pulses have stopped, and that have not answered the scheduler since.

        There are none unless one fault explains every missed pulse. Otherwise the cause may be a flood.
        Nor does a pulse count where round trips are long, since the echo could not come in time.
        """
        doubted, stopped = set(), set()
        for watcher in self._troubled.values():
            for name, missed in watcher.reach.missed_pulses.items():
                stopped_at, worker = watcher.reach_at - missed // PULSES_PER_TICK, self.find(name)
                has_answered = worker is not None and worker.answered_at >= stopped_at
                if watcher.reach.epoch == placement.epoch and not has_answered:
                    doubted.add(name)
                    if not (watcher.reach.round_trip_ticks or (worker and worker.reach.round_trip_ticks)):
                        stopped |= {name} & watcher.reach.stopped
        if len(doubted) < 2:
            return stopped
        groups = groups_by_id(placement.members)
        return stopped if len({groups[name] for name in doubted}) == 1 < len(set(groups.values())) else set()

    def overdue(self, placement: Placement, ticks: int) -> list[Member]:
        """The serving workers that have been out of touch with each other for too long in this epoch."""
        if not self._troubled or ticks - self.installed_at < TIMEOUTS.suspect:
            return []
        serving = {member.id: member for member in placement.members}
        cuts = (cut for cut in self.cuts(placement, ticks, TIMEOUTS.suspect) if serving.keys() >= set(cut))
        self._overdue = set(cuts)
        return [serving[name] for name in set[str]().union(*self._overdue)]

    def _cuts_at_slow_link(self, placement: Placement) -> set[Pair]:
        """The cuts that ended the epoch, if they lie at the one machine of several with long round trips.

        Such silences come and go, so the reports may lack them, and the next would end another epoch.
        """
        machines = {member.id: member.machine for member in placement.members}
        slow = {worker.member.machine for worker in self._troubled.values() if worker.reach.round_trip_ticks}
        is_alone = len(slow) == 1 and len(set(machines.values())) > 2
        return {cut for cut in self._overdue if is_alone and not slow.isdisjoint(map(machines.get, cut))}

    def would_change(self, placement: Placement, holders: Collection[Pair], ticks: int) -> bool:
        """Whether other workers would serve in a new epoch."""
        cuts = self.cuts(placement, ticks, TIMEOUTS.suspect)
        benched = self.benched(self._by_id, cuts, holders, placement, ticks)
        return self._by_id.keys() - benched.keys() != {member.id for member in placement.members}

    def benched(
        self,
        among: Collection[str],
        cuts: Collection[Pair],
        holders: Collection[Pair],
        placement: Placement,
        ticks: int,
    ) -> dict[str, str]:
        is_any_held = not self.outages.held(ticks).isdisjoint(among)
        is_any_cut = any(one in among and other in among for one, other in cuts)
        if not (is_any_cut or is_any_held or any(worker.leaving for worker in self.workers.values())):
            return {}  # No rule can apply, and thousands of workers take their time.
        candidates = {
            name: Candidate(
                worker.member,
                worker.leaving,
                worker.reach,
                self.outages.of(name),
                name in self.lateness.much_later,
            )
            for name, worker in self._by_id.items()
            if name in among
        }
        return who_is_benched(candidates, cuts, holders, placement, ticks, is_memory_short=bool(self.crowded))

    def _note_damage(self, worker: Worker, ticks: int) -> None:
        for peer in filter(None, map(self.find, worker.reach.garbled)):
            if self._damaged_paths.add(worker.member, peer.member, ticks):
                self.news.append(
                    f"the network damages every try from worker {peer.member.name} to {worker.member.name}, "
                    "so their machines count as cut apart"
                )

    def select(
        self,
        before: Placement,
        holders: Collection[Pair],
        ticks: int,
        *,
        has_worked: bool,
        has_room: Callable[[list[Member]], bool],
    ) -> tuple[list[Worker], list[Worker]]:
        """Splits the workers that reported into those that serve and those on the bench.

        `has_worked` says whether all copies had reached their places in the sealed epoch.
        `has_room` says whether the jobs would fit on some of the workers.
        """
        here = {name: worker for name, worker in self._by_id.items() if worker.report}
        for worker in here.values():
            self._note_damage(worker, ticks)
        cuts, self.crowded = self._borne_out_cuts(before, ticks), []
        cuts |= self._cuts_at_slow_link(before)
        benched = self.benched(here, cuts, holders, before, ticks)
        if benched and not has_room(rest := [here[name].member for name in here if name not in benched]):
            self.crowded = rest
            benched = self.benched(here, cuts, holders, before, ticks)
        lost: set[str] = set()
        for member in before.members:
            is_silent = member.id not in here and member.id not in self.departed
            if reason := "silent" if is_silent else benched.get(member.id):
                self.news.append(f"worker {member.name} no longer serves, because it is {reason}")
                lost |= {member.id} if reason != "retiring" else set()
        self.evictions += len(lost)
        speeds = speeds_on_return(before, {name: here[name].reach for name in lost & here.keys()})
        lost |= self._by_id.keys() - here.keys()  # A seal waits for one that comes back and is late again.
        # Either end may have broken a link. If one does so again and again, it becomes the less steady.
        lost = lost.union(*(link for link in self.broken if here.keys() >= set(link)))
        known = {own.id: own for own in before.members} | {n: own.member for n, own in self._by_id.items()}
        self.outages.recall(here.keys() - benched.keys() - {own.id for own in before.members}, ticks)
        self.outages.add([known[name] for name in sorted(lost)], speeds, ticks, had_worked=has_worked)
        self.broken.clear()
        self._overdue.clear()
        self.departed.clear()
        return [here[name] for name in here if name not in benched], [here[name] for name in sorted(benched)]
