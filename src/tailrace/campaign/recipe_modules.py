"""Takes a recipe to a helper process. It travels as any other function of the analyst's does."""

import pickle
from collections.abc import Iterator
from functools import partial, reduce
from itertools import pairwise
from types import FunctionType, ModuleType
from typing import Any

from tailrace.executor.copies.installed.named_files import NamedFiles
from tailrace.executor.copies.opened import Opened
from tailrace.executor.copies.ownership import import_on_workers
from tailrace.executor.copies.taking import Copy
from tailrace.executor.copies.variables import dotted_names


def pack_recipe(recipe: Any, files: NamedFiles | None = None) -> bytes:
    """Pickles a copy of the recipe, and notes the recipe's lazy arrays in `files`."""
    # A recipe runs only after it has been copied, when its `import_on_workers(module)` would come too late.
    for called, argument in pairwise(_values_named_in(recipe)):
        if called is import_on_workers and isinstance(argument, ModuleType):
            import_on_workers(argument)
    # Each run reads the files anew, as its calls take their own copies.
    return pickle.dumps(Copy([recipe], "the recipe", builds_analyses=True, files=files or NamedFiles()))


def _values_named_in(recipe: Any) -> Iterator[Any]:
    """What its dotted names stand for, in the order of its text. Only modules are looked into."""
    if isinstance(recipe, partial):
        for part in (recipe.func, *recipe.args):
            yield from _values_named_in(part)
    for value, attributes in dotted_names(recipe) if isinstance(recipe, FunctionType) else ():
        yield reduce(_in_module, attributes, value)


def _in_module(module: Any, name: str) -> Any:
    return getattr(module, name, None) if isinstance(module, ModuleType) else None


class OpenRecipe:
    """A fresh copy of a recipe, and of the analyst's modules that it uses."""

    def __init__(self, pickled: bytes) -> None:
        self.opened: Opened = pickle.loads(pickled)

    def run(self, arrays: Any) -> Any:
        with self.opened.entered():
            return self.opened.value(0)(arrays)
