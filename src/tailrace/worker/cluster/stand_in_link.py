"""A worker keeping a stand-in scheduler running, and telling it when the scheduler's heartbeats stop.

Only a few workers keep one. If those are all lost with the scheduler, the others start their own in turn.
"""

from tailrace.protocol.control.placement import Member, Placement
from tailrace.protocol.state_machine import STAND_IN, Ending, Link, Machine
from tailrace.protocol.timeouts import DOUBTFUL_PULSES, PULSES_PER_TICK, ROUND_TRIPS, STOPPED_PULSES, TIMEOUTS
from tailrace.protocol.wire.messages import CouldLead, Leading, Vacancy


class StandInLink:
    def __init__(self, machine: Machine, member: Member) -> None:
        self.leading = Leading("", 0)
        """The heartbeat of the latest scheduler that has sent one."""
        self._machine, self._member = machine, member
        self._placement = Placement()
        self._link: Link | None = None
        """It leads to the stand-in's process, which ends when it closes."""
        self._able_link: Link | None = None
        self._able_at = self._start_at = 0
        self._heartbeat_link: Link | None = None
        self._silent_ticks = self._missed_pulses = 0
        self._has_ended = False
        self._stale_ticks = self._needed_until = 0
        self._is_abandoned = False
        """As in `Vacancy`."""
        self._abandoned_in: int | None = None
        """The latest epoch in which that was so."""

    @property
    def _logged_epoch(self) -> int:
        return self._placement.ahead_of or self._placement.epoch

    @property
    def heard_leader(self) -> str:
        """The id of the scheduler whose heartbeats are coming, if any are."""
        is_silent = self._silent_ticks >= TIMEOUTS.uneasy or self._missed_pulses >= DOUBTFUL_PULSES
        return "" if is_silent or self._has_ended else self.leading.leader

    @property
    def is_running(self) -> bool:
        """Whether the stand-in has a process, which takes memory whether or not it could lead."""
        return self._link is not None

    @property
    def is_able(self) -> bool:
        """Whether a stand-in runs, and has lately said that it can write the leadership log."""
        is_recent = self._machine.ticks - self._able_at < TIMEOUTS.failover
        return self.is_running and self._link == self._able_link and is_recent

    def hear_beat(self, link: Link, beat: CouldLead) -> None:
        if link == self._link and beat.epoch >= self._logged_epoch:
            self._able_link, self._able_at = link, self._machine.ticks

    def hear(self, link: Link, leading: Leading) -> None:
        if self._link is not None and not self.heard_leader:  # It ends any vacancy that has been reported.
            self._machine.send(self._link, leading)
        if leading.epoch >= self.leading.epoch or not self.heard_leader:
            self.leading, self._heartbeat_link = leading, link
            self._silent_ticks, self._has_ended = 0, False

    def closed(self, link: Link, ending: Ending) -> None:
        if link == self._link:
            self._link = None
        elif link == self._heartbeat_link and ending is Ending.CLOSED:
            self._has_ended = True
            self._report_vacancy()

    def watch_cluster(self, *, is_stale: bool, has_scheduler: bool, has_ranks: bool) -> None:
        """Notes whether a simulation has long been waiting here for a cluster that nobody leads."""
        ticks, members = self._machine.ticks, self._placement.members
        self._stale_ticks = self._stale_ticks + 1 if is_stale else 0
        if has_ranks and self._stale_ticks > TIMEOUTS.install:  # By then a cut from the ranks would show.
            self._needed_until = ticks + TIMEOUTS.abandon  # They try other workers in between.
        in_turn = members[: max(0, self._stale_ticks - TIMEOUTS.rejoin)]
        is_needed = ticks < self._needed_until and bool(self._member.stand_in) and not has_scheduler
        self._is_abandoned = is_needed and any(member.id == self._member.id for member in in_turn)
        if self._is_abandoned:
            self._abandoned_in = self._placement.epoch

    def watch(self, placement: Placement, round_trip_ticks: int, missed_pulses: int) -> None:
        self._placement, ticks = placement, self._machine.ticks
        self._silent_ticks += 1
        self._missed_pulses = min(missed_pulses, self._silent_ticks * PULSES_PER_TICK)
        is_wanted = self._member.stand_in in placement.schedulers or self._abandoned_in == placement.epoch
        if is_wanted and self._link is None and ticks >= self._start_at:
            self._link, self._start_at = self._machine.dial(STAND_IN), ticks + TIMEOUTS.failover
        elif not is_wanted and self._link is not None:
            self._machine.hangup(self._link)
            self._link = None
        if self._has_ended or self._silent_ticks >= TIMEOUTS.suspect + ROUND_TRIPS * round_trip_ticks:
            self._report_vacancy()
        elif self._missed_pulses >= STOPPED_PULSES:
            self._report_vacancy(is_early=True)

    def _report_vacancy(self, *, is_early: bool = False) -> None:
        if self._link is not None:
            leader, epoch = self.leading.leader, self._logged_epoch
            vacancy = Vacancy(leader, self._has_ended, epoch, self._is_abandoned, is_early)
            self._machine.send(self._link, vacancy)
