"""How a call's copy takes Pint's objects, which work together only if they have the very same registry."""

import sys
from importlib import import_module
from operator import methodcaller
from typing import Any
from uuid import uuid4

_shared: dict[str, Any] = {}
"""The application registries that this process has sent or been sent. All copies of one share it."""


def reduce(item: Any) -> tuple[Any, ...] | None:
    """None for any other object."""
    kind = type(item)
    if str(kind.__module__).partition(".")[0] != "pint":
        return None
    pint = sys.modules["pint"]
    if kind.__name__ in ("Quantity", "Unit"):  # Its own pickle would leave the registry behind.
        return methodcaller(kind.__name__, *item.__reduce__()[1][1:]), (item._REGISTRY,)
    if item is pint.get_application_registry():
        return _stand_in_for, (item.get(),)
    if item is pint.get_application_registry().get():
        key = next((key for key, known in _shared.items() if known is item), uuid4().hex)
        _shared[key] = item
        item.Quantity(1)  # The default registry is made only at its first use.
        return _shared_registry, (key, type(item)), vars(item), None, None, _fill_if_new
    return None


def _shared_registry(key: str, kind: type) -> Any:
    return _shared.setdefault(key, object.__new__(kind))


def _fill_if_new(registry: Any, attributes: dict[str, Any]) -> None:
    if not vars(registry):
        vars(registry).update(attributes)
        import_module("pint").set_application_registry(registry)


def _stand_in_for(registry: Any) -> Any:
    """Loading the argument has made it the application's registry."""
    return import_module("pint").get_application_registry()
