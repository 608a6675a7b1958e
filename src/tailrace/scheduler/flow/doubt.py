"""Whether the workers that serve may be the ones that are cut off. See `RunState.is_in_doubt`."""

from collections.abc import Sequence

from msgspec.structs import replace

from tailrace.protocol.control.placement import Member, Placement
from tailrace.protocol.control.progress_report import ProgressReport
from tailrace.protocol.control.run_state import GivenUp, RunState


def begins(before: RunState, placement: Placement) -> bool:
    """Whether the epoch of this new placement begins in doubt."""
    has_ranks = bool(placement.run) and (before.is_in_doubt or not before.vacated)
    return has_ranks and _misses_a_machine(placement, placement.absent)


def review(
    run_state: RunState,
    progress: ProgressReport | None,
    placement: Placement,
    absent: Sequence[Member],
    *,
    has_rank_died: bool,
) -> RunState:
    """The doubt ends once a rank has come to this epoch or died, or the other machines' workers are dead.

    A successor goes on only if every rank has stayed with it, so one rank is enough to rule that out.
    A rank can stay first and die later, so `has_rank_died` means that it died before any successor began.
    """
    has_ranks = has_rank_died
    if progress:
        # Ranks that are gone count as present. Giving them up must end the doubt, for the next run.
        is_given_up = run_state.ranks_given_up is not GivenUp.NONE
        has_ranks |= progress.ranks.came or (is_given_up if progress.ranks.gone else progress.present)
    if run_state.is_in_doubt and (has_ranks or not _misses_a_machine(placement, absent)):
        run_state = replace(run_state, is_in_doubt=False)
    return run_state


def _misses_a_machine(placement: Placement, absent: Sequence[Member]) -> bool:
    """Whether the machines that serve are no majority, while a worker of another is silent."""
    serving = {member.machine for member in placement.members}
    return placement.may_be_cut_off and any(worker.machine not in serving for worker in absent)
