"""How a run passes to its next leg, once its ranks have called `redistribute`.

Such a rank stays in its leg, but votes for no further step. When none of its steps is pending, it also waits
in a lobby with its new blocks. Once all do, one install ends the old leg and opens the next. So the run never
seems to have ended, and a fault or a rank's death meanwhile is handled as at any other time.
"""

from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from tailrace.protocol.arrays import coordinates
from tailrace.protocol.arrays.declaration import Layout, name_ranks
from tailrace.protocol.arrays.labels import Coordinates, Labels
from tailrace.protocol.control.jobs import FOREVER
from tailrace.protocol.state.legs import Leg
from tailrace.protocol.wire.documents import Run
from tailrace.protocol.wire.messages import Join, Wait
from tailrace.scheduler.jobs.registry import JobRegistry

LASTING = ("shape", "dtype", "every", "static", "columns", "moving")
"""The attributes of an array that must be the same in every leg."""


def next_leg(
    registry: JobRegistry, joins: Sequence[Join], verdict: Run | Wait, *, is_cluster_ready: bool
) -> Run | Wait:
    """Takes the joins of some ranks that have redistributed, and what their declarations come to."""
    run, run_state, step = registry.run, registry.admission.run_state, joins[0].leg_end
    if run is None or step is None or joins[0].cohort != run.id:
        return verdict  # They have outlived their run, and form a new one as any such ranks do.
    if isinstance(verdict, Wait) and verdict.fatal:
        return verdict
    if run_state.schedule.reached > step:
        others = set(range(run.size)).difference(join.rank for join in joins)
        return Wait(
            f"{name_ranks(join.rank for join in joins)} called redistribute before step {step}, and "
            f"{name_ranks(others)} did not: all ranks must call it before the same step",
            fatal=True,
        )
    if isinstance(verdict, Wait):
        progress = registry.admission.progress
        has_left = progress is not None and progress.ranks.left
        earliest_leg = FOREVER if has_left else max(join.redistributions for join in joins)
        return replace(verdict, earliest_leg=earliest_leg) if run.listener else verdict
    if changes := _changed_arrays(run, verdict):
        if verdict.faults is None:
            return Wait(f"redistribute may change only the blocks, but {changes[min(changes)]}", fatal=True)
        faults = changes | verdict.faults
        layouts = {
            name: replace(old, fault=faults[name]) if name in changes else verdict.layouts[name]
            for name, old in run.layouts.items()
        }
        verdict = replace(verdict, layouts=layouts, faults=faults)
    if not (is_cluster_ready and registry.may_end_leg(step)):
        return Wait("the cluster to take up the new blocks")
    earlier = run.counts_before
    return replace(
        verdict,
        id=Leg(run.id.whole_run, verdict.redistributions),
        first_step=step,
        started=run.started,
        is_sequel=False,
        earlier_legs=earlier._replace(
            accepted=earlier.accepted + run_state.accepted, skipped=earlier.skipped + run_state.skipped
        ),
    )


def _changed_arrays(old: Run, new: Run) -> dict[str, str]:
    """By array: how it has changed in more than its blocks."""
    changes = {
        name: f"{name!r} is new" if name in new.layouts else f"no rank declares {name!r} any more"
        for name in sorted(old.layouts.keys() ^ new.layouts.keys())
    }
    for name, layout in old.layouts.items():
        if name in new.layouts and (change := _change(layout, new.layouts[name])):
            changes[name] = change
    return changes


def _change(old: Layout, new: Layout) -> str:
    for attribute in LASTING:
        if (before := getattr(old, attribute)) != (now := getattr(new, attribute)):
            return f"the {attribute} of {old.name!r} was {before}, and is now {now}"
    change = _changed_label(old.labels or Labels(()), new.labels or Labels(()))
    return change and f"the {change} of {old.name!r} have changed"


def _changed_label(old: Labels, new: Labels) -> str:
    """Each rank may work out its own share of the coordinates, so those may differ by rounding."""
    if old.dims != new.dims:
        return "dims"
    if (old.units, old.coord_units) != (new.units, new.coord_units):
        return "units"
    is_same_grid = old.coords.keys() == new.coords.keys() and all(
        _are_close(axis, new.coords[dim]) for dim, axis in old.coords.items()
    )
    return "" if is_same_grid else "coords"


def _are_close(old: Coordinates, new: Coordinates) -> bool:
    if old == new or isinstance(old[0], str) or isinstance(new[0], str):
        return old == new
    return bool(np.allclose(old, new, rtol=0, atol=coordinates.slack(old)))
