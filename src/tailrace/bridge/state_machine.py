"""A rank as a state machine: it joins a run, puts its steps, and closes.

This part lives as long as the bridge, and `RunSession` as long as one run. The simulation's thread calls
`wants`, `lend`, `begin` and `close`, and the shell does the rest. Only `begin` needs no lock. The rest of the
machine learns of the steps that have begun in `note_puts`, before it acts on anything else.
"""

from collections.abc import Sequence, Set
from dataclasses import dataclass
from functools import partial

from msgspec.structs import replace

from tailrace.bridge.arrays.blocks import BlockKey, array_name
from tailrace.bridge.arrays.buffers import Buffers, Promise, Reservation
from tailrace.bridge.arrays.statics import Statics
from tailrace.bridge.handoff import Handoff
from tailrace.bridge.outbox import Outbox
from tailrace.bridge.receipt import Receipt
from tailrace.bridge.reversals import Reversals
from tailrace.bridge.run.links import Links
from tailrace.bridge.run.run_lookup import RunLookup
from tailrace.bridge.run.run_session import RunSession, SolverState
from tailrace.protocol.arrays.assembly import PackedDeclaration
from tailrace.protocol.arrays.declaration import Declaration, as_list
from tailrace.protocol.arrays.shifts import Shift
from tailrace.protocol.control import endings
from tailrace.protocol.control.endings import NO_REASON, EndReason
from tailrace.protocol.control.jobs import FOREVER
from tailrace.protocol.control.run_state import Schedule
from tailrace.protocol.state_machine import TICK_S, Ending, Link, Machine, Message, Payload
from tailrace.protocol.timeouts import TIMEOUTS
from tailrace.protocol.wire import messages as m

COMMIT_WAIT_FACTOR = 4
"""A closing rank waits for the commit for this many times as long as its primary takes to receive a step.

Second copies would take about one such time, and the commit waits for the slowest worker's link.
"""


@dataclass
class Closing:
    began_at: int
    """The tick at which `close` was called."""
    failure: EndReason
    """The error that made the simulation close, if one did."""
    timeout_s: float


class Rank(Machine):
    def __init__(self, join: m.Join, blocks: Declaration) -> None:
        super().__init__()
        self.join, self.blocks = join, blocks
        self.id = join.instance[: m.ID_CHARACTERS] if join.rank == 0 else m.UNKNOWN_ID
        """As in `Bridge`."""
        self.faults: dict[str, str] = {}
        """As in `Directions`."""
        self.last_abort = ""
        """Why the latest run that has ended without this rank was aborted, if it was."""
        self.handoff = Handoff[Reservation](join.first_step)
        self.blocks_since = [join.first_step]
        """The first step of each of its declarations: that of the bridge, and one for each redistribution."""
        self.checkpoints: tuple[int, ...] = ()
        """The last two steps that were put as checkpoints."""
        self.irregular_step: int | None = None
        """As in `Clock`."""
        self.reversals = Reversals()
        self.promise = Promise(join.first_step)
        self.outbox = Outbox(self._ship)
        self.statics = Statics(blocks)
        self.session: RunSession | None = None
        self.parked: RunSession | None = None
        """The run that it has left for one without a job, because all of its workers were silent.

        Those bring the run back if they return first. So the rank keeps its steps, and copies those that it
        has voted for. That takes no further memory, since a run without a job needs no buffers.
        """
        self._earlier_links: list[Link] = []
        """The control links of earlier legs. They show that it lives, until it has a new primary."""
        self.closing: Closing | None = None
        self.stall_s = self.intake_s = 0.0
        self._commit_wait_ticks = 0
        """For how long it has been closing while its primary had all that it had sent."""
        self.waiting = m.Wait("the scheduler")
        self.lookup = RunLookup(self, join.rank, join.size)
        self._marked: dict[int, tuple[int, ...]] = {}
        """The checkpoints as of each step that has begun. A later step may begin before it finishes."""
        self._owed: set[int] = set()
        """Steps that it voted for in a run that it has left. Other ranks may have had them accepted."""
        self._unfinished: set[int] = set()
        """The steps that have entered the outbox, and await `finish` or `interrupt`."""

    @property
    def position(self) -> int:
        """The next step to be put."""
        return self.handoff.position

    @property
    def connected(self) -> bool:
        return self.session is not None and self.session.links.connected

    @property
    def is_connecting(self) -> bool:
        return self.lookup.is_fresh or self.is_reaching_holders

    @property
    def is_reaching_holders(self) -> bool:
        return self.session is not None and self.session.links.is_connecting

    @property
    def admitted(self) -> bool:
        """Whether the next step is admitted, by a cluster that the rank has not lost.

        A lost one may have been replaced, and the new cluster's jobs would never get the step.
        """
        schedule, is_lost = self._schedule, self.session is None or self.session.links.lost
        is_void = self.closing or schedule.aborted or is_lost or self._has_lost_its_readers
        return self.position in schedule.admitted and not is_void

    @property
    def _has_lost_its_readers(self) -> bool:
        """Whether the next step was admitted for jobs that are gone, and no other has taken it."""
        schedule, step = self._schedule, self.position
        is_unread = step < schedule.served_from and step in schedule.admitted and step not in schedule.leased
        held = self.session and self.session.buffers.reserved.get(step)
        return bool(is_unread and held and held.readers)

    @property
    def is_ready(self) -> bool:
        """Whether the next step is admitted and has its buffer, and no further job is about to get it."""
        session = self.session
        if session and (held := session.buffers.reserved.get(self.position)) and not held.claims:
            return False
        return self.admitted and not (session and (session.schedule.preparing or session.voter.is_busy))

    @property
    def is_passed_over(self) -> bool:
        """Whether no job can get the next step: another rank has skipped it, or all jobs start after it."""
        schedule = self._schedule
        if self._has_lost_its_readers and schedule.served_from != FOREVER:
            return True
        if self.is_between_legs and self.join.redistributions < self.waiting.earliest_leg:
            return True
        return schedule.is_past(self.position) and self.position not in schedule.admitted

    @property
    def has_voted(self) -> bool:
        """Whether it has voted for the next step."""
        return self.session is not None and self.position in self.session.buffers.reserved

    @property
    def needs_news(self) -> bool:
        """Whether an offer of the next step may be lying unread, because some pipeline still lacks it."""
        step, session = self.position, self.session
        if session is None or (held := session.buffers.reserved.get(step)) is None:
            return True
        clauses = session.buffers.clauses
        return any(clause.pipeline not in held.readers and step in clause.steps for clause in clauses)

    def held_bytes(self) -> int:
        """The size of the pieces that it holds. `put` asks without the lock.

        The buffers of promised steps count too, if the simulation has set a `buffer_bytes`.
        """
        entries = {step: taken.entry for step, taken in self.handoff.uncollected().items()}
        aside_bytes = 0
        if (session := self.session) and self.join.buffer_bytes is not None:
            aside_bytes = session.buffers.asides.lent_bytes
            entries |= {
                step: held.entry for step, held in session.buffers.reserved.copy().items() if held.claims
            }
        entries |= self.outbox.entries
        return aside_bytes + sum([entry.buffer_bytes for entry in entries.values() if entry.copies != {}])

    @property
    def is_between_legs(self) -> bool:
        """Whether it has redistributed, and has yet to find the leg of its run that has the new blocks."""
        latest = self.session or self.parked
        return latest is not None and latest.leg_end is not None

    def may_rest(self, heard_on: Link | None = None) -> bool:
        """Whether the shell may stop its clock, because only the primary's next heartbeat is awaited.

        `heard_on` is the link on which a heartbeat has just come, if one has.
        """
        if self.session is None or self.closing or not self.lookup.is_idle or self.is_connecting:
            return False
        links = self.session.links
        is_well = links.connected and links.silent_ticks <= TIMEOUTS.beat and not links.lost
        is_idle = not self.session.owes_report and self.session.leg_end is None
        return is_well and is_idle and heard_on in (None, links.primary)

    def is_closed(self, *, firm: bool) -> bool:
        """Whether `close` may return. A `firm` close waits for pending steps until its caller's timeout."""
        if (
            self.closing and self.session is None and self.is_between_legs
        ):  # The next one needs an end marker.
            return self.ticks - self.closing.began_at > TIMEOUTS.end_marker
        if self.closing is None or self.session is None or self.session.has_left:
            return self.closing is not None
        links, ticks = self.session.links, self.ticks - self.closing.began_at
        cluster_gone = links.refused and self.lookup.failed and links.silent_ticks >= TIMEOUTS.failover
        if not (pending := self.outbox.pending()):
            return cluster_gone or links.silent_ticks > TIMEOUTS.end_marker or ticks > TIMEOUTS.abandon
        # Nothing is gained by waiting for a halted cluster, once the primary has all that the rank can give.
        is_stuck = links.halted_ticks >= TIMEOUTS.stuck and self.outbox.is_confirmed
        is_taken = links.silent_ticks < TIMEOUTS.abandon and not is_stuck
        draining = is_taken and any(self.outbox.entries[step].admitted for step in pending)
        return not firm and (cluster_gone or ticks > (TIMEOUTS.drain if draining else TIMEOUTS.abandon))

    def wants(self, name: str) -> bool:
        """Whether the next step may read the array. A no holds until `release_wants`, whatever job comes."""
        self.note_puts()
        step, session = self.position, self._session_of(self.position)
        if any(block.static for block in as_list(self.blocks[name])):
            return self.statics.arrays is None
        if name in self.promise.unwanted or session is None:
            wanted = False
        elif reservation := session.buffers.reserved.get(step):
            wanted = name in reservation.cut.arrays
        else:
            wanted = not session.schedule.is_past(step) and any(
                step in clause.steps and any(read.array == name for read in clause.reads)
                for clause in session.buffers.clauses
            )
        if not wanted:
            self.promise.unwanted.add(name)
        return wanted

    def release_wants(self) -> set[str]:
        """Lets the next step read the arrays that `wants` has said no to, and returns their names."""
        self.note_puts()
        released, self.promise.unwanted = self.promise.unwanted, set()
        return released

    def lend(self, key: BlockKey) -> memoryview | None:
        """Returns the next step's piece from the block's offset on, if the block lies there as one part."""
        self.note_puts()
        if (session := self._session_of(self.position)) is None:
            return None
        session.buffers.note_loan(array_name(key), self.position, self.promise)
        reservation = session.buffers.reserved.get(self.position)
        if reservation is None or key not in reservation.cut.whole_blocks:
            return None
        self.promise.lent.add(array_name(key))
        return reservation.piece[reservation.cut.whole_blocks[key] :]

    def begin(self, checkpoint: bool = False) -> tuple[Receipt, Reservation | None]:
        """Starts a put. Given a reservation, the caller cuts the step into it and calls `finish`."""
        step, reservation = self.handoff.take()
        if checkpoint:
            self.checkpoints = (*self.checkpoints[-1:], step)
        if reservation:
            assert reservation.entry.receipt
            if self.checkpoints and self.join.rank == 0:
                self._marked[step] = self.checkpoints
            return reservation.entry.receipt, reservation
        if step in self._owed:
            receipt = Receipt(step, "pending")
            receipt.settle("pending")
            return receipt, None
        return Receipt(step, "skipped"), None

    def note_puts(self) -> None:
        """Moves the steps that have begun into the outbox, or counts them as skipped or undelivered."""
        handoff, outbox = self.handoff, self.outbox
        if handoff.collected == handoff.position:
            return
        self.reversals.keep_for(min(self._unfinished, default=handoff.collected))
        while (step := handoff.collected) < handoff.position:
            reservation, session, promise = handoff.taken(step), self._session_of(step), Promise(step + 1)
            if handoff.collected > step:  # A signal handler has noted it meanwhile.
                continue
            # A signal handler may raise after any call, so none comes before the step has its new place.
            handoff.collected, self.promise = step + 1, promise
            if reservation and session and step in session.buffers.reserved:
                del session.buffers.reserved[step]
                if not session.sent_end_marker:
                    outbox.entries[step] = reservation.entry
                    reservation.entry.note_admission(step, session.schedule)
                    self._unfinished.add(step)
                    if session is self.parked:
                        outbox.park([step])
                    continue
            if reservation or step in self._owed:
                outbox.abandoned.append(step)
            else:
                outbox.totals["skipped"] += 1
            if reservation and reservation.entry.receipt:  # The rank has left the run that it voted in.
                reservation.entry.receipt.settle("pending")
        handoff.forget_collected()

    def finish(
        self,
        step: int,
        time: float,
        tiles: Sequence[tuple[m.ItemCopy, Payload]],
        shift: Shift = (),
        *,
        sent_with: tuple[int, ...] | None = None,
    ) -> None:
        """If the shell has sent the `copies` of one of the `routine_steps`, it gives their checkpoints."""
        # The copies come first, since the step's reversal may be forgotten once its put has ended.
        tiles = self.copies(step, time, tiles, self._marked.pop(step, sent_with or ()), shift)
        if not self._end_put(step):
            return
        self.outbox.fill(step, tiles or [(m.ItemCopy(m.Key(m.Kind.EMPTY, step, self.join.rank)), b"")])
        if sent_with is not None:
            self.outbox.note_sent(step)
            return
        if self.session and (tiles or step not in self.session.schedule.uncommitted):
            self.outbox.judge(self.session.schedule, first=step)

    def copies(
        self,
        step: int,
        time: float,
        tiles: Sequence[tuple[m.ItemCopy, Payload]],
        checkpoints: tuple[int, ...],
        shift: Shift = (),
    ) -> Sequence[tuple[m.ItemCopy, Payload]]:
        """All that a step sends. The first rank's timestamp goes ahead of its tiles."""
        if self.join.rank:
            return tiles
        key, is_irregular = m.Key(m.Kind.TIMESTAMP, step, 0), step == self.irregular_step
        timestamp = m.TimestampCopy(key, time, checkpoints, shift, is_irregular, self.reversals.up_to(step))
        return [(timestamp, b""), *tiles]

    def prepare_for_pause(self) -> None:
        """Does now what would else wait for a tick or a verdict, as the thread may not run for a step."""
        standing = self.session and self.session.voter.standing  # No worker has room for its steps yet.
        self.outbox.due_before = min(self.position, standing.start) if standing else self.position
        if self.session:
            self.session.links.dial_missing()

    def ask_for_news(self) -> bool:
        """Has the primary send the schedules that it holds back. Returns whether that needs a flush."""
        if (session := self.session) is None or session.wants_news:
            return False
        session.wants_news = True
        return session.voter.standing is not None

    def interrupt(self, step: int) -> None:
        """The copy did not finish. The primary hears that the piece will never come."""
        if self._end_put(step):
            self.outbox.abandon([step])
            self.outbox.abandon_parked([step])
        if self.session:
            self.session.report_again()

    def redistribute(self, blocks: Declaration, declared: PackedDeclaration, statics: Statics) -> None:
        """Holds these blocks from the next step on. The caller does the slow work, which needs no lock."""
        self.note_puts()
        self.blocks, self.statics, self.promise = blocks, statics, Promise(self.position)
        self.join = replace(self.join, declared=declared, redistributions=len(self.blocks_since))
        self.blocks_since.append(self.position)
        for session in filter(None, (self.session, self.parked)):
            session.end_leg(self.position)
        self.waiting = m.Wait("the cluster to take up the new blocks")
        self.lookup.succeeded()  # A question that is under way has the old blocks.

    def close(self, failure: str | None = "", timeout_s: float | None = None) -> None:
        """`failure` is as in `endings.last_words`."""
        self.note_puts()
        timeout_s = TIMEOUTS.drain * TICK_S if timeout_s is None else timeout_s
        reason = endings.last_words(self.join.rank, failure)
        self.closing = self.closing or Closing(self.ticks, reason, timeout_s)

    def leave_now(self) -> None:
        """`close` has waited long enough. What is still pending stays so."""
        if self.session:
            self.session.stop_catching_up()
            self.session.leave_now(self._solver_state)
            self._break_promises(self.session)
        self._forget_parked()
        self.outbox.abandon()

    def receive(self, link: Link, message: Message, payload: Payload) -> None:
        self.note_puts()
        if self.lookup.owns(link):
            answer = self.lookup.hear(link, message)
            if isinstance(answer, m.Wait):
                self.waiting = answer
            elif answer:
                self._join_run(answer)
        elif self.session and self.session.links.owns(link):
            self._from_worker(self.session, link, message)

    def opened(self, link: Link) -> None:
        if self.session:
            self.session.links.opened(link)

    def closed(self, link: Link, ending: Ending) -> None:
        if self.lookup.owns(link):
            self.lookup.closed(link)
        elif link in self._earlier_links:
            self._earlier_links.remove(link)
        elif self.session:
            self.session.links.closed(link, ending)

    def watch(self, heard: Set[Link]) -> None:
        self.lookup.watch()
        if self.closing and self.outbox.is_confirmed:
            self._commit_wait_ticks += 1
        if self.session:
            self.session.watch(self.stall_s)

    def advance(self, now: float) -> None:
        self.note_puts()
        if self.session:
            self.session.advance(self._solver_state, now)
            if self.session.has_left and not self.closing:
                self._start_over()
        links = self.session.links if self.session else None
        is_lost = links is None or links.lost
        wants_next_leg = self.session and self.session.is_leg_over and not is_lost
        wants_next_leg = wants_next_leg and self._phase is m.RankPhase.PUTTING
        leg_end = self.session.leg_end if self.session and wants_next_leg else None
        if leg_end != self.join.leg_end:
            self.join = replace(self.join, leg_end=leg_end)
            self.lookup.succeeded()
        if (is_lost or wants_next_leg) and not self.is_closed(firm=True):
            self.lookup.look_for_addresses(now)
            if self.lookup.is_due:
                unreachable = links.holders[0] if links and links.is_primary_unreachable else ""
                question = replace(
                    self.join, unreachable=unreachable, accepted=self.outbox.totals["accepted"]
                )
                holders = links.holders if links else ()
                self.lookup.ask(question, () if is_lost else holders[:1], holders if is_lost else ())
        elif self.lookup.needs_addresses and self.connected:  # Its holders are back, before any answer.
            self.lookup.succeeded()

    def _session_of(self, step: int) -> RunSession | None:
        is_promised = self.parked is not None and step in self.parked.buffers.reserved
        return self.parked if is_promised else None if self.is_between_legs else self.session

    @property
    def _schedule(self) -> Schedule:
        """The schedule that holds for the next step."""
        return self.session.schedule if self.session and self.session.leg_end is None else Schedule()

    def _end_put(self, step: int) -> bool:
        """Returns whether the outbox has been waiting for the step's copy."""
        self.note_puts()
        is_awaited = step in self._unfinished
        self._unfinished.discard(step)
        return is_awaited

    @property
    def _solver_state(self) -> SolverState:
        failure = self.closing.failure if self.closing else NO_REASON
        return SolverState(
            self.handoff.collected,
            self.promise,
            self._phase,
            failure,
            self.stall_s,
            self._awaits_commit,
            self.reversals.up_to(self.handoff.collected) if self.closing else None,
        )

    @property
    def _awaits_commit(self) -> bool:
        """Whether it is closing, and may still expect a commit to make second copies needless.

        It leaves half of the timeout for those copies, or more if the slowest link may need that for its
        pieces. A simulation that has failed is about to be killed, so it does not wait.
        """
        closing = self.closing
        if closing is None or closing.failure or not (pieces := len(self.outbox.in_slots())):
            return False
        slowest_s = COMMIT_WAIT_FACTOR * self.intake_s
        left_s = closing.timeout_s - (self.ticks - closing.began_at) * TICK_S
        has_time = left_s > max(closing.timeout_s / 2, pieces * slowest_s)
        return has_time and self._commit_wait_ticks * TICK_S < slowest_s

    def _note_intake(self, intake_s: float) -> None:
        """A closing rank keeps the longest time, since its primary measures afresh in a new epoch."""
        self.intake_s = max(intake_s, self.intake_s) if self.closing else intake_s

    @property
    def _closes_in_next_leg(self) -> bool:
        """Whether it puts off its close for a moment, since only the next leg can report its last steps."""
        closing, session = self.closing, self.session
        if closing is None or closing.failure or self.waiting.fatal:
            return False
        if session is None or session.leg_end in (None, self.position) or session.sent_end_marker:
            return False
        return (self.ticks - closing.began_at) * TICK_S < min(
            TIMEOUTS.install * TICK_S, closing.timeout_s / 2
        )

    @property
    def _phase(self) -> m.RankPhase:
        if self.closing is None or self._closes_in_next_leg:
            return m.RankPhase.PUTTING
        overdue = self.ticks - self.closing.began_at >= TIMEOUTS.failover
        return m.RankPhase.OVERDUE if overdue else m.RankPhase.CLOSING

    def _from_worker(self, session: RunSession, link: Link, message: Message) -> None:
        links = session.links
        links.let_go_of_older(link)
        if type(message) is m.Assignment and message.is_unchanged:
            message = replace(message, clauses=session.assignment.clauses)
        match message:
            case Schedule() if links.is_primary(link):
                session.hear(message, self.handoff.collected)
                if self.join.earlier_cohort is not None and (message.admitted or message.aborted):
                    self.join = replace(self.join, earlier_cohort=None)
            case m.Got():
                self.outbox.confirm(message.keys)
                links.answered(link, message)
            case m.Beat():
                links.heard(link, message)
                if link == links.primary:
                    self._note_intake(message.intake_s)
            case m.Want() if link in (links.bulk, links.primary):
                self.outbox.supply(message.keys)
            case m.Split() if link in (links.bulk, links.primary):
                self.outbox.split(message.key, message.readers)
            case m.NoRoom() if link in (links.bulk, links.primary):
                self.outbox.withdraw(message.key, message.reason, message.suspended)
            case m.Replicated() if links.is_primary(link):
                self.outbox.replicated(message.keys)
            case m.Route(epoch, None, replaced) if epoch >= links.epoch:
                if message.is_dismissal:
                    self.join = replace(self.join, earlier_cohort=None)
                self._start_over(replaced)
            case m.Route(epoch, list(holders)):
                links.routed(link, epoch, holders)
            case m.Ping():
                links.answer_ping(link)
            case m.Assignment() if links.assigned(link, message):
                if message.revision:  # A cluster that has had a job keeps its own run.
                    self._forget_parked()
                session.assign(message)
                while self._earlier_links:  # Its worker hangs up, since a close from here would mean death.
                    self.send(self._earlier_links.pop(), m.Detach(0))
                self._note_intake(message.intake_s)
                if self.join.leg_end is None:
                    self.lookup.succeeded()
                    self.waiting = m.Wait("a job, and room for it on the workers")

    def _join_run(self, directions: m.Directions) -> None:
        self.id, self.faults = directions.launch, directions.faults
        if self.session is None or self.session.run != directions.run:
            self._leave_run(may_return=True)
            if self.join.earlier_cohort is None and not self.join.cohort.is_same_run(directions.run):
                self.join = replace(self.join, earlier_cohort=self.join.cohort)
            self.join = replace(self.join, cohort=directions.run, leg_end=None)
            if self.parked and self.parked.run == directions.run:
                self.session, self.parked = self.parked, None
                self.session.links = Links(self, directions.run, self.join.rank)
                self.outbox.unpark()
            else:
                statics = partial(getattr, self.statics, "arrays")
                buffers = Buffers(self.blocks, self.join.buffer_bytes, self.handoff, statics)
                self.session = RunSession(
                    self, self.join.rank, directions.run, buffers, self.outbox, self.statics
                )
                if self.parked and self.parked.run.is_same_run(directions.run):
                    self.session.schedule = Schedule(steering=self.parked.schedule.steering)
                elif self.parked and self.parked.assignment.epoch < directions.fence:  # It cannot return.
                    self._break_promises(self.parked)
                    self.session.catch_up_from(self.parked)
                    self.parked = None
                if directions.redistributions < self.join.redistributions:  # The leg is outdated already.
                    self.session.end_leg(self.blocks_since[directions.redistributions + 1])
        self.session.links.directed(directions)
        if not self.connected:
            self.waiting = m.Wait(f"the worker at {directions.holders[0]}")

    def _start_over(self, replaced: bool = False) -> None:
        """Leaves a run that has ended or gone on without this rank. The ranks may then form a new one."""
        assert self.session
        if replaced and self.session.is_leg_over:  # Its lobby is about to name the next leg.
            self._forget_parked()
            self._leave_run(may_return=True)
            self.join = replace(self.join, leg_end=None)
            return
        # A new name keeps it out of the old run. A run that has replaced that one may know its old name.
        if not replaced:
            self.join = replace(
                self.join, instance=f"{self.join.instance[: m.ID_CHARACTERS]}{self.session.run}"
            )
        self.last_abort = str(self.session.schedule.aborted)
        cause = self.last_abort or "it was replaced"
        self.waiting = m.Wait(f"a new run, since the last one ended: {cause}")
        self.lookup.succeeded()
        self._leave_run(may_return=False)

    def _leave_run(self, *, may_return: bool) -> None:
        if session := self.session:
            session.stop_catching_up()
            if session.leg_end is None:
                session.links.hang_up()
            else:
                self._earlier_links += session.links.pass_on()
            is_done = session.sent_end_marker and session.leg_end is None  # Or the next leg needs a marker.
            if may_return and self.parked is None and not is_done:
                self.parked = session
                self.outbox.park(list(self.outbox.entries))
            else:
                self._break_promises(session)
        self.outbox.abandon()
        self.session = None

    def _forget_parked(self) -> None:
        if self.parked:
            self._break_promises(self.parked)
            self.outbox.abandon_parked()
        self.parked = None

    def _break_promises(self, session: RunSession) -> None:
        for step in list(session.buffers.reserved):
            self._owed.add(step)  # This comes first, or a `put` in between would call the step skipped.
            session.buffers.release(step)

    def _ship(self, message: Message, payload: Payload) -> None:
        if self.session:
            self.session.links.ship(message, payload)
