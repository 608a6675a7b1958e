"""What an analyst is told of a restart that follows no run, or one that it has not named."""

from collections.abc import Sequence

from tailrace.protocol.state import lineage, parents
from tailrace.protocol.state.legs import Leg
from tailrace.protocol.state.snapshots import Segment, surviving
from tailrace.protocol.wire.messages import FOLLOWS_VARIABLE

MOST_LISTED = 8


def among_own_parts(segments: Sequence[Segment]) -> Segment | None:
    """The latest run if it is an orphan, or else an earlier leg of it that is."""
    ancestry, latest = surviving(segments), segments[-1]
    own = (run for run in reversed(segments) if run.run in ancestry and run.run.is_same_run(latest.run))
    return next((run for run in own if run.is_orphan), None)


def why(segments: Sequence[Segment], orphan: Segment) -> str:
    """Completes the sentence "It starts afresh, since", and adds what to write."""
    earlier = [run for run in segments[: segments.index(orphan)] if not run.run.is_same_run(orphan.run)]
    step = next(run.first_step for run in segments if run.run.is_same_run(orphan.run))
    found = lineage.possible_parents(earlier, orphan)
    listed = [run for run in earlier if run.run in found]
    remedy = ""
    if len(found) > 1:
        doubt = "it does not say which it follows"
        if orphan.stated_parent:
            doubt = f"none is known as {orphan.stated_parent!r}"
        cause = f"{len(found)} earlier runs may have led up to step {step}, and {doubt}"
        remedy = ", or `tailrace forget` this run and the other candidates"
    elif found:
        cause = f"the simulation's time does not go on from that of the run before step {step}"
    else:
        listed = [run for run in earlier if run.first_step < step]
        listed = [run for run in listed if run.end >= step] or listed
        if orphan.stated_parent:
            cause = f"it follows {orphan.stated_parent!r}, and no earlier run is known by that id"
        elif any(run.simulation == orphan.simulation for run in listed):
            cause = f"the runs before step {step} have been forgotten, or have put no step"
        else:
            own = f"the name {orphan.simulation!r}" if orphan.simulation else "no name"
            cause = f"the simulation has {own}, unlike the runs before step {step}"
    described = list(dict.fromkeys(_described(run, earlier) for run in listed))[-MOST_LISTED:]
    if not described:
        return cause
    return (
        f"{cause}. To go on from run {' or '.join(described)}, restart at step {step} "
        f"with that id as `follows` or in {FOLLOWS_VARIABLE}{remedy}"
    )


def of_inferred_parent(segments: Sequence[Segment], origin: Leg) -> str:
    """The remark for an analysis that goes on from a state of that run. Empty if nothing was inferred.

    Nothing tells the only candidate's checkpoint from that of a run which the campaign has never seen.
    """
    own = parents.parts_named(segments, segments[-1].run.whole_run)
    if not own[0].follows or any(part.run == origin for part in own):
        return ""
    if any(
        part.run.is_same_run(own[0].follows) for part in parents.parts_named(segments, own[0].stated_parent)
    ):
        return ""
    return (
        f"takes run {own[0].follows.whole_run} for its parent, which the restart has not named with `follows`"
    )


def of_hidden_rows(segments: Sequence[Segment]) -> str:
    """The recorder's warning, if the latest run is an orphan. A recipe without states has no `reason`."""
    orphan = among_own_parts(segments) if segments else None
    if orphan is None or orphan.follows:
        return ""
    if all(run.simulation != orphan.simulation for run in segments[: segments.index(orphan)]):
        return ""
    return (
        f"The results of run {orphan.run.whole_run} hide its simulation's earlier ones, since "
        f"{why(segments, orphan)}. open_results(DIR, superseded=True) still shows them."
    )


def _described(run: Segment, segments: Sequence[Segment]) -> str:
    own = [leg for leg in segments if leg.run.is_same_run(run.run)]
    name = f", of simulation {run.simulation!r}" if run.simulation else ""
    return f"{run.run.whole_run} (steps {own[0].first_step} to {own[-1].end - 1}{name})"
