"""Which earlier state a recipe's analysis goes on from. These functions change nothing."""

from collections.abc import Iterator

from msgspec.structs import replace

from tailrace.protocol import snapshots
from tailrace.protocol.jobs import AnalysisSpec, Signature
from tailrace.protocol.placement import RESUMED, Head, JobEntry, Lane
from tailrace.protocol.snapshots import KEPT_CHECKPOINTS, History, Lineage, Snapshot


def states_of(job: JobEntry, lane: Lane, head: Head) -> Iterator[Snapshot]:
    """A lane's states at its checkpoints, and its latest."""
    if (past := lane.past) is None:
        return
    for step, base, is_checkpoint in [
        *((*each, True) for each in head.checkpoints),
        (head.step, head.base, False),
    ]:
        if base == RESUMED and past.origin and (step > past.origin.base or not is_checkpoint):
            yield replace(past.origin, step=max(step, past.origin.base + 1), is_checkpoint=is_checkpoint)
        elif base is not None and base >= 0:
            yield Snapshot(
                lane.name, past.signature, past.line, job.run, job.id, lane.id, base, step, is_checkpoint
            )


def with_saved(history: History, saved: History) -> History:
    """A state that is both in memory and in a file is taken from memory, with the file as its second copy."""
    folders = {each.id: each.folder for each in saved.snapshots}
    own = [replace(each, folder=folders.get(each.id, each.folder)) for each in history.snapshots]
    held = {each.id for each in own if each.held}
    others = [replace(each, held=each.id in held) for each in saved.snapshots]
    return History(snapshots.merged_legs(saved.legs, history.legs), others + own)


def lineage_of(lane: int, analysis: AnalysisSpec, history: History, replaced: Lane | None) -> Lineage | None:
    """Raises ValueError if the saved state that the analysis should go on from is that of something else."""
    if (signature := analysis.states.signature) is None:
        return None
    name, leg = analysis.name, history.legs[-1]
    checkpoints = KEPT_CHECKPOINTS if analysis.snapshots > 1 else 1
    afresh = Lineage(signature, lane, checkpoints, "starts afresh")
    if replaced and replaced.past:
        if change := _change(replaced.past.signature, signature):
            return replace(afresh, note=f"starts afresh, since {change}", is_whole=False)
        return replace(
            afresh, line=replaced.past.line, note="goes on from the job that it replaces", awaits=replaced.id
        )
    usable = snapshots.usable(history, name)
    if fitting := [each for each in usable if not _change(each.signature, signature)]:
        origin = fitting[-1]
        note = f"goes on from its state after step {origin.base}"
        is_whole = origin.run == leg.run or not analysis.steps.between(origin.step, leg.first_step)
        if not is_whole:
            note += f", since it has none after step {leg.first_step - 1}: the steps between are left out"
        return Lineage(signature, origin.line, checkpoints, note, is_whole, origin)
    own = [each for each in history.snapshots if each.analysis == name]
    if usable:
        change = _change(usable[-1].signature, signature)
        if not usable[-1].held and all(_change(each.signature, signature) for each in own):
            raise ValueError(f"the saved state of analysis {name!r} cannot be used, since {change}.")
        return replace(afresh, note=f"starts afresh, since {change}", is_whole=False)
    if leg.first_step or own:
        note = f"starts afresh, since it has no state from before step {leg.first_step}"
        if own:
            note += f"; its latest is from after step {max(each.base for each in own)}, and is kept"
        return replace(afresh, note=note, is_whole=False)
    return afresh


def _change(old: Signature, new: Signature) -> str:
    """Why a state that was made under one signature does not serve the other. Empty if it does."""
    if old.grid != new.grid:
        return f"it was made from {old.grid}, and the run has {new.grid}"
    if old.scans != new.scans or not (old.is_complete or old.whole == new.whole):
        pythons = f", or Python has, from {old.python} to {new.python}" if old.python != new.python else ""
        return f"its definition has changed{pythons}"
    if old.shapes != new.shapes:
        return f"the shape of its state depends on the ranks: it was {old.shapes}, and is {new.shapes}"
    return ""
