"""Keeps Pint's quantities with a registry of the analyst's that the same copy holds.

A quantity's pickle leaves its registry behind, and takes the default one of the process that loads it.
It could then not be combined with what a function makes from its copy of the registry.
"""

import sys
from collections.abc import Iterable
from typing import Any


def is_pints(item: Any) -> bool:
    return str(type(item).__module__).partition(".")[0] == "pint"


def with_their_registry(items: list[Any]) -> tuple[Any, list[Any]] | None:
    """The only registry among Pint's objects, and its quantities and units. None if it is the default one."""
    if not items:
        return None
    pint = sys.modules["pint"]
    registries = [item for item in items if issubclass(type(item), pint.UnitRegistry)]
    if len(registries) != 1 or (registry := registries[0]) is pint.get_application_registry().get():
        return None
    return registry, [item for item in items if type(item) in (registry.Quantity, registry.Unit)]


def rejoin(registry: Any, members: Iterable[Any]) -> None:
    for member in members:
        member.__class__ = getattr(registry, type(member).__name__)


def is_member(item: Any) -> bool:
    """Whether it is a quantity or a unit."""
    return type(item).__name__ in ("Quantity", "Unit") and is_pints(item)


def moved_to(registry: Any, member: Any) -> Any:
    if type(member) is (kind := getattr(registry, type(member).__name__)):
        return member
    vars(moved := object.__new__(kind)).update(vars(member))
    return moved
