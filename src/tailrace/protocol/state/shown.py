"""Which results a table or a recording shows. The others are superseded. These functions change nothing.

Each simulation's name has a history of its own, which is the ancestry of its latest run. A run that has no
result hides none, and so does not count as the latest where it would.
"""

from collections.abc import Mapping, Sequence, Set

from tailrace.protocol.state.legs import Leg
from tailrace.protocol.state.snapshots import Segment, surviving_in, up_to

NO_RESULT = ("skipped", "lost", "missed")
"""The statuses of the steps that an analysis has not taken."""


def histories(segments: Sequence[Segment], idle: Set[Leg]) -> dict[str, dict[Leg, int]]:
    """By name, the latest last: `surviving` for its latest run that is not `idle`.

    If a run of another name has gone on from that run, it has taken the history over.
    """
    found: dict[str, dict[Leg, int]] = {}
    for run in reversed(segments):
        if run.run not in idle and run.simulation not in found:
            is_taken_over = any(run.run in stops for stops in found.values())
            found[run.simulation] = {} if is_taken_over else surviving_in(segments, run.run)
    return {name: stops for name, stops in reversed(found.items()) if stops}


def idle_runs(segments: Sequence[Segment], result_ends: Mapping[str, int]) -> set[Leg]:
    """The last runs of each name that have no result, and that would hide some.

    `result_ends` has the step after the last result of each whole run that has any.
    """
    ends = {run.run: result_ends.get(run.run.whole_run, 0) for run in segments}
    last_with_results = {run.simulation: place for place, run in enumerate(segments) if ends[run.run]}
    idle: set[Leg] = set()

    def shown_ends(count: int) -> list[int]:
        shown = histories(segments[:count], idle).values()
        stops = {run.run: max((own.get(run.run, 0) for own in shown), default=0) for run in segments}
        return [max(run.first_step, min(ends[run.run], stops[run.run])) for run in segments]

    for place, run in enumerate(segments):
        is_past_results = place > last_with_results.get(run.simulation, -1)
        if is_past_results and any(map(int.__gt__, shown_ends(place), shown_ends(place + 1))):
            idle.add(run.run)
    return idle


def by_simulation(
    segments: Sequence[Segment], leg: Leg, result_ends: Mapping[str, int]
) -> list[dict[str, int]]:
    """The `histories` while that leg was the latest, by whole run. Any other `leg` stands for the last."""
    segments = up_to(segments, leg) or segments
    shown = histories(segments, idle_runs(segments, result_ends))
    # The cluster forgets old legs, so each run's last leg speaks for them all.
    return [{leg.whole_run: stop for leg, stop in reversed(stops.items())} for stops in shown.values()]


def place_of(shown: Sequence[Mapping[str, int]], run: str, step: int) -> int:
    """The place of the last of these histories that has the run's step, or -1 if that is superseded."""
    return max((place for place, stops in enumerate(shown) if 0 <= step < stops.get(run, 0)), default=-1)
