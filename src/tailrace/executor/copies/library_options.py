"""The options of some libraries, which change their results and which no code of the analyst's names.

A copy takes along those that the analyst's process has changed, and they hold while its call runs.
"""

import sys
from collections.abc import Callable, Iterable, Mapping
from importlib import import_module
from typing import Any, NamedTuple, TypeAlias

Options: TypeAlias = dict[tuple[str, str], Any]
"""By the names of the library and of the option."""


class _Library(NamedTuple):
    """Each of these is given the library's module first."""

    defaults: Callable[[Any], Mapping[str, Any]]
    get: Callable[[Any, str], Any]
    set: Callable[[Any, str, Any], object]


def _style_of(matplotlib: Any) -> dict[str, Any]:
    """What its files have set, without the options that concern the analyst's screen."""
    names = [name for name in matplotlib.rcParamsOrig if not name.startswith(("backend", "interactive"))]
    return {name: matplotlib.rcParamsOrig[name] for name in names}


_LIBRARIES = {
    "decimal": _Library(
        lambda _: {"prec": 28, "rounding": "ROUND_HALF_EVEN", "Emin": -999_999, "Emax": 999_999},
        lambda decimal, name: getattr(decimal.getcontext(), name),
        lambda decimal, name, value: setattr(decimal.getcontext(), name, value),
    ),
    "jax": _Library(
        lambda _: {"jax_enable_x64": False},
        lambda jax, name: getattr(jax.config, name),
        lambda jax, name, value: jax.config.update(name, value),
    ),
    "matplotlib": _Library(
        _style_of,
        lambda matplotlib, name: matplotlib.rcParams.get(name),
        lambda matplotlib, name, value: (
            name in matplotlib.rcParams and matplotlib.rcParams.update({name: value})
        ),
    ),
    "mpmath": _Library(
        lambda _: {"prec": 53},
        lambda mpmath, name: getattr(mpmath.mp, name),
        lambda mpmath, name, value: setattr(mpmath.mp, name, value),
    ),
    "xarray": _Library(
        lambda _: {"arithmetic_join": "inner", "keep_attrs": "default"},
        lambda xarray, name: xarray.get_options()[name],
        lambda xarray, name, value: xarray.set_options(**{name: value}),
    ),
}


def changed_in(modules: Iterable[str]) -> Options:
    """The options that this process has changed, in the libraries that those modules lie in."""
    used = {name.partition(".")[0] for name in modules} & _LIBRARIES.keys() & sys.modules.keys()
    return {
        (library, name): value
        for library in sorted(used)
        for name, default in _LIBRARIES[library].defaults(sys.modules[library]).items()
        if (value := _LIBRARIES[library].get(sys.modules[library], name)) != default
    }


def of_arithmetic(modules: Iterable[str]) -> list[tuple[tuple[str, str], str]]:
    """Those of their changed options that count for a state. A style or a label does not."""
    options = changed_in(modules)
    kept = (key for key in options if key[0] != "matplotlib" and key[1] != "keep_attrs")
    return [(key, repr(options[key])) for key in kept]


def swap(options: Options) -> None:
    """Sets these options, and leaves the values that they had in their places."""
    for (library, name), value in options.items():
        module = import_module(library)
        options[library, name] = _LIBRARIES[library].get(module, name)
        _LIBRARIES[library].set(module, name, value)
