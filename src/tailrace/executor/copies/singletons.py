"""Objects of installed packages that exist once in each process. They travel by name, as a copy is no use."""

import pkgutil
import sys
from dataclasses import MISSING
from functools import lru_cache
from types import ModuleType

from tailrace.executor.copies.ownership import import_folder, is_own

_WITH_STATE = {
    id(pkgutil.resolve_name(name)): name
    for name in ("os:environ", "random:_inst", "numpy.random.mtrand:_rand")
}


def name_of(item: object) -> str | None:
    """The name for `pkgutil.resolve_name` of the environment, a global generator, or a sentinel.

    A sentinel is an object without contents, which its package recognises by `is`.
    """
    if item is MISSING:  # Saved states have the digests of dataclasses that were copied with it.
        return None
    kind = type(item)
    if kind is object:
        return _bare_objects(len(sys.modules)).get(item)
    is_empty = kind.__bases__ == (object,) and "__dict__" in vars(kind) and not vars(item)
    if is_empty and _is_installed(module := sys.modules.get(kind.__module__)):
        return next(
            (f"{kind.__module__}:{name}" for name, value in vars(module).items() if value is item), None
        )
    return _WITH_STATE.get(id(item))


@lru_cache(1)
def _bare_objects(module_count: int) -> dict[object, str]:
    """The argument has the search repeated once more modules have been imported."""
    # An import that ends moves its module to the back, so a sentinel's maker comes before its importers.
    modules = [module for module in reversed(sys.modules.copy().values()) if type(module) is ModuleType]
    return {
        value: f"{module.__name__}:{name}"
        for module in modules
        for name, value in vars(module).copy().items()
        if type(value) is object and _is_installed(module)
    }


def _is_installed(module: ModuleType | None) -> bool:
    return module is not None and not (is_own(module) or import_folder(vars(module)))
