"""The states that a recipe is compiled to go on from.

The scheduler chooses each origin once the job exists. But the job's methods and blocks must fit that origin,
so the compiler asks the same functions beforehand.
"""

from collections.abc import Callable, Mapping, Sequence

from tailrace.protocol.control.jobs import FOREVER, JobSpec
from tailrace.protocol.restarts import adoption, repeats
from tailrace.protocol.restarts.segments import new_segment
from tailrace.protocol.state import lineage
from tailrace.protocol.state.snapshots import History, Signature, Snapshot, usable
from tailrace.protocol.wire.campaign_messages import Compile
from tailrace.protocol.wire.documents import Run


def history_with(run: Run, order: Compile) -> History:
    """The campaign's history with this run as its latest."""
    earlier = History(order.runs, order.earlier)
    # Ranks that have outlived a cluster are past all states so far.
    is_past = run.is_sequel and not lineage.lacks_restart(earlier.segments, run.launch, run.first_step)
    segment = new_segment(run, FOREVER if is_past else repeats.first_new_step(run, earlier))
    return lineage.with_run(earlier, segment)


def adopted(order: Compile, job: JobSpec, history: History, named: Sequence[Snapshot]) -> dict[str, Snapshot]:
    """By analysis: the one of the `named` states that it is to adopt."""
    run = history.segments[-1]
    # A recipe that joins a run begins no earlier than that run's states so far.
    first_step = max([run.first_step, *(state.step for state in history.snapshots if state.run == run.run)])
    found = {}
    for analysis in job.analyses:
        state = adoption.find(named, order.adopt.get(analysis.name, ""))
        signature = analysis.states.signature
        if state and signature and not adoption.is_spent(history, analysis.name, state, first_step):
            found[analysis.name] = adoption.as_made_by(state, analysis.name, signature)
    return found


def possible(
    history: History, analysis: str, adopted: Mapping[str, Snapshot], fits: Callable[[Signature], bool]
) -> list[Snapshot]:
    """The analysis' origin, and then the state that it may adopt in its place.

    The states of one pipeline all have the same form, so one of them stands for all.
    """
    found = [state for state in usable(history, analysis) if fits(state.signature)][-1:]
    if (named := adopted.get(analysis)) and fits(named.signature):
        # A state from after the run's first step is adopted only by a recipe that joins the run later.
        found = [named] if named.state_version < history.segments[-1].first_step else [*found, named]
    return list({state.pipeline: state for state in found}.values())
