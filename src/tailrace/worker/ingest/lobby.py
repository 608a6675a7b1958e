"""The ranks that wait at this worker to be told their run and their holders.

The worker decides nothing. It holds their links, so that the scheduler needs none, passes on their questions
and departures in batches, and hands out the answers. The scheduler knows each rank by its link's number.
"""

from collections.abc import Callable

from tailrace.protocol.state.legs import Leg
from tailrace.protocol.state_machine import Link, Machine, Message
from tailrace.protocol.wire import messages as m
from tailrace.protocol.wire.documents import Run
from tailrace.worker.cluster.scheduler_link import SchedulerLink


def _precedence(join: m.Join) -> tuple[int, str, str, int, Leg]:
    """Smaller simulations come first, so that one which can never fit keeps out no other."""
    return join.size, join.simulation, join.launch_id, join.place.first or 0, join.cohort


class Lobby:
    def __init__(self, machine: Machine, scheduler_link: SchedulerLink) -> None:
        self.links: set[Link] = set()
        self._machine, self._scheduler_link = machine, scheduler_link
        self._joins: dict[Link, m.Join] = {}
        """Those of the ranks that have had no directions yet. A new scheduler is told of them all."""
        self._unanswered: set[Link] = set()
        self._changed: set[Link] = set()
        """The links of which the scheduler lacks the latest news."""
        self._reported_on: Link | None = None
        self._answered_on: Link | None = None
        """The link on which the scheduler has last spoken to the lobby."""
        self._reported_at = -1
        self._roll_call: int | None = None
        """The latest that has yet to be answered."""

    @property
    def has_ranks(self) -> bool:
        """Whether any rank waits here whose machine answers."""
        return len(self.links) > len(self._unanswered)

    def last_in_line(self, newcomer: Link, join: m.Join, is_running: Callable[[m.Join], bool]) -> Link:
        """The link to send away if there is no room for the newcomer's. It may be that one.

        All workers put the simulations in the same order, so that at least one of those becomes whole.
        """
        waiting = {newcomer: join} | {
            link: other for link, other in self._joins.items() if not is_running(other)
        }
        return max(waiting, key=lambda link: _precedence(waiting[link]))

    def waiting_simulations(self, run: Run | None) -> list[str]:
        """The names of those that have yet to have a run."""
        new = (join for join in self._joins.values() if not join.cohort)
        return sorted(
            {join.simulation for join in new if not (run and run.has_rank(join.rank, join.instance))}
        )

    def receive(self, link: Link, message: Message) -> None:
        if isinstance(message, m.Join):
            self._joins[link] = message
        elif isinstance(message, m.Unanswered):
            (self._unanswered.add if message.is_unanswered else self._unanswered.discard)(link)
        self.links.add(link)
        self._changed.add(link)

    def closed(self, link: Link) -> None:
        self.links.remove(link)
        self._joins.pop(link, None)
        self._unanswered.discard(link)
        self._changed.add(link)

    def hand_out(self, answers: m.LobbyAnswers) -> None:
        self._roll_call, self._answered_on = answers.roll_call, self._scheduler_link.link
        for answer, links in answers.answers:
            for link in filter(self.links.__contains__, links):
                self._machine.send(link, answer)
                if isinstance(answer, m.Directions):
                    self._joins.pop(link, None)

    def report(self) -> None:
        """Tells the scheduler what has changed: once in a tick, and whenever it has asked."""
        scheduler, ticks = self._scheduler_link, self._machine.ticks
        if scheduler.link is None or not (scheduler.is_answered or scheduler.link == self._answered_on):
            self._roll_call = None
            return
        if self._reported_on != scheduler.link:
            self._reported_on, self._changed = scheduler.link, set(self._joins)
        if self._roll_call is None and (not self._changed or self._reported_at == ticks):
            return
        joins = {link: self._joins[link] for link in sorted(self._changed) if link in self._joins}
        left, unanswered = sorted(self._changed - self.links), frozenset(self._unanswered)
        scheduler.tell(m.LobbyReport(m.by_outline(joins), left, unanswered, self._roll_call))
        self._changed, self._reported_at, self._roll_call = set(), ticks, None
