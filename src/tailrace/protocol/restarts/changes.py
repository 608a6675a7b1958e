"""Whether a state serves an analysis, to judge by the signatures of the two."""

import re
from collections.abc import Sequence

from msgspec.structs import replace

from tailrace.protocol.control.jobs import in_double, only_widens
from tailrace.protocol.restarts import kept_elements, reads
from tailrace.protocol.state.snapshots import FROM_NO_INDEX, REVISED, UNKNOWN_CHUNKS, RestoreSource, Signature

LACKS_ELEMENTS = "only a part of its state was kept, and it now needs other parts"


def why_unfit(old: Signature, new: Signature) -> str:
    """Why a state that was made under one signature does not serve the other. Empty if it does."""
    if whole_grid(old, new) != new.grid:
        return f"its state was made from {old.grid}, and the run has {new.grid}"
    if old.scans and old.labels != new.labels:
        return "the coordinates or the units of its input have changed"
    if old.scans not in ("", new.scans):
        if doubt := new.doubt or old.doubt:
            return f"{doubt}, so it may have changed: version= lets such an analysis go on"
        return "its definition has changed"
    if _have_changed_places(old.order, new.order) or _have_changed_uses(old, new):
        return "its scans of one version= have changed places, so their states cannot be told apart"
    if changed := reads.first_changed(old.reads, new.changed_reads):
        return f"it reads {changed}, which has changed"
    if reads.has_overflowed(old.reads) and reads.has_overflowed(new.changed_reads):
        return "it has read more files than can be compared, so one of them may have changed"
    texts = {(name, version): text for name, version, text in old.packages}
    if edited := [name for name, version, text in new.packages if texts.get((name, version), text) != text]:
        return f"the code of the installed package {edited[0]!r} has changed, though its version has not"
    for name in (name for name, version, _ in new.packages if version == FROM_NO_INDEX):
        before, now = ({text for own, _, text in side.packages if own == name} for side in (old, new))
        if not before <= now:
            return f"the installed package {name!r} has changed, and it came from no index"
    if (new.is_by_block or old.is_by_block) and new.has_other_blocks_than(old):
        return "its state has values for each of the simulation's blocks, and those have changed"
    if REVISED in new.shapes and REVISED not in old.shapes:
        return new.shapes.partition(REVISED)[2].partition(";")[0]
    # Earlier versions left some arithmetic in float32 that is now widened, and with it the states after it.
    if not only_widens(old.shapes, new.shapes):
        return f"its state had the shape {old.shapes}, and now has {new.shapes}"
    if old.sketched not in ((), new.sketched):
        return "its state is a sketch of a field of another shape"
    if new.sketched and not old.sketched and new.may_have_new_input_since(old):
        return (
            "it has been edited, and an earlier release did not record the shape of the field in its sketch"
        )
    # A padded state still serves the analysis that it was padded for. Format 1 does not say which that was,
    # so it is taken on trust if nothing shows where its zeros are.
    is_padded_for_it = (
        old.is_padded and new.is_unchanged_since(old) if old.whole else UNKNOWN_CHUNKS in old.kept
    )
    return "" if holds_all(old, new) or is_padded_for_it else LACKS_ELEMENTS


def whole_grid(old: Signature, new: Signature) -> str:
    """The old state's grid. Format 1 left out the arrays behind a captured field, which are added here.

    Format 4 had an openPMD mesh with a `unitSI` in single precision, and the same mesh now comes in double.
    """
    before, now = ({*re.findall(r"\w+\[.*?\]|\w+", side.grid)} for side in (old, new))
    doubled = {*map(in_double, before)}
    if old.lacks_details and now <= before | doubled and doubled == {*map(in_double, now)}:
        return new.grid
    is_part = not old.scans and all(array in new.grid for array in re.findall(r"\w+\[.*?\]", old.grid))
    return new.grid if is_part else old.grid


def holds_all(old: Signature, new: Signature) -> bool:
    """Whether the old state is known to have the true value of every element that the new one carries."""
    needed = next((kept for kept in new.kept if kept != UNKNOWN_CHUNKS), None)
    return UNKNOWN_CHUNKS not in old.kept and all(kept_elements.holds(kept, needed) for kept in old.kept)


def going_on_from(old: Signature, new: Signature) -> Signature:
    """What the new signature becomes once it has taken up the old state, and with it any padding."""
    return new if holds_all(old, new) else replace(new, kept=(*new.kept, UNKNOWN_CHUNKS))


def signature_so_far(past: RestoreSource, own_reads: bytes) -> Signature:
    """A running pipeline's signature, with all that it has read. `own_reads` are its watermark's reads."""
    inherited = past.origin.signature.reads if past.origin else b""
    return replace(past.signature, reads=own_reads or reads.merged(inherited, past.signature.reads))


def _have_changed_places(old: Sequence[tuple[str, ...]], new: Sequence[tuple[str, ...]]) -> bool:
    """Whether some scan's call, input or function has left its place in `Signature.order` for another."""
    for before, now in zip(zip(*old, strict=True), zip(*new, strict=True), strict=False):
        changed = [(was, new) for was, new in zip(before, now, strict=False) if was != new]
        if {was for was, _ in changed} & {new for _, new in changed}:
            return True
    return False


def _have_changed_uses(old: Signature, new: Signature) -> bool:
    """Whether edited scans, which nothing else tells apart, come in another order in the expression."""
    if not old.uses or len(old.order) != len(new.order):
        return False

    def is_known(place: int) -> bool:
        """Its call is the same, or else its input or its function is, and no other scan has had that."""
        before, now = old.order[place], new.order[place]
        same = [n for n, was in enumerate(before) if was == now[n]]
        return 0 in same or any([call[n] for call in old.order].count(before[n]) == 1 for n in same)

    unknown = {place for place in range(len(old.order)) if not is_known(place)}
    return [n for n in old.uses if n in unknown] != [n for n in new.uses if n in unknown]
