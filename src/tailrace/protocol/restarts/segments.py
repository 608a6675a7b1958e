"""How a run enters a campaign's history."""

import hashlib

from tailrace.protocol.state.snapshots import Segment
from tailrace.protocol.wire.documents import Run


def new_segment(run: Run, first_step: int) -> Segment:
    """A run as it forms."""
    arrays = sorted(
        # The shape of particles is the number of ranks, which a restart may change.
        (name, (), "particles") if layout.columns else (name, layout.shape, layout.dtype)
        for name, layout in run.layouts.items()
    )
    return Segment(
        run.id,
        first_step,
        first_step,
        arrays=hashlib.sha256(repr(arrays).encode()).hexdigest()[:16],
        unserved=True,
        launch=run.launch,
        simulation=run.simulation,
        stated_parent=run.follows,
    )
