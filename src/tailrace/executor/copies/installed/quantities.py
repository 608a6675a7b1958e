"""Pint's registries, and their units and quantities.

A quantity's own pickle leaves its registry behind, and takes the default one of the process that loads it.
So a registry is never copied. It travels by name if it is like the default one, or if a module of
`import_on_workers` has made it. Any other is refused, and so are its quantities.
"""

import sys
from collections.abc import Callable, Mapping
from contextlib import suppress
from functools import cache, partial
from importlib import import_module
from types import FunctionType, ModuleType
from typing import Any

from tailrace.executor.copies import rebuilding

_OPTIONS = (
    *("default_system", "default_as_delta", "default_preferred_units", "case_sensitive", "non_int_type"),
    *("auto_reduce_dimensions", "autoconvert_offset_to_baseunit", "autoconvert_to_preferred"),
    *("force_ndarray", "force_ndarray_like", "separate_format_defaults", "mpl_formatter"),
)
_CLASSES = "Quantity", "Unit", "Measurement"
"""Each registry has subclasses of these."""


class RegistryError(TypeError):
    """Its message has the way out."""


class Registries:
    """Those that one pickle has met."""

    def __init__(self, made_by_workers: Callable[[], Mapping[int, tuple[ModuleType, str]]]) -> None:
        self._made_by_workers = made_by_workers
        self._homes: dict[int, tuple[ModuleType, str] | None] = {}

    def reduce(self, item: Any) -> tuple[Any, ...] | None:
        """None if its own pickle will do. Raises RegistryError if its registry cannot travel."""
        if (pint := sys.modules.get("pint")) is None:
            return None
        kind = type(item)
        if issubclass(kind, pint.ApplicationRegistry):
            home = self._home_of(item.get())
            return (_application_registry, (home,))
        if issubclass(kind, pint.UnitRegistry | pint.LazyRegistry):
            home = self._home_of(item)
            return (_registry, home) if home else (_default_registry, ())
        if issubclass(kind, type) and issubclass(item, pint.Quantity | pint.Unit):
            registry = vars(item).get("_REGISTRY")
            names = [name for name in _CLASSES if getattr(registry, name, None) is item]
            return (getattr, (registry, names[0])) if names else None
        if issubclass(kind, pint.Quantity | pint.Unit) and self._home_of(item._REGISTRY):
            name = next(name for name in reversed(_CLASSES) if issubclass(kind, getattr(pint, name)))
            return _of_registry, (item._REGISTRY, name, *item.__reduce__()[1][1:])
        return None

    def check_application_registry(self) -> None:
        """For code that makes quantities without naming a registry."""
        self._home_of(sys.modules["pint"].get_application_registry().get())

    def _home_of(self, registry: Any) -> tuple[ModuleType, str] | None:
        """The variable that holds it on every worker. None if it is like the default one."""
        if id(registry) not in self._homes:
            variables, application = self._made_by_workers(), sys.modules["pint"].get_application_registry()
            home = variables.get(id(registry))
            home = home or (variables.get(id(application)) if application.get() is registry else None)
            if home is None and (difference := _difference(registry)):
                raise RegistryError(
                    f"it uses a Pint registry that differs from the default one in its {difference}. "
                    "Make the registry in a module for tailrace.import_on_workers, or take the .magnitude"
                )
            self._homes[id(registry)] = home
        return self._homes[id(registry)]


def _difference(registry: Any) -> str:
    """What is not as in a new registry, if anything."""
    new, units = _new_registry(), dict(registry._units)
    for name in units.keys() - new._units.keys():
        with suppress(Exception):  # A registry defines a unit with a prefix only as that is first used.
            new.get_name(name)
    parts: dict[str, Callable[[Any], Any]] = {
        "class": type,
        **{name: partial(_option, name) for name in _OPTIONS},
        "format": lambda own: (own.formatter.default_format, own.formatter.locale),
        "preprocessors": lambda own: [*map(_meaning, own.preprocessors)],
        "definitions": lambda own: ([*map(own._units.get, units)], own._prefixes, own._dimensions),
        "systems": lambda own: {name: (x.base_units, x._used_groups) for name, x in own._systems.items()},
        "groups": lambda own: {name: (x._unit_names, x._used_groups) for name, x in own._groups.items()},
        "enabled contexts": lambda own: len(own._active_ctx.contexts),
        "contexts": lambda own: {
            name: (x.defaults, x.redefinitions, {*map(_meaning, x.funcs.values())})
            for name, x in own._contexts.items()
        },
    }
    return next((name for name, part in parts.items() if part(registry) != part(new)), "")


def _option(name: str, registry: Any) -> Any:
    return getattr(registry, name, None)


def _meaning(function: Any) -> Any:
    """Each registry makes its own functions, from the same code and the same text."""
    if not isinstance(function, FunctionType):
        return id(function)
    return function.__code__, repr([cell.cell_contents for cell in function.__closure__ or ()])


@cache
def _new_registry() -> Any:
    return sys.modules["pint"].UnitRegistry()


# Saved states may name the functions below, so they must keep their names and their parameters.


def _application_registry(home: object) -> Any:
    """Loading `home` has imported the module that sets it, if there is one."""
    return import_module("pint").get_application_registry()


def _default_registry() -> Any:
    """It is the one that quantities take as they load."""
    return _application_registry(None).get()


def _registry(module: ModuleType, name: str) -> Any:
    found = rebuilding.attribute(module, name)
    return found.get() if isinstance(found, sys.modules["pint"].ApplicationRegistry) else found


def _of_registry(registry: Any, kind: str, *arguments: Any) -> Any:
    for name in arguments[-1]:  # This defines the units that have a prefix.
        registry.parse_units(name)
    return getattr(registry, kind)(*arguments)
