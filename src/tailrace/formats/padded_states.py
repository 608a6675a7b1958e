"""Which true elements a partial state of formats 1 to 3 has.

Their releases padded a state with zeros on larger blocks, and only format 3 notes where. But a directory has
the states that it has grown from, and its true elements are those that all of them carried.
"""

from collections.abc import Callable, Mapping

from msgspec.structs import replace

from tailrace.protocol.control.jobs import StateMap
from tailrace.protocol.restarts import kept_elements
from tailrace.protocol.state.legs import Leg
from tailrace.protocol.state.snapshots import UNKNOWN_CHUNKS, History, Snapshot


def with_kept_elements(
    history: History, may_be_padded: Mapping[str, bool], read_map: Callable[[str], StateMap | None]
) -> History:
    """Fills in `Signature.kept`. `may_be_padded` has the folder of each state of those formats."""
    runs = {segment.run: segment for segment in history.segments}
    order = {run: place for place, run in enumerate(runs)}
    by_run: dict[tuple[int, Leg], set[str]] = {}
    """By line and run: the `kept` of all of its states there."""

    def kept_by(state: Snapshot) -> set[str]:
        if (stored := read_map(state.folder)) is None:
            return {UNKNOWN_CHUNKS} if may_be_padded[state.folder] else set()
        kept = set() if stored.is_complete else {kept_elements.describe(stored)}
        if not may_be_padded[state.folder]:
            return kept
        if state.signature.kept:
            return {kept_elements.describe(stored), *state.signature.kept}
        run, longest_lag = runs.get(state.run), max((slot.length for slot in stored.history), default=0)
        if run is None or state.state_version + 1 - run.first_step < longest_lag:  # A lag may hold zeros too.
            return kept | {UNKNOWN_CHUNKS}
        inherited = by_run.get((state.line, run.follows), {UNKNOWN_CHUNKS})
        return {kept_elements.describe(stored), *inherited} if inherited else kept

    by_folder: dict[str, set[str]] = {}
    for state in sorted(history.snapshots, key=lambda state: order.get(state.run, -1)):
        if state.folder not in by_folder:
            by_folder[state.folder] = (
                kept_by(state) if state.folder in may_be_padded else {*state.signature.kept}
            )
        by_run.setdefault((state.line, state.run), set()).update(by_folder[state.folder])
    states = [
        replace(state, signature=replace(state.signature, kept=tuple(sorted(by_folder[state.folder]))))
        for state in history.snapshots
    ]
    return History(history.segments, states)
