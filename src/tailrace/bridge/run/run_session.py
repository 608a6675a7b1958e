"""A rank's part in one run: its contract, its reports, its static arrays and its end marker."""

from collections.abc import Collection
from functools import partial
from typing import NamedTuple

from msgspec.structs import replace

from tailrace.bridge.arrays.buffers import Buffers, Promise, Reservation
from tailrace.bridge.arrays.cutting import Cut
from tailrace.bridge.arrays.statics import Statics
from tailrace.bridge.outbox import Outbox, OutboxEntry
from tailrace.bridge.run.catch_up import next_held_step
from tailrace.bridge.run.links import Links
from tailrace.bridge.run.voter import Voter
from tailrace.protocol.control.endings import EndReason
from tailrace.protocol.control.jobs import MOST_STEPS, Rise
from tailrace.protocol.control.progress_report import NO_REVISION
from tailrace.protocol.control.room_votes import NOT_OFFERED, RoomVotes
from tailrace.protocol.control.run_state import Schedule
from tailrace.protocol.state.legs import Leg
from tailrace.protocol.state_machine import Link, Machine, Payload
from tailrace.protocol.timeouts import TIMEOUTS
from tailrace.protocol.wire import messages as m

FIRST_RANK_QUIET_S, QUIET_S = 0.02, 0.2
"""A rank that has only skipped steps since its last report keeps quiet for this long.

Reports of every skipped step would take up a flooded worker's time. The first rank reports more often, so
that the scheduler's offers stay ahead of the simulation.
"""
AWAITED_STEPS = 2
"""A simulation that has waited for the verdict of so recent a step is likely to wait again."""
STATIC_BYTES = 4 << 20
"""No further piece of the static arrays is cut while this much is on its way to the primary."""


class SolverState(NamedTuple):
    """What the simulation has done with the bridge so far."""

    position: int
    promise: Promise
    phase: m.RankPhase
    failure: EndReason
    stall_s: float
    awaits_commit: bool
    rise: Rise | None = None
    """As in `EndMarkerCopy`, once the rank is closing."""


class RunSession:
    def __init__(
        self, machine: Machine, rank: int, run: Leg, buffers: Buffers, outbox: Outbox, statics: Statics
    ) -> None:
        self.run = run
        self.links = Links(machine, run, rank)
        self.schedule = Schedule()
        self.buffers = buffers
        self.voter = Voter(self.buffers, outbox)
        self.assignment = m.Assignment(0, NO_REVISION, [])
        self.sent_end_marker = False
        self.leg_end: int | None = None
        """The step from which the rank holds other blocks. To this leg of the run, it has stopped there."""
        self.lost_from: int | None = None
        """While it does not hear its primary: the first step that it has put since."""
        self.catches_up_until = 0
        """While it offers the steps that it holds from an earlier cluster: the tick at which it gives up."""
        self._machine, self._rank, self._outbox, self._statics = machine, rank, outbox, statics
        self._unlinked_from: int | None = None
        """While it has no link to a primary: the first step that it has put since."""
        self._unsent_from: int | None = None
        """As in `RankStatus`."""
        self._admitted_before = frozenset[int]()
        """The steps on offer that an earlier epoch admitted."""
        self._adopted = (NO_REVISION, 0)
        """The latest revision whose contract it has taken up in this epoch, and from which step."""
        self._static_copies: dict[int, m.ItemCopy] = {}
        """By static step, what describes each job's piece of the static arrays.

        The rank offers them in each epoch, so that a job survives the loss of both workers that hold them.
        """
        self._static_due: set[int] = set()
        """The static steps of the jobs that have been offered a step, so that the workers have room."""
        self._offered_on: tuple[int, Link | None] = (0, None)
        """The epoch and the bulk link for which the primary knows what the outbox holds."""
        self._offered_to = ""
        """That primary's address."""
        self._told: m.RankStatus | None = None
        self._told_at = 0.0
        self.owes_report = False
        """Whether it has skipped steps that it has yet to report."""
        self.wants_news = False
        """Whether the simulation has asked how things stand since the latest schedule.

        The primary then holds no schedule back.
        """
        self._may_stand = False
        """Whether the latest schedule has yet to be followed by a standing vote."""

    @property
    def has_left(self) -> bool:
        """Whether two workers hold its end marker."""
        return self.sent_end_marker and not self._outbox.entries

    @property
    def most_unheard_steps(self) -> int:
        """How many steps the rank may well put before its next schedule.

        That comes with the first offer beyond a standing vote, which is sometimes a step later than usual.
        """
        return 2 + standing.stop - standing.start if (standing := self.voter.standing) else 1

    @property
    def _is_up_to_date(self) -> bool:
        assignment = self.assignment
        return self.schedule.epoch == assignment.epoch and self._adopted[0] == assignment.revision

    @property
    def is_leg_over(self) -> bool:
        """Whether the rank has redistributed, and this leg needs nothing more of it."""
        return self.leg_end is not None and not self._outbox.pending()

    def end_leg(self, step: int) -> None:
        """All ranks do so before the same step, which voids their votes for the later ones."""
        if self.leg_end is None:
            self.leg_end = step
            for promised in list(self.buffers.reserved):
                self.buffers.release(promised)

    def catch_up_from(self, earlier: "RunSession") -> None:
        """Takes over the parked steps that the earlier session cannot have sent, and the memory of those."""
        outbox, first = self._outbox, earlier.lost_from
        if first is None or earlier.leg_end is not None:
            outbox.abandon_parked()
        else:
            outbox.abandon_parked(
                [step for step, held in outbox.parked.items() if step < first or not held.is_pending]
            )
        if outbox.parked:
            self.buffers.pool, self.buffers.lent = earlier.buffers.pool, earlier.buffers.lent
            self.buffers.particles = earlier.buffers.particles
            self.catches_up_until = self._machine.ticks + TIMEOUTS.abandon

    def stop_catching_up(self) -> None:
        if self.catches_up_until:
            self.catches_up_until = 0
            self._outbox.abandon_parked()

    def hear(self, schedule: Schedule, position: int) -> None:
        if schedule.version == self.schedule.version:
            self._may_stand = False
            self.voter.end_standing(schedule)
        if schedule.version <= self.schedule.version:
            return
        self._admitted_before = self._admitted_before.intersection(offer.step for offer in schedule.offers)
        self.schedule, self._may_stand, self.wants_news = schedule, not self.wants_news, False
        self._outbox.judge(schedule)
        self.voter.end_standing(schedule)
        self.voter.forget_decided(schedule, position)
        self.voter.expect(schedule.offers, position)

    def assign(self, assignment: m.Assignment) -> None:
        if self.is_leg_over:  # That frees its buffers. The rank may never have had the leg's blocks.
            assignment = replace(assignment, clauses=[])
        if assignment.clauses != self.buffers.clauses:
            self.buffers.clauses = assignment.clauses
            self._outbox.priorities = {clause.pipeline: clause.priority for clause in assignment.clauses}
            for step in self._static_copies.keys() - {clause.static_step for clause in assignment.clauses}:
                self._outbox.abandon([step])
                del self._static_copies[step]
        if assignment.epoch != self.assignment.epoch:
            self._admitted_before = self._admitted_before.union(self.schedule.admitted)
            self._adopted, self._unsent_from = (NO_REVISION, 0), self._unlinked_from
            for step, copy in self._static_copies.items():
                if not ((entry := self._outbox.entries.get(step)) and entry.copies):
                    self._add(copy, b"", sent=True)  # It is resent only if asked for.
        self.assignment, self._unlinked_from = assignment, None
        self.report_again()

    def report_again(self) -> None:
        self._told = None

    def watch(self, stall_s: float) -> None:
        self.links.watch(self._end_marker())
        if self._told and self._told.stall_s != stall_s and self._machine.ticks % 10 == 0:
            self.report_again()

    def advance(self, solver: SolverState, clock_s: float) -> None:
        outbox, buffers = self._outbox, self.buffers
        is_ending = solver.phase is not m.RankPhase.PUTTING or bool(self.schedule.aborted)
        leaving = is_ending or self.leg_end is not None
        if self.leg_end is not None:
            if solver.position > self.leg_end and not is_ending:
                self._give_way()
            solver = solver._replace(position=self.leg_end)
        if leaving or self._machine.ticks >= self.catches_up_until:
            self.stop_catching_up()
        if self.links.primary is not None and self.links.silent_ticks < TIMEOUTS.suspect:
            self.lost_from = None
        elif self.lost_from is None:
            self.lost_from = solver.position
        if self._unlinked_from is None and self.links.primary is None and self.links.bulk is None:
            self._unlinked_from = solver.position
        if buffers.clauses and self.is_leg_over:
            self.assign(self.assignment)
        buffers.adopt_contract()
        if self._add_static():  # No step may be accepted without them.
            outbox.accept_replicated()
        if is_ending and not (self.sent_end_marker or outbox.pending() or self._awaits_verdict(solver)):
            self._send_end_marker(solver)
        if self.links.primary is None:
            return
        if buffers.is_current:
            buffers.revision = self.assignment.revision
        buffers.particles.follow_steps()
        if self.catches_up_until:
            if (held := next_held_step(self.schedule, outbox, buffers, self.voter, self._rank)) is None:
                self.stop_catching_up()
            else:
                solver = solver._replace(position=held)
        offers = [] if leaving or self.catches_up_until else self.schedule.offers
        room = self.voter.vote(offers, solver.position, solver.promise)
        since = buffers.renew(solver.position, solver.promise)
        if since is not None and self._adopted[0] != self.assignment.revision:
            self._adopted = (self.assignment.revision, since)
        if leaving or self.catches_up_until or outbox.awaited >= solver.position - AWAITED_STEPS:
            self.wants_news = True
        elif self._may_stand and not (self.wants_news or self.voter.standing) and self._is_up_to_date:
            self.voter.stand(self.schedule, solver.position, room)
            self._may_stand = self.voter.owes_vote
        if not leaving:
            buffers.stock(self.most_unheard_steps)
        if deferred_task := buffers.deferred_task:
            # A rank that leaves has no votes to miss, and at its exit could not start a thread.
            self._machine.delegate(deferred_task, is_long=buffers.is_task_long and not leaving)
            buffers.deferred_task, buffers.is_task_long = None, False
        self._report(solver, clock_s)
        if self.links.bulk is None:
            return
        if self._offered_on != (offered_on := (self.assignment.epoch, self.links.bulk)):
            outbox.offer_again(is_new_primary=self._offered_to != self.links.holders[0])
            self._offered_on, self._offered_to = offered_on, self.links.holders[0]
            self._report(solver, clock_s)
        outbox.push()
        if leaving:
            # No commit will come for a suspended analysis' steps.
            if not solver.awaits_commit or not set(outbox.pending()).isdisjoint(self.schedule.stalled):
                outbox.hand_over()
        else:
            self._make_room(outbox.held(), room.steps)
            self._make_room(outbox.in_slots(or_parts=True), room.slots)
            self._hand_over_small_lags()

    def _hand_over_small_lags(self) -> None:
        """There is room for only a few steps outside the slots, so the rank keeps none of them for a lag."""
        entries, uncommitted = self._outbox.entries, self.schedule.uncommitted
        lags = (step for step in self.schedule.leased if step in entries and step not in uncommitted)
        self._outbox.replicate([step for step in lags if entries[step].is_small])

    def send_ahead(self, step: int) -> bool:
        """Sends the step without the rank's report, and returns whether it did.

        The piece itself tells the primary how far the rank has come. The report follows the primary's answer,
        along with the vote for a further step. It does not wait if somebody waits for the verdict, or if
        the step needs anything but to be sent.
        """
        outbox = self._outbox
        entry = outbox.entries.get(step)
        if not (entry and entry.admitted and m.Kind.PIECE in entry.kinds and step > outbox.awaited):
            return False
        if not self._only_sends:
            return False
        outbox.push()
        return True

    def routine_steps(self, position: int, most: int) -> list[tuple[int, Reservation]]:
        """The next few steps, as far as `send_ahead` would send each of them whole once it is put."""
        schedule, routine = self.schedule, []
        undecided = {offer.step for offer in schedule.offers}.union(schedule.declined)
        for step in range(position, position + most if self._only_sends else 0):
            held = self.buffers.reserved.get(step)
            if not (held and held.claims and held.cut.size_bytes and step in schedule.admitted):
                break
            if step in undecided or schedule.aborted:
                break
            routine.append((step, held))
        return routine

    @property
    def _only_sends(self) -> bool:
        """Whether a put has no other consequence than that its tiles are sent."""
        has_offered = self.links.connected and self._offered_on == (self.assignment.epoch, self.links.bulk)
        return has_offered and not (self.voter.owes_vote or self.buffers.contract.largest.particles)

    def leave_now(self, solver: SolverState) -> None:
        """Gives up the pending steps, and sends the end marker on the control links, which have no queue."""
        if not self.sent_end_marker:
            self._send_end_marker(solver)
        for copy in self._end_marker():
            self.links.tell_holders(copy)

    def _awaits_verdict(self, solver: SolverState) -> bool:
        """Whether a step that it has put is still on offer to further readers. Leaving would decline that."""
        is_on_offer = any(offer.step < solver.position for offer in self.schedule.offers)
        return is_on_offer and solver.phase is m.RankPhase.CLOSING and not self.schedule.aborted

    def _give_way(self) -> None:
        """Gives up the particles that wait for a lower priority's room, which hold up the next leg."""
        outbox = self._outbox
        for step in outbox.waiting_below(max(outbox.priorities.values(), default=0)):
            outbox.give_up(
                step,
                f"rank {self._rank} has redistributed, and a higher priority could not wait until there was "
                "room for these particles. Call wait_for_analysis after redistribute.",
            )

    def _end_marker(self) -> list[m.ItemCopy]:
        """The end marker, until two workers are known to hold it."""
        entries = self._outbox.entries.values() if self.sent_end_marker else ()
        return [copy for entry in entries for copy, _ in (entry.copies or {}).values()]

    def _may_hand_over(self, step: int) -> bool:
        """Whether a pipeline leases the step for too long for the rank to keep it.

        It is false for a step that the schedule does not yet list as leased.
        """
        schedule = self.schedule
        return step in schedule.leased and step not in schedule.kept

    def _make_room(self, held: list[int], room: int) -> None:
        """Has the workers replicate some steps with long leases, to free their buffers.

        `room` is what would be left after the open offers. Nothing is done if it is positive.
        """
        if room <= 0:
            # The next offer will need room too, but the latest steps are likely to have expired by then.
            candidates = held if room else held[:-2]
            # Those that the primary has come first, since a lower priority's tiles may be long on their way.
            candidates = sorted(candidates, key=lambda step: bool(self._outbox.entries[step].unconfirmed))
            self._outbox.replicate(
                [step for step in candidates if self._may_hand_over(step)][: max(1, -room)]
            )

    def _report(self, solver: SolverState, clock_s: float) -> None:
        schedule, entries, told = self.schedule, self._outbox.entries, self._told
        # A new scheduler may use an id again, if only workers that are gone knew of its offer.
        offers = schedule.offers if schedule.epoch == self.assignment.epoch else []
        yes, no = self.voter.votes(offers, solver.position)
        if self.leg_end is not None:  # It votes no more, and an invitation may reach past the leg's end.
            no = frozenset(offer.id for offer in offers if offer.step < solver.position) - yes
        low = min([solver.position, *(step for step, entry in entries.items() if not entry.admitted)])
        status = m.RankStatus(
            self.assignment.epoch,
            solver.position,
            low,
            yes,
            no,
            frozenset(step for step, entry in entries.items() if entry.copies != {}),
            *self._adopted,
            solver.phase,
            solver.failure,
            solver.stall_s,
            self._admitted_before,
            self.buffers.slots if self.buffers.contract.largest.particles else MOST_STEPS,
            self._room_votes(solver.position),
            self.voter.standing
            if self._is_up_to_date and low == solver.position and not self.wants_news
            else None,
            self._unsent_from,
        )
        is_early = clock_s - self._told_at < (QUIET_S if self._rank else FIRST_RANK_QUIET_S)
        self.owes_report = is_early and told is not None and self._has_only_skipped(status, told)
        if told is None or (status.is_news_after(told) and not self.owes_report):
            self._told, self._told_at = status, clock_s
            self.links.tell(status)

    def _room_votes(self, position: int) -> RoomVotes | None:
        if not self.buffers.declares_particles:
            return None
        if self.schedule.epoch == self.assignment.epoch == self._offered_on[0]:
            return self._outbox.room_votes(position, self.schedule)
        return RoomVotes(NOT_OFFERED, 0)

    def _has_only_skipped(self, status: m.RankStatus, told: m.RankStatus) -> bool:
        passed = range(told.position, status.position)
        return not any(map(self.voter.has_promised, passed)) and status.only_moves_on_from(told)

    def _add_static(self) -> bool:
        """Returns whether the static arrays that are due have entered the outbox, as far as they can."""
        self._note_static_due()
        cut_out, self._statics.pieces = self._statics.pieces, {}
        if self._statics.arrays is None or self.sent_end_marker:
            return True
        if not self.buffers.is_current:
            return False
        cuts = {step: cut for step, cut in self.buffers.contract.static.items() if step in self._static_due}
        outbox = self._outbox
        for step, (copy, payload) in cut_out.items():
            if step in cuts and step not in self._static_copies:
                self._static_copies[step] = copy
                self._add(copy, payload)
            elif self._is_static_wanted(step):
                outbox.fill(step, [(copy, payload)])
                outbox.supply([copy.key])
        due: dict[Cut, list[int]] = {}
        for step, cut in cuts.items():
            if step not in self._static_copies or self._is_static_wanted(step):
                due.setdefault(cut, []).append(step)
        moving_bytes = self._moving_bytes(cuts)
        for cut, steps in due.items():
            if moving_bytes < STATIC_BYTES:
                moving_bytes += cut.size_bytes
                self._machine.delegate(partial(self._statics.cut, steps, self._rank, cut))
        return cuts.keys() <= self._static_copies.keys()

    def _moving_bytes(self, steps: Collection[int]) -> int:
        """The memory that these static steps' payloads take. A piece that several share counts once."""
        entries = (self._outbox.entries[step] for step in steps if step in self._outbox.entries)
        views = (memoryview(payload) for entry in entries for _, payload in (entry.copies or {}).values())
        return sum({id(view.obj): len(view) for view in views}.values())

    def _note_static_due(self) -> None:
        readers = {pipeline for offer in self.schedule.offers for pipeline in offer.readers}
        self._static_due.update(
            clause.static_step for clause in self.buffers.clauses if clause.pipeline in readers
        )

    def _is_static_wanted(self, step: int) -> bool:
        entry = self._outbox.entries.get(step)
        return entry is not None and entry.is_wanted and bool(entry.copies)

    def _send_end_marker(self, solver: SolverState) -> None:
        """Empties the outbox and puts the end marker in it.

        Once no step is pending, no worker needs the rest.
        """
        self.sent_end_marker = True
        key = m.Key(m.Kind.END_MARKER, solver.position, self._rank)
        refusals = self._outbox.refusals_of(self._outbox.refusals)
        end_marker = m.EndMarkerCopy(key, solver.failure, refusals, solver.rise)
        self._outbox.abandon()
        self._static_copies.clear()
        self._add(end_marker, b"")

    def _add(self, copy: m.ItemCopy, payload: Payload, *, sent: bool = False) -> None:
        self._outbox.entries[copy.key.step] = OutboxEntry(admitted=True, is_firm=True, sent=sent)
        self._outbox.fill(copy.key.step, [(copy, payload)])
