"""The rule by which a definition is known again: it has changed only if an input has, and its digest too.

A digest alone would be too strict. A table of `tanh` has other last bits on another processor, and an object
of a library has other insides after an upgrade. So a definition keeps its first digest as its name, and each
run leaves two marks beside that name: its own digest, and that of its inputs. A later run takes the name over
if it has one of those marks, or if it gets its digest from the earlier text too, whose inputs are unchanged.

Equal inputs prove nothing about a recipe that draws random numbers. So that mark is left only once two runs
of the recipe have agreed.
"""

from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from functools import cache, cached_property, partial
from typing import TypeAlias

from msgspec.structs import replace

from tailrace.campaign.identity.changed_reads import changed_reads
from tailrace.campaign.identity.definitions import Definition
from tailrace.campaign.identity.digests import Digests, digest
from tailrace.campaign.identity.earlier_releases import (
    EARLIER_DIGESTS,
    could_import,
    runs_in_single_precision,
    ways_without_details,
)
from tailrace.campaign.identity.tracing import RecipeTrace, Tracer
from tailrace.campaign.submitted import RecipeCopy, Submitted
from tailrace.executor import own_modules
from tailrace.graph.api.reactions import Reaction
from tailrace.protocol.state.snapshots import HAS_DETAILS, Named, Signature
from tailrace.protocol.wire.campaign_messages import Compile
from tailrace.protocol.wire.documents import Run

_Measure: TypeAlias = Callable[[RecipeTrace], str]
"""Gives one of the digests of one analysis."""


def definition_in(trace: RecipeTrace, analysis: str) -> Definition:
    return trace.definitions.after_recipe(trace.analyses[analysis])


def behind_state(whole: Definition, has_scans: bool) -> list[Definition]:
    """Without a scan, all that an analysis does decides what its lags and windows hold."""
    return [whole.states[number] for number in sorted(whole.states)] if has_scans else [whole]


def _scans(analysis: str, has_scans: bool, trace: RecipeTrace) -> str:
    own = behind_state(definition_in(trace, analysis), has_scans)
    # The steps of an analysis are also those of its scans, and can be narrowed after them.
    written = trace.analyses[analysis]
    steps = (written.array if isinstance(written, Reaction) else written).timeline.steps
    is_versioned = all(scan.is_versioned for scan in own)
    return digest(*(scan.declared for scan in own), None if is_versioned else (steps.start, steps.stride))


def _whole(analysis: str, trace: RecipeTrace) -> str:
    return definition_in(trace, analysis).exact


def _wiring(analysis: str, trace: RecipeTrace) -> str:
    return definition_in(trace, analysis).wiring()


class Recognition:
    """Traces a submitted recipe for one run, and its other copies only when they can tell something."""

    def __init__(self, submitted: Submitted, run: Run, order: Compile, alone: str = "") -> None:
        self.submitted, self._run, self._order = submitted, run, order
        self._tracer = Tracer(order, alone)
        self._in_earlier_way: Callable[..., list[RecipeTrace]] = cache(self._trace_in_earlier_way)
        self.present = self._tracer.trace(submitted.present, run, notes_calls=True)

    def traced_for(self, run: Run) -> RecipeTrace:
        return self._tracer.trace(self.submitted.present, run)

    def signed(self, analysis: str, signature: Signature, has_scans: bool) -> Signature:
        """Fills in the names and marks, and what has changed of the earlier states' reads."""
        states = [state for state in reversed(self._order.earlier) if state.analysis == analysis]
        earlier = [*dict.fromkeys(state.signature for state in states)]
        measures: dict[str, _Measure] = {
            "scans": partial(_scans, analysis, has_scans),
            "whole": partial(_whole, analysis),
            "wiring": partial(_wiring, analysis),
        }
        named = {
            part: self._named(analysis, part, measure, [Named(getattr(x, part), x.marks) for x in earlier])
            for part, measure in measures.items()
        }
        if all(old.scans != named["scans"].name for old in earlier) and self._varies(
            analysis, measures["scans"]
        ):
            doubt = self._what_varies(analysis, has_scans)
            if has_scans and not earlier:
                raise ValueError(
                    f"analysis {analysis!r} could not go on after a restart, since {doubt}. Seed its random "
                    "numbers, keep timings and uninitialised arrays out of it, or give its state a version="
                )
            signature = replace(signature, doubt=doubt)
        return replace(
            signature,
            **{part: name for part, (name, _) in named.items()},
            marks=tuple(dict.fromkeys(mark for _, marks in named.values() for mark in marks)),
            text=self.submitted.text,
            changed_reads=changed_reads(analysis, self._order, self._tracer.fingerprints),
        )

    def for_rows(self, analysis: str, signature: Signature | None) -> Named:
        """The definition that the analysis' results carry."""
        if (recorded := self.submitted.recorded) is None:
            return Named(signature.whole if signature else _whole(analysis, self.present))
        earlier = [recorded[analysis]] if analysis in recorded else []
        return self._named(analysis, "whole", partial(_whole, analysis), earlier)

    def _named(self, analysis: str, part: str, measure: _Measure, earlier: Iterable[Named]) -> Named:
        """The name and the marks for one digest. `earlier` has the latest first."""

        def marks(*digests: str) -> tuple[str, ...]:
            return tuple(digest(part, found)[:16] for found in digests if found)

        def having_it(traces: Iterable[RecipeTrace]) -> Iterator[RecipeTrace]:
            return (trace for trace in traces if analysis in trace.analyses)

        def is_untouched_by_edit(old: Named) -> bool:
            alike = (trace for trace in having_it(self._before_edit) if measure(trace) == own)
            is_sure = not definition_in(self.present, analysis).doubt
            return is_sure and any(mark in old.marks for trace in alike for mark in marks(trace.inputs))

        def was_made_by(old: Named, trace: RecipeTrace) -> bool:
            found = measure(trace)
            return old.name == found or any(mark in old.marks for mark in marks(found, trace.inputs))

        own = name = measure(self.present)
        both = (*marks(own, self.present.inputs), HAS_DETAILS)
        for old in (old for old in earlier if old.name):
            if any(mark in old.marks for mark in marks(self.present.inputs)):
                return Named(old.name, both)
            if old.name == own or both[0] in old.marks or (old.marks and is_untouched_by_edit(old)):
                name = old.name
                break
            if any(was_made_by(old, trace) for trace in self._as_its_release(analysis, part, old)):
                return Named(old.name, both)
        is_repeatable = [*map(measure, having_it(self._repeated))] == [own]
        return Named(name, both if is_repeatable else (*marks(own), HAS_DETAILS))

    def _varies(self, analysis: str, measure: _Measure) -> bool:
        others = (measure(trace) for trace in self._repeated if analysis in trace.analyses)
        return any(other != measure(self.present) for other in others)

    def _what_varies(self, analysis: str, has_scans: bool) -> str:
        first, second = (
            {
                pair
                for scan in behind_state(definition_in(trace, analysis), has_scans)
                for pair in scan.variables
            }
            for trace in (self.present, *self._repeated)
        )
        names = sorted({name for name, _ in first - second})
        culprit = f"the variable {names[0]!r}" if names else "a value that leads to its state"
        return f"{culprit} differs each time the recipe is run"

    @cached_property
    def _repeated(self) -> list[RecipeTrace]:
        return self._tried(self.submitted.repeated or self.submitted.present)

    @cached_property
    def _before_edit(self) -> list[RecipeTrace]:
        """An earlier text must not overwrite what the present one has written."""
        return [trace for copy in self.submitted.before_edit for trace in self._tried(copy, may_write=False)]

    def _as_its_release(self, analysis: str, part: str, old: Named) -> Iterator[RecipeTrace]:
        """The traces that an earlier release may have made, if its steps then did what they do now."""
        if HAS_DETAILS in old.marks:
            return
        whole = definition_in(self.present, analysis)
        measured = behind_state(whole, part == "scans" and bool(whole.states))
        looked_up = {name for definition in measured for name in definition.looked_up}
        for way in ways_without_details(looked_up) if old.marks else EARLIER_DIGESTS:
            for trace in (trace for trace in self._in_earlier_way(way) if analysis in trace.analyses):
                then = definition_in(trace, analysis)
                used, copied = trace.definitions.modules, then.modules | then.looked_up
                if all(could_import(way, name, used, copied) for name in looked_up):
                    yield trace

    def _trace_in_earlier_way(self, way: type[Digests]) -> list[RecipeTrace]:
        copies = self.submitted.present, *self.submitted.as_before
        runs = (
            self._run,
            *runs_in_single_precision(self._run, (state.signature for state in self._order.earlier)),
        )
        return [trace for run in runs for copy in copies for trace in self._tried(copy, way, run=run)]

    def _tried(
        self,
        copy: RecipeCopy,
        digests: type[Digests] = Digests,
        may_write: bool = True,
        run: Run | None = None,
    ) -> list[RecipeTrace]:
        """The copy's trace, or none if the copy raises. It then proves nothing, and harms nothing."""
        with suppress(Exception, SystemExit), own_modules.uninstalled_afterwards():
            return [self._tracer.trace(copy, run or self._run, digests, may_write=may_write)]
        return []
