"""Removes the checkpoints that formats up to 7 have where a simulation had only outlived its cluster.

A new cluster used to mark the state that it resumed, as at a restart. Each timestamp lists the ranks' own
last marks, so the clock of a later cluster shows which marks the ranks never made.
"""

from msgspec.structs import replace

from tailrace.protocol.state.snapshots import History, Segment, surviving_in


def without_false_marks(history: History) -> History:
    """A mark stays unless it is shown to be false."""
    marks = {(run.run, step) for run in history.segments for step in run.clock.checkpoints}
    marks |= {(state.run, state.step) for state in history.snapshots if state.is_checkpoint}
    launches = {run.run: run.launch for run in history.segments}
    false = {
        (run, step)
        for later in history.segments
        if later.launch and later.follows and launches.get(later.follows) == later.launch
        for run, step in marks
        if launches.get(run) == later.launch and not run.is_same_run(later.run)
        if _disproves(later, step)
    }
    for restart in history.segments if false else ():
        if restart.follows and launches.get(restart.follows) != restart.launch:
            # A restart marks the states that it goes on from, whatever the simulation has marked.
            stops = surviving_in(history.segments, restart.run)
            earlier = (s for s in history.snapshots if s.run != restart.run and s.survives(stops))
            origins = {s.analysis: s for s in sorted(earlier, key=lambda state: state.step)}
            false -= {(state.run, state.step) for state in origins.values()}

    def mended(run: Segment) -> Segment:
        true = tuple(step for step in run.clock.checkpoints if (run.run, step) not in false)
        return replace(run, clock=replace(run.clock, checkpoints=true))

    states = [replace(s, is_checkpoint=False) if (s.run, s.step) in false else s for s in history.snapshots]
    return History([*map(mended, history.segments)], states)


def _disproves(later: Segment, step: int) -> bool:
    """Whether the ranks, once past this step, still had an earlier mark among their last, and not this."""
    marks = later.clock.checkpoints
    return step <= later.first_step and step not in marks and any(mark < step for mark in marks)
