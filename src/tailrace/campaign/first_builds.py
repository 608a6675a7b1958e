"""A recipe keeps, for a whole run, the meaning that it had when it was first built in that run.

It is run again for each leg, since it may look at the blocks. But it then finds the files, the clock and the
random numbers of that moment. If those make it build something else or raise, the transcript of its first
build serves in its place, as a dict's does. Without a transcript, the analyses that have changed fail.
"""

import dataclasses
from collections.abc import Callable, Mapping
from contextlib import suppress
from functools import partial
from typing import NamedTuple

from tailrace.campaign import transcripts
from tailrace.campaign.identity import sources
from tailrace.campaign.identity.recognition import Recognition, definition_in
from tailrace.campaign.identity.tracing import Trace, Tracer
from tailrace.campaign.imports import import_inputs
from tailrace.campaign.recipe_modules import OpenRecipe, pack_recipe
from tailrace.campaign.submitted import Recipe, RecipeCopy, Submitted
from tailrace.executor import own_modules
from tailrace.graph import Analysis, VirtualArray
from tailrace.graph.api.reactions import as_reaction
from tailrace.graph.rules.timeline import Timeline
from tailrace.protocol.wire import documents
from tailrace.protocol.wire.campaign_messages import Compile
from tailrace.protocol.wire.documents import Run

CHANGED = (
    "the recipe was run again for the ranks' new blocks, and has built another analysis than at first. "
    "Put back what it reads before the next redistribution, or replace the job"
)


class FirstBuild(NamedTuple):
    inputs: str
    """As in `Trace`."""
    definitions: dict[str, str]
    meanings: dict[str, list[str]]
    """What the functions of each analysis' `map` and `scan` have built. Those depend on the blocks."""
    timelines: dict[str, Timeline]
    modules: dict[str, own_modules.Text]
    transcript: bytes
    """It is empty if it would be too large."""
    may_show_blocks: bool
    """As in `Definitions`."""

    @classmethod
    def of(cls, trace: Trace) -> "FirstBuild":
        transcript = b""
        with suppress(Exception):  # Pickling runs the analyst's code, which must not cost the job its start.
            transcript = transcripts.transcript_of(trace.analyses, is_recipe=True)
        return cls(
            trace.inputs,
            _definitions(trace),
            _meanings(trace),
            {name: as_reaction(analysis).array.timeline for name, analysis in trace.analyses.items()},
            sources.own_texts(trace.definitions.modules),
            transcript,
            trace.definitions.may_show_blocks,
        )

    def again(self, submitted: Submitted, first_leg: Run, leg: Run, order: Compile) -> Recognition:
        """Traces the recipe for a later leg, or else what stands in for it there."""

        def on_first_blocks() -> Trace:
            return Tracer(order).trace(submitted.present, first_leg, notes_calls=True)

        def standing_in(recipe: Recipe) -> Recognition:
            copy = RecipeCopy(pack_recipe(recipe), submitted.present.texts)
            return Recognition(Submitted(copy, submitted.text, recorded=submitted.recorded), leg, order)

        def replayed() -> Recognition:
            return standing_in(partial(transcripts.replay_packed, self.transcript, documents.pack(first_leg)))

        if self.modules:
            import_inputs.observe_imports()
            own_modules.install(self.modules)
        try:
            recognition = Recognition(submitted, leg, order)
        except (Exception, SystemExit):
            if self.transcript and not self.may_show_blocks:
                return replayed()
            raise
        now, has_same_inputs = (
            _definitions(recognition.present),
            self.inputs == recognition.present.inputs != "",
        )
        if has_same_inputs and now == self.definitions:
            return recognition
        changed = self._changed_in(trace := on_first_blocks())
        # No definition shows a change of what cannot be copied, such as a module's factorisation.
        changed += transcripts.with_changed_modules(self.transcript) if self.transcript else []
        if not changed:
            return recognition
        # A transcript would hold on to the constants that a recipe has taken from its first blocks.
        if self.transcript and not _differ_by_blocks(now, _definitions(trace), on_first_blocks):
            return replayed()
        if has_same_inputs:  # Then only another processor's rounding or new random numbers have changed it.
            return recognition
        failing = {name: self.timelines.get(name) for name in changed}
        return standing_in(partial(_with_failures, submitted.present.pickled, failing, leg.id))

    def _changed_in(self, trace: Trace) -> list[str]:
        """The analyses that a later trace on the same blocks does not have as they were."""
        definitions, meanings = _definitions(trace), _meanings(trace)
        return [
            name
            for name in self.definitions | definitions
            if self.definitions.get(name) != definitions.get(name) or self.meanings[name] != meanings[name]
        ]


def _differ_by_blocks(
    on_new: dict[str, str], on_first: dict[str, str], trace_first: Callable[[], Trace]
) -> bool:
    """Whether a definition depends on the blocks. One that differs each time does not count."""
    differing = [name for name in on_new | on_first if on_new.get(name) != on_first.get(name)]
    repeated = _definitions(trace_first()) if differing else {}
    return any(repeated.get(name) == on_first.get(name) for name in differing)


def _definitions(trace: Trace) -> dict[str, str]:
    return {name: definition_in(trace, name).exact for name in trace.analyses}


def _meanings(trace: Trace) -> dict[str, list[str]]:
    return {name: transcripts.meanings_behind(analysis) for name, analysis in trace.analyses.items()}


def _with_failures(
    recipe: bytes, changed: Mapping[str, Timeline | None], leg: str, arrays: Mapping[str, VirtualArray]
) -> dict[str, Analysis]:
    """An analysis that the first build did not have has no timeline, and is left out."""
    analyses: dict[str, Analysis] = dict(OpenRecipe(recipe).run(arrays))
    for name, timeline in changed.items():
        if timeline is None:
            analyses.pop(name, None)
        else:
            analyses[name] = transcripts.failing(dataclasses.replace(timeline, run=leg), CHANGED)
    return analyses
