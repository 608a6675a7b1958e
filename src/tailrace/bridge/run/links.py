"""A rank's links during one run: a control link to each of its two holders, and a bulk link to the primary.

The rank never closes an open control link. A holder can therefore take a close as proof that the rank has
died, however long the rank's thread goes without running. The control link to the standby also brings the
address of a new primary, so that a failover needs neither the scheduler nor the contact file.

After a long cut the rank may have two control links to one holder, and TCP may deliver the old one's messages
after the new one's. A holder speaks only on the newest link that it knows. So once the rank has heard a link,
it lets go of the older ones to that holder, and never acts on a message that a later one has overtaken.

A tile cannot overtake another on its link. So if several priorities read elements, the higher ones get bulk
links of their own, called *lanes*. The bulk links are replaced together, and all is then offered again.
"""

from collections.abc import Sequence
from dataclasses import dataclass
from itertools import takewhile
from math import inf

from tailrace.protocol.state.legs import Leg
from tailrace.protocol.state_machine import Ending, Link, Machine, Message, Payload, Use
from tailrace.protocol.timeouts import TIMEOUTS
from tailrace.protocol.wire import messages as m
from tailrace.protocol.wire.messages.ranks import LANES
from tailrace.protocol.wire.tiles import Clause


@dataclass(slots=True)
class ControlLink:
    address: str
    is_open: bool = False
    route_due_at: int = 0
    """The tick until which a route is expected on it, because the rank has answered a ping."""


class Links:
    def __init__(self, machine: Machine, run: Leg, rank: int) -> None:
        self.epoch = 0
        self.holders: list[str] = []
        self.primary: Link | None = None
        """The control link on which the primary has given this rank its assignment."""
        self.bulk: Link | None = None
        self.silent_ticks = 0
        """The ticks since the primary's last heartbeat.

        The primary sends them only while it hears both of the rank's links, so one shows that all is well.
        """
        self._machine, self._run, self._rank = machine, run, rank
        self._control_links: dict[Link, ControlLink] = {}
        """In the order in which they were dialled."""
        self._bulk_is_open = False
        self._lane_of: dict[int, int] = {}
        """By pipeline, and by the negative step of each job's static arrays. Lane 0 is `bulk`."""
        self._lanes: list[Link] = []
        """The links of the further lanes."""
        self._open_lanes: dict[int, Link] = {}
        """By number, those that the primary has answered, and so would miss if they fell silent."""
        self._answers_due = 0
        """For how many offers of copies the primary has yet to say which it wants."""
        self._asked_at = 0
        """The tick of the latest dial, opening, offer or change of primary."""
        self._disconnected = False
        """The control link to the primary has broken, and no other has taken its place."""
        self._refusing: set[str] = set()
        self._unanswering: set[str] = set()
        """The holders whose latest dial timed out. Waiting for the next would only hold `put` up."""
        self._unheard_ticks = self._stale_ticks = 0
        """The ticks since any holder's heartbeat, and since one from a holder in touch with the cluster."""
        self.halted_ticks = 0
        """For how long the primary has not said that the cluster is working."""
        self._complained_at: int | None = None
        """The tick of the oldest complaint that the standby has left unanswered."""
        self._cut_off_at = self._directed_at = -inf
        """The ticks of the standby's latest late answer, and of the first directions in a silence."""

    @property
    def connected(self) -> bool:
        return self.primary is not None and self._bulk_is_open and self.silent_ticks < TIMEOUTS.suspect

    @property
    def is_connecting(self) -> bool:
        """Whether it has just dialled, moved or been pinged, so that a few round trips should restore it.

        That is a control link to each holder, and a primary that has asked for the copies which it lacks.
        """
        control_links = list(self._control_links.values())  # `put` asks without the lock.
        if any(self._machine.ticks < link.route_due_at for link in control_links):
            return True
        if self._machine.ticks - self._asked_at >= TIMEOUTS.retry:
            return False
        if self.holders[0] in (away := self._refusing | self._unanswering):
            return False
        opening = {link.address for link in control_links if not link.is_open} - away
        return not self.connected or self._answers_due > 0 or not opening.isdisjoint(self.holders)

    @property
    def refused(self) -> bool:
        """Whether the machines of both holders say that those are dead."""
        return self._refusing.issuperset(self.holders)

    @property
    def lost(self) -> bool:
        """Whether only the scheduler can say where the rank should go."""
        return self.refused or self._unheard_ticks >= TIMEOUTS.failover or self._stale_ticks >= TIMEOUTS.stall

    @property
    def is_primary_unreachable(self) -> bool:
        """Whether its links have stalled, and stayed so although the rank could get directions."""
        in_touch_ticks = self._machine.ticks - self._directed_at
        return (
            self.silent_ticks >= TIMEOUTS.stall and TIMEOUTS.failover <= in_touch_ticks <= self.silent_ticks
        )

    @property
    def open_bulk_links(self) -> list[Link]:
        first = [self.bulk] if self.bulk is not None and self._bulk_is_open else []
        return [*first, *self._open_lanes.values()]

    @property
    def is_complete(self) -> bool:
        """Whether every link that it needs is open, so that a heartbeat has nothing to dial."""
        linked = {link.address for link in self._control_links.values() if link.is_open}
        return linked.issuperset(self.holders) and len(self._open_lanes) == len(self._lanes)

    def follow(self, epoch: int, holders: list[str]) -> None:
        if epoch < self.epoch:
            return
        if holders[:1] != self.holders[:1]:
            self._drop_bulk()
            self.primary, self._disconnected = None, False
            self.silent_ticks = self._unheard_ticks = self._stale_ticks = 0
            self._asked_at = self._machine.ticks  # Its assignment is due, even if it needs no dial.
        self.epoch, self.holders = epoch, holders
        self._refusing &= set(holders)
        self._unanswering &= set(holders)
        self.dial_missing()

    def directed(self, directions: m.Directions) -> None:
        self.follow(directions.epoch, directions.holders)
        if self._machine.ticks - self._directed_at > self.silent_ticks:
            self._directed_at = self._machine.ticks

    def answer_ping(self, link: Link) -> None:
        if link in self._control_links:
            self._machine.send(link, m.Ping())
            self._control_links[link].route_due_at = self._machine.ticks + TIMEOUTS.retry

    def routed(self, link: Link, epoch: int, holders: list[str]) -> None:
        if link in self._control_links:
            self._control_links[link].route_due_at = 0
        self.follow(epoch, holders)

    def assigned(self, link: Link, assignment: m.Assignment) -> bool:
        """Returns whether the assignment is that of the present primary."""
        if assignment.epoch != self.epoch or not self.is_primary(link):
            return False
        self._lane_of = _choose_lanes(assignment.clauses)
        if link != self.primary:  # Whatever stalled the old control link will have stalled the bulk link too.
            self._drop_bulk()
            self.primary, self._disconnected = link, False
        self._answers_due = 0  # The primary has ignored any offer that came while it was sealed.
        self.silent_ticks = self._unheard_ticks = self._stale_ticks = 0
        self.dial_missing()
        for other, control_link in list(self._control_links.items()):
            if control_link.address not in self.holders:
                self._let_go(other)
        return True

    def owns(self, link: Link) -> bool:
        """A link that it has let go may stay open through a cut, and later speak of an earlier run."""
        return link in self._control_links or link == self.bulk or link in self._lanes

    def let_go_of_older(self, link: Link) -> None:
        """A message has come on this link, so whatever its holder has sent on older ones is out of date."""
        if heard := self._control_links.get(link):
            for older in list(takewhile(link.__ne__, self._control_links)):
                if self._control_links[older].address == heard.address:
                    self._let_go(older)

    def is_primary(self, link: Link) -> bool:
        return link in self._control_links and self._control_links[link].address == self.holders[0]

    def heard(self, link: Link, beat: m.Beat) -> None:
        if link in self._lanes:
            self._open_lanes[1 + self._lanes.index(link)] = link
            return
        self._unheard_ticks = 0
        if not beat.stale:
            self._stale_ticks = 0
        if link == self.primary:
            if len(self._open_lanes) == len(self._lanes):  # It does not miss a lane that it has never heard.
                self.silent_ticks, self._complained_at = 0, None
            if not beat.is_halted:
                self.halted_ticks = 0
        elif self._complained_at is not None:
            self._blame_primary(self._machine.ticks - self._complained_at)

    def opened(self, link: Link) -> None:
        self._asked_at = self._machine.ticks  # What was sent on the link leaves only now.
        if link == self.bulk:
            self._bulk_is_open = True
        elif control_link := self._control_links.get(link):
            control_link.is_open = True
            self._refusing.discard(control_link.address)
            self._unanswering.discard(control_link.address)

    def closed(self, link: Link, ending: Ending) -> None:
        control_link = self._control_links.pop(link, None)
        was_open = control_link.is_open if control_link else link in self.open_bulk_links
        if link == self.bulk or link in self._lanes:
            self._drop_bulk(but_for=link)
        elif link == self.primary:
            self.primary, self._disconnected = None, True
        if control_link and ending is Ending.REFUSED:
            self._refusing.add(control_link.address)
        if control_link and ending is Ending.UNKNOWN and not was_open:
            self._unanswering.add(control_link.address)
        elif control_link:
            self._unanswering.discard(control_link.address)
        # The next heartbeat may be minutes away, for a solver that holds the GIL. Its holders also give up a
        # handshake that spans a long step. One that hangs up at once is not dialled again in the same tick.
        if was_open or (ending is Ending.CLOSED and self._machine.ticks > self._asked_at):
            self.dial_missing()

    def watch(self, end_marker: list[m.ItemCopy]) -> None:
        """Sends heartbeats, redials, and complains to the standby about a silent primary.

        Each holder then also gets the `end_marker`, so that a rank which has closed is not taken for a
        crashed one.
        """
        self.silent_ticks += 1
        self._unheard_ticks += 1
        self._stale_ticks += 1
        self.halted_ticks += 1
        ticks = self._machine.ticks
        if self.silent_ticks % TIMEOUTS.stall == 0 and all(
            link.is_open for link in self._control_links.values()
        ):
            # After a long cut, TCP may take minutes to try an old connection again.
            for address in self.holders:
                self._dial(address)
        if ticks % TIMEOUTS.bulk_beat == 0:
            for link in self.open_bulk_links:
                self._machine.send(link, m.Beat())
        if ticks % TIMEOUTS.beat == 0:
            self.dial_missing()
            self.tell(m.Beat())
            if self.silent_ticks >= TIMEOUTS.suspect:
                self._complained_at = self._complained_at or ticks
                self._tell_standby(m.Complaint(self.holders[0]))
                for copy in end_marker:
                    self._tell_others(copy)

    def dial_missing(self) -> None:
        linked = {control_link.address for control_link in self._control_links.values()}
        for address in self.holders:
            if address not in linked:
                self._dial(address)
        if self.primary is not None and self.bulk is None:
            self.bulk, self._asked_at = self._machine.dial(self.holders[0], Use.BULK), self._machine.ticks
            self._answers_due = 0
            self.ship(m.Attach(self._run, self.epoch, self._rank, bulk=True))
        while self.bulk is not None and len(self._lanes) < max(self._lane_of.values(), default=0):
            self._lanes.append(link := self._machine.dial(self.holders[0], Use.BULK))
            self._machine.send(link, m.Attach(self._run, self.epoch, self._rank, True, len(self._lanes)))

    def tell(self, message: Message, payload: Payload = b"") -> None:
        if self.primary is not None:
            self._machine.send(self.primary, message, payload)

    def tell_holders(self, message: Message) -> None:
        self.tell(message)
        self._tell_others(message)

    def ship(self, message: Message, payload: Payload = b"") -> None:
        """Sends on a bulk link, behind the pieces that are already on their way there.

        Summaries, timestamps and empty copies pass those, on the control link. So do a request for second
        copies, which frees a buffer, and the offer of an excess of particles. If the control link breaks, the
        bulk link is replaced with it, and so whatever either has lost is offered again.
        """
        if link := self.link_for(message):
            self._machine.send(link, message, payload)
        if isinstance(message, m.Have):
            self._answers_due, self._asked_at = self._answers_due + 1, self._machine.ticks

    def link_for(self, message: Message) -> Link:
        """The link on which `ship` sends the message, or 0 if that is missing."""
        if _is_urgent(message):
            return self.primary or 0
        readers = (
            (message.key.readers or [min(0, message.key.step)]) if isinstance(message, m.TileCopy) else ()
        )
        lane = max((self._lane_of.get(pipeline, 0) for pipeline in readers), default=0)
        return self._lanes[lane - 1] if 0 < lane <= len(self._lanes) else self.bulk or 0

    def answered(self, link: Link, got: m.Got) -> None:
        """The primary ends its answer to an offer with a `Got`. On the control link that is an empty one."""
        if link == self.bulk or not got.keys:
            self._answers_due = max(0, self._answers_due - 1)

    def hang_up(self) -> None:
        """Closes all links. The rank has left the run, so it is harmless if its holders take it for dead."""
        self._drop_bulk()
        for link in self._control_links:
            self._machine.hangup(link)

    def pass_on(self) -> list[Link]:
        """As `hang_up`, but it returns the control links in place of closing them."""
        self._drop_bulk()
        return [*self._control_links]

    def _blame_primary(self, answer_ticks: int) -> None:
        """The standby has answered. Unless it did at once, the rank's own link may be cut or queued."""
        if answer_ticks > TIMEOUTS.retry:
            self._cut_off_at = self._machine.ticks
        self._complained_at = None
        if (ticks := min(self.silent_ticks, self._machine.ticks - self._cut_off_at)) >= TIMEOUTS.suspect:
            firm = self._disconnected or ticks >= TIMEOUTS.stall
            self._tell_standby(m.Complaint(self.holders[0], firm, is_witnessed=True))

    def _tell_standby(self, message: Message) -> None:
        self._tell_each(self.holders[1:], message)

    def _tell_others(self, message: Message) -> None:
        """Tells the holders that `tell` does not reach. That includes a primary with no assignment yet."""
        self._tell_each(self.holders if self.primary is None else self.holders[1:], message)

    def _tell_each(self, addresses: list[str], message: Message) -> None:
        for link, control_link in self._control_links.items():
            if control_link.is_open and control_link.address in addresses:
                self._machine.send(link, message)

    def _dial(self, address: str) -> None:
        link, self._asked_at = self._machine.dial(address, Use.CONTROL_LINK), self._machine.ticks
        self._control_links[link] = ControlLink(address)
        self._machine.send(link, m.Attach(self._run, self.epoch, self._rank))

    def _let_go(self, link: Link) -> None:
        if link == self.primary:
            self.primary = None
        if self._control_links.pop(link).is_open:
            self._machine.send(link, m.Detach(self.epoch))
        else:
            self._machine.hangup(link)

    def _drop_bulk(self, but_for: Link | None = None) -> None:
        """Hangs up on the bulk links, except for one that has closed already."""
        for link in (self.bulk, *self._lanes):
            if link is not None and link != but_for:
                self._machine.hangup(link)
        self.bulk, self._bulk_is_open, self._lanes, self._open_lanes = None, False, [], {}


def _choose_lanes(clauses: Sequence[Clause]) -> dict[int, int]:
    """The highest priorities that read elements get a lane each, and the rest share lane 0."""
    bulky = [clause for clause in clauses if not all(read.is_tiny for read in clause.reads)]
    highest = sorted({clause.priority for clause in bulky})[-LANES:]
    return {
        reader: highest.index(clause.priority)
        for clause in bulky
        if clause.priority in highest
        for reader in (clause.pipeline, clause.static_step)
    }


def _is_urgent(message: Message) -> bool:
    if isinstance(message, m.TileCopy):
        return message.is_summary
    if isinstance(message, m.ItemCopy):
        return message.key.kind in (m.Kind.TIMESTAMP, m.Kind.EMPTY)
    return isinstance(message, m.Replicate) or (isinstance(message, m.Have) and not message.keys)
