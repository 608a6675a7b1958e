"""`adopt`: the analyst's word that an analysis goes on from one state, whatever made that."""

import re
from collections.abc import Iterable, Mapping, Sequence
from os.path import basename

from msgspec.structs import replace

from tailrace.protocol.control.jobs import JobSpec
from tailrace.protocol.restarts.changes import whole_grid, why_unfit
from tailrace.protocol.state import lineage, parents
from tailrace.protocol.state.legs import Leg
from tailrace.protocol.state.snapshots import (
    History,
    Segment,
    Signature,
    Snapshot,
    surviving,
    surviving_in,
    usable,
)

MOST_LISTED = 8


def name_of(state: Snapshot) -> str:
    """The name of the state's folder. A state that is only in memory has a name of the same form."""
    return basename(state.folder) or _name_in_memory(state)


def last_step_of(name: str) -> int:
    """The last step in the state of that name or path."""
    if not (found := re.fullmatch(r"step-(\d+)-[0-9a-f]{12}", basename(name))):
        raise ValueError(
            f"{name!r} is no state to adopt: give one like step-199-3f2a9c0d41be, as a result's reason names "
            "it, or the path of such a folder"
        )
    return int(found[1])


def find(states: Iterable[Snapshot], name: str) -> Snapshot | None:
    """A state may be listed for several steps, and then the entry that reaches furthest is returned."""
    named = (state for state in states if basename(name) in (name_of(state), _name_in_memory(state)))
    return max(named, key=lambda state: (state.step, state.held), default=None)


def has_later_state(states: Iterable[Snapshot], analysis: str, name: str, first_step: int) -> bool:
    """Whether the analysis has gone past the named state before that step, so that it may be long gone."""
    last_step = last_step_of(name)
    return any(
        state.analysis == analysis and last_step < state.state_version < first_step for state in states
    )


def is_spent(history: History, analysis: str, named: Snapshot, first_step: int) -> bool:
    """Whether the latest run begins at a later checkpoint than the one that the state was named for.

    A later state shows that if it comes from a run that could have adopted the named one, or from the latest
    run's own ancestry. Another member of a scan shows nothing, whatever steps its states hold.
    """
    states, latest = history.snapshots, history.segments[-1]
    if _is_rolled_back(history, analysis, named, first_step):
        return True
    rivals = lineage.possible_parents(history.segments[:-1], latest) if latest.is_orphan else []
    if rivals and (named.is_exact_for(first_step) or any(named.run.is_same_run(run) for run in rivals)):
        # The state is one that was offered for this restart, so those of its rivals show nothing.
        states = [state for state in states if state.run == latest.run]
    heirs = {segment.run for segment in history.segments if segment.first_step > named.state_version}
    later = [state for state in states if state.run in heirs or state.run == latest.run]
    if not named.is_exact_for(first_step):
        later += usable(history, analysis) if latest.parent else states
    return has_later_state(later, analysis, name_of(named), first_step)


def _is_rolled_back(history: History, analysis: str, named: Snapshot, first_step: int) -> bool:
    """Whether the restart names a parent that has gone back behind the state, and has made its own since."""
    segments, own = (
        history.segments,
        parents.parts_named(history.segments, history.segments[-1].run.whole_run),
    )
    if not parents.parts_named(segments, own[0].stated_parent) or named.survives(surviving(segments)):
        return False
    root_of, names = parents.roots(segments), {run.run: run.simulation for run in segments}
    is_own_past = (root_of.get(named.run), names.get(named.run)) == (root_of[own[0].run], own[0].simulation)
    return is_own_past and any(state.is_exact_for(first_step) for state in usable(history, analysis))


def as_made_by(state: Snapshot, analysis: str, new: Signature) -> Snapshot:
    """The state as if that analysis had made it. Only what it holds is still its own."""
    old = state.signature
    signature = replace(
        new,
        grid=whole_grid(old, new),
        shapes=old.shapes,
        sketched=old.sketched,
        optional=old.optional,
        kept=old.kept,
        whole=new.whole if new.is_unchanged_since(old) else "",
    )
    return replace(state, analysis=analysis, signature=signature)


def due(
    wanted: Mapping[str, str], job: JobSpec, history: History, elsewhere: Sequence[Snapshot], first_step: int
) -> dict[str, Snapshot]:
    """By analysis: the state that it adopts if it begins at that step. Raises ValueError if it cannot."""
    signatures = {analysis.name: analysis.states.signature for analysis in job.analyses}
    adopted = {}
    for analysis, name in wanted.items():
        state = find([*history.snapshots, *elsewhere], name)
        is_over = (
            is_spent(history, analysis, state, first_step)
            if state
            else has_later_state(history.snapshots, analysis, name, first_step)
        )
        if is_over or last_step_of(name) >= first_step:
            continue
        if (signature := signatures.get(analysis)) is None:
            known = [other for other, found in signatures.items() if found]
            raise ValueError(f"adopt names {analysis!r}, but the analyses with a state are {known}")
        if state is None:
            raise ValueError(not_found(history, analysis, name))
        adopted[analysis] = as_made_by(state, analysis, signature)
        if cause := why_unfit(adopted[analysis].signature, signature):
            raise ValueError(f"{analysis!r} cannot adopt {name}, since {cause}")
    return _under_one_run(adopted, history.segments[:-1])


def _under_one_run(states: dict[str, Snapshot], segments: Sequence[Segment]) -> dict[str, Snapshot]:
    """Lists them all under the one of their runs whose ancestry has them all, if there is one.

    A state that has taken no step since before a fork may be listed under any run that has gone on from it.
    """
    listed_under = {state.run for state in states.values()}
    ancestries = {run.run: surviving_in(segments, run.run) for run in segments if run.run in listed_under}

    def has(run: Leg, state: Snapshot) -> bool:
        own, other = ancestries[run], ancestries.get(state.run, {})
        return any(
            maker.first_step <= state.state_version < min(own.get(maker.run, 0), other.get(maker.run, 0))
            for maker in segments
        )

    found = [run for run in ancestries if all(has(run, state) for state in states.values())]
    return (
        {name: replace(state, run=found[0]) for name, state in states.items()} if len(found) == 1 else states
    )


def not_found(history: History, analysis: str, name: str) -> str:
    own = [state for state in reversed(history.snapshots) if state.analysis == analysis]
    names = listed(own, history.segments) or "none"
    return f"there is no state {name} for {analysis!r} to adopt. It has {names}"


def listed(states: Iterable[Snapshot], segments: Iterable[Segment]) -> str:
    """Their names, each with what tells the analyst whose it is."""
    simulations = {segment.run: segment.simulation for segment in segments}

    def described(state: Snapshot) -> str:
        facts = [f"run {state.run}"]
        if simulation := simulations.get(state.run):
            facts.append(f"simulation {simulation!r}")
        if state.times.last is not None:
            facts.append(f"time {state.times.last:g}")
        return f"{name_of(state)} ({', '.join(facts)})"

    distinct = list({state.id: state for state in states}.values())
    more = f", and {len(distinct) - MOST_LISTED} more" if len(distinct) > MOST_LISTED else ""
    return " or ".join(map(described, distinct[:MOST_LISTED])) + more


def _name_in_memory(state: Snapshot) -> str:
    return f"step-{state.state_version}-{state.pipeline % 16**12:012x}"
