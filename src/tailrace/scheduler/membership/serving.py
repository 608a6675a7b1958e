"""Who serves: a pure function of what the workers have measured, and of who holds last copies.

Every worker that answers the scheduler serves, unless one of four rules benches it.

`retiring`: it wants to leave, and the jobs do not need its memory, nor the second copies its place.
`cut off`: it and a worker that goes on do not reach each other. `Standing` says which of the two goes on.
`on a machine that is cut off`: the cut of another there lies in their link, and no copy or job needs it.
`flapping`: it was lost only lately, and neither the second copies nor the jobs' memory need it.

A benched worker keeps its copies until it has handed them over, so a wrong choice costs only time. Workers go
on measuring a cut for as long as it lasts, so nobody is put to work just to see whether it has healed.
"""

from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Mapping, Set
from typing import NamedTuple, TypeAlias

from tailrace.protocol.control.failure_groups import groups_by_id, with_both_copies
from tailrace.protocol.control.placement import Member, Placement
from tailrace.protocol.timeouts import TIMEOUTS
from tailrace.protocol.wire.messages import Reach
from tailrace.scheduler.membership.outages import Outage

Pair: TypeAlias = tuple[str, str]
"""Two workers, by their ids."""


class Candidate(NamedTuple):
    member: Member
    is_leaving: bool
    reach: Reach
    outage: Outage
    is_late: bool = False
    """Whether it has lately fallen behind far more than the others, for want of CPU time."""


class Standing(NamedTuple):
    """Of two workers that do not reach each other, the one goes on that first has more of these.

    A worker's side is all those that it is joined to by a chain of workers which hear each other.
    """

    last_copies_on_its_side: bool
    machines_on_its_side: int
    ranks_on_its_side: bool
    workers_on_its_side: int
    last_copies: bool
    work_in_progress: bool
    punctuality: bool
    machines_in_reach: int
    link: tuple[int, int]
    """The machines that all workers of its machine reach, and the shortness of their longest round trip."""
    steadiness: int
    seniority: int


def who_is_benched(
    candidates: Mapping[str, Candidate],
    cuts: Collection[Pair],
    holders: Collection[Pair],
    placement: Placement,
    ticks: int,
    *,
    is_memory_short: bool = False,
) -> dict[str, str]:
    """Returns the rule that benches each worker that does not serve. One that would leave none is skipped.

    `candidates` are in the order of their joining, and `holders` has the two holders of any data.
    `is_memory_short` says that the jobs do not fit on those that would serve otherwise.
    """
    serving = {member.id for member in placement.members}
    left, benched = dict(candidates), dict[str, str]()

    def bench(reasons: Mapping[str, str]) -> None:
        for name in reasons if len(reasons) < len(left) else ():
            benched[name] = reasons[name]
            del left[name]

    present = (candidates.keys() & pair for pair in holders)
    last_copies = [pair & serving or pair for pair in present if pair]
    if not is_memory_short:
        bench({name: "retiring" for name, worker in left.items() if worker.is_leaving})
    if cuts := [cut for cut in cuts if cut[0] in left and cut[1] in left]:
        bench(_cut_off(left, cuts, last_copies, serving))
        if not is_memory_short and (mates := _on_cut_machines(candidates, left, cuts, serving, ticks)):
            others = left.keys() - {worker.member.id for worker in mates}
            needed = _for_second_copies(left, mates).union(
                *(pair for pair in last_copies if not pair & others)
            )
            names = (worker.member.id for worker in mates if worker.member.id not in needed)
            bench(dict.fromkeys(names, "on a machine that is cut off"))
    if held := [left[name] for name in left.keys() - serving if left[name].outage.holds(ticks)]:
        promising = [worker.member for worker in held if worker.outage.false_starts < 2]
        needed = needed_for_copies(promising, last_copies, placement)
        needed |= {member.id for member in promising if is_memory_short}
        rested = {name for name in needed if ticks >= left[name].outage.began_at + TIMEOUTS.hold_down}
        if "retiring" in benched.values() and (spare := _for_second_copies(left, held)):
            # The retiring workers hand over to a spare one at once, or else serve on until its wait ends.
            if not (takers := spare & {member.id for member in promising}):
                return who_is_benched(candidates, cuts, holders, placement, ticks, is_memory_short=True)
            rested |= takers
        bench({worker.member.id: "flapping" for worker in held if worker.member.id not in rested})
    return benched


def _cut_off(
    workers: Mapping[str, Candidate], cuts: Collection[Pair], last_copies: list[set[str]], serving: Set[str]
) -> dict[str, str]:
    """Takes the workers on by their standing, but none that has a cut to one taken on, nor its side."""
    opponents: dict[str, set[str]] = defaultdict(set)
    for one, other in cuts:
        opponents[one].add(other)
        opponents[other].add(one)
    standings, missed, round_trips = dict[str, Standing](), defaultdict[str, set[str]](set), Counter[str]()
    for name, (member, _, reach, *_) in workers.items():
        missed[member.machine] |= {workers[other].member.machine for other in opponents[name]} - {
            member.machine
        }
        round_trips[member.machine] = max(round_trips[member.machine], reach.round_trip_ticks)
    sole_holders = {name for pair in last_copies if len(pair) == 1 or not pair & serving for name in pair}
    seniority = {name: -place for place, name in enumerate(workers)}
    for side in _sides(workers, opponents):
        has_copies = any(pair <= side for pair in last_copies)
        machines = len({workers[name].member.machine for name in side})
        has_ranks = any(workers[name].reach.hears_ranks for name in side)
        beyond = {other for name in side for other in opponents[name]} - side
        for name in side:
            machine = workers[name].member.machine
            standings[name] = Standing(
                *(has_copies, machines, has_ranks, len(side)),
                last_copies=name in sole_holders,
                work_in_progress=name in serving,
                punctuality=not workers[name].is_late,
                machines_in_reach=-len({workers[other].member.machine for other in opponents[name]}),
                link=(-len(missed[machine]), -round_trips[machine]),
                steadiness=-workers[name].outage.hold_ticks,
                seniority=seniority[name],
            )
            opponents[name] |= beyond
    taken, reasons = set[str](), dict[str, str]()
    for name in sorted(workers, key=standings.__getitem__, reverse=True):
        if winner := max(opponents[name] & taken, key=standings.__getitem__, default=None):
            compared = zip(Standing._fields, standings[winner], standings[name], strict=True)
            decisive = next(field for field, more, less in compared if more != less).replace("_", " ")
            reasons[name] = f"cut off from {workers[winner].member.name}, which goes on for its {decisive}"
        else:
            taken.add(name)
    return reasons


def _on_cut_machines(
    candidates: Mapping[str, Candidate],
    left: Mapping[str, Candidate],
    cuts: Collection[Pair],
    serving: Set[str],
    ticks: int,
) -> list[Candidate]:
    """Those that are `left` on a machine which loses a worker to a cut, where its link is to blame.

    That shows as long round trips, or as a second loss. The others would follow one by one, an epoch each.
    """
    machines = {name: worker.member.machine for name, worker in candidates.items()}
    losers = {name for cut in cuts if machines[cut[0]] != machines[cut[1]] for name in cut} - left.keys()
    lately = {
        name for name, own in candidates.items() if own.outage.hold_ticks and own.outage.is_recent(ticks)
    }
    counts = Counter(machines[name] for name in losers | lately)
    blamed = {machine for machine, count in counts.items() if count > 1}
    blamed |= {machines[name] for name, own in candidates.items() if own.reach.round_trip_ticks}
    struck = {machines[name] for name in losers & serving} & blamed
    return [worker for name, worker in left.items() if machines[name] in struck]


def _sides(workers: Mapping[str, Candidate], opponents: Mapping[str, Set[str]]) -> Iterable[set[str]]:
    sides = {name: {name} for name in workers}
    for name, worker in workers.items():
        for peer in worker.reach.heard:
            if peer in sides and peer not in sides[name] and peer not in opponents[name]:
                # Only the smaller side is gone through, or thousands of workers would take quadratic time.
                smaller, larger = sorted([sides[name], sides[peer]], key=len)
                larger |= smaller
                sides |= dict.fromkeys(smaller, larger)
    return {id(side): side for side in sides.values()}.values()


def _for_second_copies(workers: Mapping[str, Candidate], held: list[Candidate]) -> set[str]:
    """Those of the held workers without which one fault could take all the others."""
    groups = groups_by_id([worker.member for worker in workers.values()])
    names = {worker.member.id for worker in held}
    others = [group for name, group in groups.items() if name not in names]
    if len(set(others)) > 1:
        return set()
    return {name for name in names if len(others) < 2 or groups[name] != others[0]}


def needed_for_copies(others: list[Member], last_copies: list[set[str]], placement: Placement) -> set[str]:
    """Those of the others that hold last copies, or would keep one fault from taking both copies."""
    groups, serving = groups_by_id(placement.members + others), [member.id for member in placement.members]
    exposed = with_both_copies([groups[name] for name in serving], placement.standbys)
    awaited = {name for pair in last_copies if pair.isdisjoint(serving) for name in pair}
    return {
        member.id
        for member in others
        if len(serving) < 2 or member.id in awaited or (exposed and groups[member.id] not in exposed)
    }
