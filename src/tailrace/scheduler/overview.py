"""What the scheduler tells a client of the placement and the run.

`known` is the version of the client's placement. `is_own` is false while the scheduler's is only inherited.
"""

from tailrace.protocol.control.placement import Placement
from tailrace.protocol.state.legs import Leg
from tailrace.scheduler.jobs.registry import JobRegistry
from tailrace.scheduler.membership.rendezvous import Rendezvous


def is_learning(placement: Placement, known: tuple[int, int] | None, *, is_own: bool) -> bool:
    """An earlier scheduler's reader would take an empty placement to mean that its job is gone."""
    return not (is_own or placement.documents()) if known else not placement.epoch


def supersedes(placement: Placement, known: tuple[int, int] | None, *, is_own: bool) -> bool:
    """Whether the client should drop its placement for this one."""
    if known is None or is_own:
        return placement.version != known
    return placement.version > known and not is_learning(placement, known, is_own=is_own)


def is_open(run: Leg, registry: JobRegistry, rendezvous: Rendezvous) -> bool:
    """Whether the run takes new jobs.

    A simulation may be restarted before the old one is known to be dead. Then the new arrays are meant.
    A new scheduler hears of that only from the workers, so it does not ask before its first epoch.
    """
    progress, restarted = registry.admission.progress, rendezvous.has_new_launch()
    is_dying = (
        (progress.ranks.disconnected or (restarted and not progress.present)) if progress else restarted
    )
    return registry.open_run is not None and registry.open_run.id == run and not is_dying
