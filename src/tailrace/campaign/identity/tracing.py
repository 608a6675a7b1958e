"""Running a recipe's function on a run's virtual arrays, while its calls and its reads are observed."""

import sys
from collections.abc import Iterable, Mapping
from contextlib import ExitStack
from typing import Any, NamedTuple

from tailrace.campaign.identity import work_arrays
from tailrace.campaign.identity.definitions import Definitions
from tailrace.campaign.identity.digests import Digests, Texts, digest
from tailrace.campaign.identity.inputs import RecipeInputs
from tailrace.campaign.identity.module_uses import ModuleUse
from tailrace.campaign.identity.shadows import Shadows
from tailrace.campaign.legs import noting
from tailrace.campaign.recipe_modules import OpenRecipe
from tailrace.campaign.submitted import RecipeCopy
from tailrace.executor.copies.installed import library_options
from tailrace.executor.reads.events import read_only
from tailrace.graph import Analysis, VirtualArray
from tailrace.graph.api.sources import sources as run_sources
from tailrace.protocol.restarts import kept_blocks
from tailrace.protocol.state.public_calls import observed_by
from tailrace.protocol.wire.campaign_messages import Compile
from tailrace.protocol.wire.documents import Run


class RecipeTrace(NamedTuple):
    analyses: Mapping[str, Analysis]
    definitions: Definitions
    inputs: str
    """A digest of all that went into it. It is empty if some of that cannot be observed."""


class _Arrays(dict[str, VirtualArray]):
    def __init__(self, run: Run, fixed_axes: set[str]) -> None:
        super().__init__(run_sources(run.id, run.layouts, fixed_axes))
        self._why_missing = run.why_no_array

    def __missing__(self, name: str) -> VirtualArray:
        raise KeyError(self._why_missing(name))


class CapturedValues(Digests):
    """Digests of a whole recipe, which may do anything with what a call's digest leaves out."""

    has_functions = True

    def _attributes(self, attributes: dict[Any, Any]) -> dict[Any, Any]:
        return attributes

    def _parts_of_module(self, use: ModuleUse) -> Iterable[Any]:
        names = frozenset(name for name in vars(use.module) if not name.startswith("__"))
        return super()._parts_of_module(ModuleUse(use.module, names))


class Tracer:
    """Traces the copies of one recipe.

    Each trace's inputs include what the earlier ones have read, since libraries do not read everything again.
    """

    def __init__(self, order: Compile, alone: str = "") -> None:
        """If `alone` names an analysis, a trace has only that one, and no other sees the kept blocks."""
        self._order, self._alone, self._inputs = order, alone, RecipeInputs()
        self.fingerprints = self._inputs.watcher.fingerprints

    def trace(
        self,
        copy: RecipeCopy,
        run: Run,
        digests: type[Digests] = Digests,
        *,
        may_write: bool = True,
        notes_calls: bool = False,
    ) -> RecipeTrace:
        """With `notes_calls`, a transcript can be made of its analyses.

        An option of a library that the recipe sets does not reach the next trace.
        One that an import has set must, since the import is not repeated. A second run tells them apart.
        """
        modules_before = len(sys.modules)
        trace, first = self._trace_once(copy, run, digests, may_write, notes_calls)
        if first.left and len(sys.modules) > modules_before:
            _, second = self._trace_once(copy, run, digests, may_write, notes_calls)
            library_options.swap(library_options.set_by_imports(first, second))
        return trace

    def _trace_once(
        self, copy: RecipeCopy, run: Run, digests: type[Digests], may_write: bool, notes_calls: bool
    ) -> tuple[RecipeTrace, library_options.OptionChanges]:
        definitions = Definitions(
            digests, copy.texts, self._order.cluster, self._order.campaign, self._take_reads
        )
        arrays = _Arrays(run, fixed_axes := set[str]())
        sources = [definitions.add_source(arrays[name], run.layouts[name]) for name in arrays]
        with ExitStack() as stack:
            if not may_write:
                stack.enter_context(read_only())
            stack.enter_context(work_arrays.zeroed())
            stack.enter_context(self._inputs.watcher)
            recipe = OpenRecipe(copy.pickled)
            options = stack.enter_context(library_options.undone())
            given = copy.inputs or _captured(recipe, copy.texts, digests)
            with observed_by(noting.noting_beside(definitions, arrays) if notes_calls else definitions):
                if self._alone:
                    with kept_blocks.keeping(kept_blocks.NONE), observed_by(None):
                        own = run_sources(run.id, run.layouts, fixed_axes)
                    shadows = Shadows(own, arrays)
                    analyses = {self._alone: shadows.of(shadows.run(recipe.run)[self._alone])}
                else:
                    analyses = recipe.run(arrays)
        read = self._inputs.digest()
        return RecipeTrace(analyses, definitions, given and read and digest(given, read, sources)), options

    def _take_reads(self) -> bytes:
        return self._inputs.watcher.packed(self._inputs.take())


def _captured(recipe: OpenRecipe, texts: Texts, way: type[Digests]) -> str:
    """Where nobody has seen how a recipe's variables were made, their values are its inputs."""
    digests = CapturedValues(texts)
    digests.has_details = way.has_details
    with recipe.opened.entered():
        found = digests.of(recipe.opened.values)
    return "" if digests.doubt else found
