"""A state machine's view of the leadership log. It leaves the file operations to a shell, one at a time."""

from typing import NamedTuple

from msgspec.structs import replace

from tailrace.errors import ClusterError
from tailrace.protocol.state_machine import Machine
from tailrace.protocol.timeouts import TIMEOUTS
from tailrace.scheduler.leadership.entries import EPOCHS_AHEAD, Entry
from tailrace.scheduler.leadership.folder import LogFolder


class LogOperation(NamedTuple):
    """An append, or else a read. A read that brings no news also checks that an append should work."""

    known: Entry
    entry: Entry | None
    tries_write: bool = False
    """Whether that check includes a trial write. A cluster in which nothing changes writes nothing."""

    def run(self, folder: LogFolder) -> Entry | str:
        """Returns the latest entry, or what went wrong. It blocks."""
        try:
            if self.entry:
                return folder.append(self.known, self.entry)
            if (latest := folder.catch_up(self.known)) == self.known:
                folder.check_writable()
                if self.tries_write:
                    folder.try_write()
            return latest
        except ClusterError as error:
            return str(error)


class Log:
    def __init__(self, machine: Machine, latest: Entry) -> None:
        self.latest = latest
        self.pending: Entry | None = None
        """The entry that is being appended. It is tried again until the log shows whether it has won."""
        self.error = ""
        """Why the last operation failed, if it did."""
        self.is_checked = True
        """Whether something has been written since the last `check_soon` or error."""
        self._machine = machine
        self._assumed = latest
        """The latest pending entry whose epoch has begun without waiting for it."""
        self._running: LogOperation | None = None
        self._began_at = 0
        self._read_at = TIMEOUTS.log_read

    @property
    def is_stalled(self) -> bool:
        is_slow = self._running is not None and self._machine.ticks - self._began_at > TIMEOUTS.uneasy
        return is_slow or bool(self.error)

    @property
    def head(self) -> Entry:
        """The entry that the next one builds on."""
        return self._assumed if self._assumed.epoch > self.latest.epoch else self.latest

    @property
    def is_awaited(self) -> bool:
        """Whether nothing may follow until the pending entry is in the log."""
        return self.pending is not None and self.pending.epoch > self.head.epoch

    def append(self, entry: Entry) -> None:
        """The entry takes the place of a pending one that is not awaited."""
        assert not self.is_awaited
        self.pending = replace(entry, number=self.latest.number + 1)

    def go_ahead_if_stalled(self) -> None:
        """Stops waiting for the pending entry, if its epoch has the same workers as the one before.

        Their standbys may change only with the run, when no rank has a step that those could make safe.
        """
        if self.pending and self.is_stalled and self.pending.epoch <= self.latest.epoch + EPOCHS_AHEAD:
            before, after = self.head.roster, self.pending.roster
            are_same = [member.id for member in after.members] == [member.id for member in before.members]
            if are_same and (after.standbys == before.standbys or after.run != before.run):
                self._assumed = self.pending

    def read_soon(self) -> None:
        self._read_at = self._machine.ticks

    def check_soon(self) -> None:
        self.is_checked = False
        self.read_soon()

    def take_operation(self) -> LogOperation | None:
        """For the shell, after each flush. It runs the operation, and gives the outcome to `finish`."""
        ticks, retry_at = self._machine.ticks, self._began_at + TIMEOUTS.retry if self.error else 0
        if self._running or ticks < (retry_at if self.pending else self._read_at):
            return None
        self._running = LogOperation(self.latest, self.pending, tries_write=not self.is_checked)
        self._began_at, self._read_at = ticks, ticks + TIMEOUTS.log_read
        return self._running

    def finish(self, outcome: Entry | str) -> None:
        assert self._running
        self.error = outcome if isinstance(outcome, str) else ""
        self.is_checked = not self.error and (self.is_checked or self._running.tries_write)
        self._running = None
        if isinstance(outcome, Entry) and outcome != self.latest:
            pending, self.latest, self.pending = self.pending, outcome, None
            if pending and pending.leader == outcome.leader and pending.epoch > outcome.epoch:
                self.append(pending)  # It is the one before it that has come through.
