"""How the states of a job that was submitted as a dict pass from one leg of its run to the next."""

from tailrace.protocol.control.jobs import StateMap
from tailrace.protocol.restarts import kept_elements
from tailrace.protocol.state.snapshots import Signature

_UNCHANGING = "transcript"


def signature_of(states: StateMap) -> Signature:
    """Neither the job's calls nor its run's arrays can change, so only the form of the state is compared."""
    return Signature(
        scans=_UNCHANGING,
        grid=_UNCHANGING,
        shapes=", ".join(states.arrays.values()),
        whole=_UNCHANGING,
        marks=(_UNCHANGING,),
        optional=states.optional,
        kept=() if states.is_complete else (kept_elements.describe(states),),
    )
