"""Which of a run's silent ranks are no longer waited for."""

from tailrace.protocol.control.run_state import GivenUp
from tailrace.protocol.state_machine import Machine
from tailrace.protocol.timeouts import TIMEOUTS
from tailrace.protocol.wire.documents import Run
from tailrace.scheduler.membership.rendezvous import Rendezvous


class SilentRanks:
    def __init__(self, machine: Machine, rendezvous: Rendezvous, rank_timeout_ticks: int) -> None:
        self.is_run_forming = False
        """Whether this scheduler has formed a run, some of whose ranks have yet to reach a worker."""
        self._machine, self._rendezvous, self._rank_timeout_ticks = machine, rendezvous, rank_timeout_ticks
        self._giving_up_until = 0
        """An operator has given up the ranks that are silent, and the workers have until this tick to act."""
        self._open_at = 0
        """The latest tick at which the run had not been aborted."""

    def begin_run(self, run: Run) -> None:
        """A later leg changes nothing here, since its ranks keep the links that would show their deaths."""
        if not run.earlier_legs:
            self._giving_up_until, self.is_run_forming = 0, True

    def give_up(self) -> None:
        self._giving_up_until = self._machine.ticks + self._rank_timeout_ticks + TIMEOUTS.failover

    def given_up(self, run: Run | None, *, is_aborted: bool) -> GivenUp:
        """Only an operator can end a run whose ranks are all alive.

        Once a run is aborted, a rank that is cut off gets a while to bring its pending steps.
        """
        if not is_aborted:
            self._open_at = self._machine.ticks
        has_rival = self._rendezvous.has_rival(run)
        if self._machine.ticks < self._giving_up_until or (has_rival and is_aborted):
            return GivenUp.SILENT
        if run and (has_rival or self.is_run_forming) and not self._rendezvous.has_rank_of(run):
            return GivenUp.UNREACHABLE
        is_overdue = self._machine.ticks - self._open_at > TIMEOUTS.abandon
        return GivenUp.UNREACHABLE if is_overdue else GivenUp.NONE
