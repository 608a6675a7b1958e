"""The digests that went into states of formats 2 to 4, by which those and their rows are known again."""

import os
import sys
from collections.abc import Iterable, Iterator, Set
from dataclasses import MISSING, is_dataclass
from functools import cache
from importlib.machinery import PathFinder
from itertools import combinations, islice
from pathlib import Path
from types import CodeType, FunctionType
from typing import Any

from msgspec.structs import replace

from tailrace.campaign.identity import unread_in_0_6
from tailrace.campaign.identity.digests import Digests, is_own_class
from tailrace.campaign.identity.sources import Text, own_texts
from tailrace.executor.copies.names import names_in
from tailrace.executor.copies.ownership import with_parents
from tailrace.executor.namespaces import nested_code
from tailrace.executor.own_modules import OwnModules
from tailrace.graph.compile.states import describe
from tailrace.protocol.state.snapshots import Signature
from tailrace.protocol.wire.documents import Run

MOST_GUESSES = 16
"""How many sets of modules, or of arrays, are tried for a state of format 4. Each runs the recipe once."""
_SINGLE = {"float64": "float32", "complex128": "complex64"}
_WORKERS_PATH = [*sys.path]
"""Where this process finds modules before any recipe has added its own folders."""


class DigestsWithoutDetails(Digests):
    has_details = False
    left_out: tuple[str, ...] = ()
    """The modules that were not copied, since they were looked up and nothing else had imported them."""

    def _counts_whole(self, module: str, function: FunctionType) -> bool:
        names, home = names_in(function.__code__), function.__globals__.get("__name__", "")
        if names.words & {"import_module", "__import__", "modules"}:
            return module in {*names.strings, *with_parents(home)} and module not in self.left_out
        return module == home and bool(names.words & {"globals", "eval", "exec"})


def ways_without_details(looked_up: Set[str]) -> Iterator[type[Digests]]:
    """A state does not say which of these modules were left out."""
    return map(_leaving_out, _likely_subsets(looked_up))


def runs_in_single_precision(run: Run, earlier: Iterable[Signature]) -> Iterator[Run]:
    """The run as that release may have seen it, which left an openPMD mesh with a `unitSI` in float32."""
    grids = ", ".join(old.grid for old in earlier if old.lacks_details)
    narrow = {
        name: replace(layout, dtype=single)
        for name, layout in run.layouts.items()
        if (single := _SINGLE.get(layout.dtype)) and describe(layout.shape, single) in grids
    }
    for names in filter(None, _likely_subsets(narrow.keys())):
        yield replace(run, layouts=run.layouts | {name: narrow[name] for name in names})


def _likely_subsets(names: Set[str]) -> Iterator[tuple[str, ...]]:
    """All and none are the likeliest."""
    sizes = sorted(range(len(names) + 1), key=lambda size: min(size, len(names) - size))
    return islice((subset for size in sizes for subset in combinations(sorted(names), size)), MOST_GUESSES)


@cache
def _leaving_out(modules: tuple[str, ...]) -> type[Digests]:
    return type(DigestsWithoutDetails.__name__, (DigestsWithoutDetails,), {"left_out": modules})


def could_import(way: type[Digests], module: str, used: Set[str], copied: Set[str]) -> bool:
    """Whether that release's steps found a module that they looked up. If not, they did something else.

    `used` has the modules that the digests have met in the whole recipe. Their texts were sent along.
    `copied` has those that travelled with this analysis.
    """
    folders, top = [*_WORKERS_PATH], module.partition(".")[0]
    if module in copied or module in own_texts(used):
        return True
    if issubclass(way, DigestsWithoutDetails):  # Its workers also looked beside each module that was copied.
        for name, text in own_texts(copied).items():
            folders.append(str(Path(text.file).parents[name.count(".") + text.is_package(name)]))
    return any(
        finder.find_spec(top, folders if finder is PathFinder else None)
        for finder in sys.meta_path
        if not isinstance(finder, OwnModules)
    )


class _EarlierDigests(Digests):
    """What 0.5.0 and 0.6.0 have in common."""

    has_details = False

    def added_after_recipe(self, classes: Iterable[type]) -> list[str]:
        """They digested all classes again in one go, and added each digest that came out differently.

        That happens to an unchanged class that is part of a cycle, as an `Enum` is with its members.
        """
        return [again for kind in classes if (again := self.of(kind)) != type(self)(self.texts).of(kind)]

    def _counted(self, code: CodeType, variables: dict[str, Any]) -> dict[str, Any]:
        """They counted the environment variables whose names a function held."""
        codes = list(nested_code(code))
        if not any({"environ", "getenv"} & {*inner.co_names} for inner in codes):
            return variables
        held = [*variables.values(), *(constant for inner in codes for constant in inner.co_consts)]
        names = os.environ.keys() & {value for value in held if type(value) is str}
        return variables | {f"${name}": os.environ[name] for name in sorted(names)}

    def _attributes(self, attributes: dict[Any, Any]) -> dict[Any, Any]:
        return self._units_and_numbers(attributes)

    def _other_labels(self, array: Any) -> Iterable[Any]:
        return ()

    def _counts_whole(self, module: str, function: FunctionType) -> bool:
        return False

    def _parts_of_transient(self, value: Any) -> Iterable[Any] | None:
        return None

    def _parts_of_compiled(self, value: Any) -> Iterable[Any] | None:
        return None

    def _without_place(self, text: str) -> str:
        return text

    def _without_random_ids(self, value: Any, state: Any) -> Any:
        return state


class DigestsOf050(_EarlierDigests):
    """The digests of 0.5.0, which varied with the versions of NumPy and Python."""

    def _steady_name(self, item: Any) -> str:
        return ""

    def _digest_of(self, text: Text) -> str:
        return text.digest_in_0_5


class DigestsOf060(_EarlierDigests):
    def _counted(self, code: CodeType, variables: dict[str, Any]) -> dict[str, Any]:
        uses = self.texts[code].unread_in_0_6 if code in self.texts else {}
        counted = super()._counted(code, variables).items()
        return {
            name: unread_in_0_6.stand_in(value, uses.get(name)) for name, value in counted if name != "$_"
        }


class DigestsOf060WithImports(DigestsOf060):
    """The workers imported a program's helpers, so their dataclasses had the true `MISSING`, and no copy."""

    def _parts_of_code(self, value: Any) -> Iterable[Any]:
        parts = super()._parts_of_code(value)
        if not (is_own_class(value) and is_dataclass(value)) or value.__module__ in (
            "__main__",
            "<run_path>",
        ):
            return parts
        *others, defaults = parts
        return *others, [[MISSING if type(x) is type(MISSING) else x for x in field] for field in defaults]


EARLIER_DIGESTS = DigestsOf060, DigestsOf060WithImports, DigestsOf050
