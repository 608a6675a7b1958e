"""Which machines serve which member. This is one pure function, so any agent can take it over."""

from collections import Counter
from collections.abc import Callable, Collection, Mapping, Sequence

from msgspec import Struct
from msgspec.structs import replace


class PoolMachine(Struct, frozen=True):
    """What an agent says of its machine."""

    name: str
    rack: str
    places: int
    """How many workers it may run."""
    workers: int
    """How many workers a member gets."""
    memory_limit_bytes: int = 0
    """Each worker's."""
    is_leaving: bool = False
    idle: list[str] = []
    """The clusters that it is home to, which are only kept for their results in memory."""
    ended: list[str] = []
    """The clusters that it has stopped, and that the plan may still name."""
    deserted: list[str] = []
    """The clusters that it is home to, which have no simulation, and only wait for their silent workers."""
    address: str = ""
    """Where the other agents test their way to it."""
    unreached: list[str] = []
    """The machines that its latest test has missed."""
    reaches_most: bool = False
    is_cut_off: bool = False
    """Whether it has long been out of touch with most machines, though it reaches the folder."""

    @property
    def takes_members(self) -> bool:
        return not (self.is_leaving or self.is_cut_off)

    @property
    def group(self) -> tuple[str, str]:
        """What may fail together with it."""
        return ("rack", self.rack) if self.rack else ("machine", self.name)


class MemberSeat(Struct, frozen=True):
    """One member's cluster."""

    cluster: str
    """An id that is never used again, so a member that returns gets a new cluster."""
    home: str
    """The machine that runs its first scheduler and its recorders, and that stops it."""
    workers: list[str]
    """The machine of each."""
    is_wanted_back: bool = False
    """It is idle, and another member waits for its place, or all its machines are leaving."""


class SeatingPlan(Struct, frozen=True):
    """Members go by the names of their files."""

    seats: dict[str, MemberSeat] = {}
    queue: list[str] = []
    idle: list[str] = []
    """The members whose clusters are idle, in the order in which they became so."""
    folder: str = ""
    """The pool's own, so that a copy of the folder does not pass for it."""


class Serving(Struct, frozen=True):
    """What a cluster's log says, which both sides of a cut can read."""

    machines: list[str] = []
    """Those whose workers serve it."""
    has_had_run: bool = False


def next_plan(
    plan: SeatingPlan,
    machines: Sequence[PoolMachine],
    requests: Collection[str],
    serving: Mapping[str, Serving],
    new_id: Callable[[], str],
) -> SeatingPlan:
    """`machines` are those that are alive, and at least one is. Seated members come before waiting ones.

    `serving` is by cluster, and is needed only while some machine misses another.
    A deserted cluster comes last, since its new workers hold nothing, and it may wait for ever.
    """
    by_name = {machine.name: machine for machine in machines}
    ended = {cluster for machine in machines for cluster in machine.ended}
    seats = {member: seat for member, seat in plan.seats.items() if seat.cluster not in ended}
    deserted_clusters = {cluster for machine in machines for cluster in machine.deserted}
    deserted = {member: seat for member, seat in seats.items() if seat.cluster in deserted_clusters}
    served = {member: seat for member, seat in seats.items() if member not in deserted}
    room = _Room(by_name, served.values())
    idle_clusters = {cluster for machine in machines for cluster in machine.idle}
    for member, seat in served.items():
        logged = serving.get(seat.cluster, Serving())
        is_lost_to_ranks = logged.has_had_run and member in requests
        side = [] if is_lost_to_ranks else [by_name[name] for name in logged.machines if name in by_name]
        seats[member] = room.on_side(seat, side, seat.cluster in idle_clusters)

    waiting = dict.fromkeys([*plan.queue, *sorted(requests)])
    queue = [member for member in waiting if member in requests and member not in seats]
    while queue and (workers := room.for_newcomer()):
        seats[queue.pop(0)] = MemberSeat(new_id(), workers[0], workers)
    seats |= {member: room.for_deserted(seat, is_wanted=bool(queue)) for member, seat in deserted.items()}

    # Their order stands, so a cluster that is being stopped for a waiting member keeps counting for it.
    idle = [member for member in dict.fromkeys([*plan.idle, *seats]) if member in seats]
    idle = [member for member in idle if seats[member].cluster in idle_clusters]
    stranded = [member for member in idle if by_name[seats[member].home].is_leaving]
    wanted = {*[member for member in idle if member not in stranded][: len(queue)], *stranded}
    seats = {member: replace(seat, is_wanted_back=member in wanted) for member, seat in seats.items()}
    return replace(plan, seats=seats, queue=queue, idle=idle)


class _Room:
    """The free places, which it hands out."""

    def __init__(self, machines: Mapping[str, PoolMachine], seats: Collection[MemberSeat]) -> None:
        self._machines, self._size = machines, max(machine.workers for machine in machines.values())
        staying = [machine for machine in machines.values() if machine.takes_members]
        self._staying = [machine.name for machine in staying]
        self._free = Counter({machine.name: machine.places for machine in staying})
        self._free.subtract(name for seat in seats for name in seat.workers)
        self._least_groups = min(2, self._size, len({machine.group for machine in staying}))

    def for_newcomer(self) -> list[str]:
        """All its workers, or none."""
        workers: list[str] = []
        self._fill(workers)
        if len(workers) == self._size and self._groups(workers) >= self._least_groups:
            return workers
        self._free.update(workers)
        return []

    def for_deserted(self, seat: MemberSeat, *, is_wanted: bool) -> MemberSeat:
        """It keeps its home, whose scheduler needs no place, and has workers only while nobody waits."""
        workers: list[str] = []
        for name in () if is_wanted else seat.workers:
            if self._free[name] > 0:
                workers.append(name)
                self._free[name] -= 1
        if not is_wanted:
            self._fill(workers)
        home = seat.home if seat.home in self._staying else self._home_of(seat, workers)
        return replace(seat, home=home, workers=workers)

    def on_side(self, seat: MemberSeat, side: list[PoolMachine], is_idle: bool) -> MemberSeat:
        """Mends the seat, but keeps it on the `side` of a cut where its cluster goes on, if one is known.

        Workers that are cut off could not hand their copies over. The home has the recorders, and no place.
        """
        home = self._home_of(seat, [machine.name for machine in side])
        if side and all(machine.is_cut_off for machine in side):
            return replace(seat, home=home, workers=[name for name in seat.workers if name in self._machines])
        mended = self._mended(seat, is_idle)
        is_parted = side and all(mended.home in machine.unreached for machine in side)
        return replace(mended, home=home) if is_parted else mended

    def _mended(self, seat: MemberSeat, is_idle: bool) -> MemberSeat:
        """Makes up for machines that take no members as far as there is room, and spreads a crowded seat.

        An idle cluster would keep a leaving machine for good, so it makes do with its other workers.
        """
        alive = [name for name in seat.workers if name in self._machines]
        workers = [name for name in alive if self._machines[name].takes_members]
        if len(workers) == self._size and self._groups(workers) < self._least_groups:
            self._free[workers.pop()] += 1  # It goes back there if no other group has room.
        self._fill(workers)
        if not (is_idle and workers):
            leaving = [name for name in alive if not self._machines[name].takes_members]
            workers += leaving[: max(0, self._size - len(workers))]
        return replace(seat, home=self._home_of(seat, workers), workers=workers)

    def _home_of(self, seat: MemberSeat, workers: list[str]) -> str:
        choices = workers or self._staying or [*self._machines]
        return seat.home if seat.home in choices else choices[0]

    def _fill(self, workers: list[str]) -> None:
        while len(workers) < self._size and (free := +self._free):
            used = Counter(self._machines[name].group for name in workers)
            workers.append(min(free, key=lambda name: (used[self._machines[name].group], -free[name], name)))
            self._free[workers[-1]] -= 1

    def _groups(self, workers: list[str]) -> int:
        return len({self._machines[name].group for name in workers})
