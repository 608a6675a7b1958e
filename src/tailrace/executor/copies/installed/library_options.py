"""The options of some libraries, which change their results and which no code of the analyst's names.

A copy takes along those that the analyst's process has changed, and they hold while its call runs.
"""

import shutil
import sys
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import contextmanager, suppress
from contextvars import ContextVar
from importlib import import_module
from importlib.util import find_spec
from itertools import zip_longest
from typing import Any, NamedTuple, TypeAlias

Options: TypeAlias = dict[tuple[str, str], Any]
"""By the names of the library and of the option."""


class _Library(NamedTuple):
    """Each of these is given the library's module first."""

    defaults: Callable[[Any], Mapping[str, Any]]
    get: Callable[[Any, str], Any]
    set: Callable[[Any, str, Any], object]


class OptionChanges(NamedTuple):
    """What a block of code has done with the options of arithmetic."""

    left: Options
    """What it had set by its end."""
    taken: list[Options]
    """For each copy that it has made, the changed options at that time."""


_CHANGES = ContextVar[OptionChanges | None]("changes", default=None)


class _AddedColourMap(NamedTuple):
    """One that Matplotlib does not come with. Its name alone would mean nothing to a worker."""

    name: str
    colours: Any


def _default_style(matplotlib: Any) -> dict[str, Any]:
    """An option that a matplotlibrc has set has no default, since the workers may or may not read that file.

    Those that concern the analyst's screen are left out.
    """
    return {
        name: default if (default := matplotlib.rcParamsDefault.get(name)) == value else ...
        for name, value in dict.items(matplotlib.rcParamsOrig)
        if not name.startswith(("backend", "interactive"))
    }


def _get_style(matplotlib: Any, name: str) -> Any:
    value = matplotlib.rcParams.get(name)
    is_added = name == "image.cmap" and type(value) is str and value not in vars(matplotlib.cm)
    if is_added and value in matplotlib.colormaps:
        return _AddedColourMap(value, matplotlib.colormaps[value])
    return value


def _set_style(matplotlib: Any, name: str, value: Any) -> None:
    """A style fails no step. An option that this process cannot follow stays as it is."""
    if isinstance(value, _AddedColourMap):
        # Its own name stays free, since the package that has added it may yet be imported here.
        value, colours = value
        if matplotlib.colormaps.get(value) != colours:
            matplotlib.colormaps.unregister(value := f"{value} of the analyst")
            matplotlib.colormaps.register(colours, name=value)
    if name != "text.usetex" or not value or shutil.which("latex"):
        with suppress(KeyError, ValueError):
            matplotlib.rcParams[name] = value


def _default_context(_: Any) -> dict[str, Any]:
    traps = "DivisionByZero", "InvalidOperation", "Overflow"
    return {"prec": 28, "rounding": "ROUND_HALF_EVEN", "Emin": -999_999, "Emax": 999_999, "traps": traps}


def _get_of_context(decimal: Any, name: str) -> Any:
    """The traps are a live view, so the names of those that are set stand for them."""
    value = getattr(decimal.getcontext(), name)
    return tuple(sorted(trap.__name__ for trap in value if value[trap])) if name == "traps" else value


def _set_in_context(decimal: Any, name: str, value: Any) -> None:
    if name == "traps":
        value = {trap: trap.__name__ in value for trap in decimal.getcontext().traps}
    setattr(decimal.getcontext(), name, value)


_LIBRARIES = {
    "decimal": _Library(_default_context, _get_of_context, _set_in_context),
    "jax": _Library(
        lambda _: {"jax_enable_x64": False},
        lambda jax, name: getattr(jax.config, name),
        lambda jax, name, value: jax.config.update(name, value),
    ),
    "matplotlib": _Library(_default_style, _get_style, _set_style),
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


def take(modules: Iterable[str]) -> Options:
    """Those that go with a copy which uses these modules."""
    options = changed_in(modules)
    if options and (changes := _CHANGES.get()):
        changes.taken.append(options)
    return options


def set_by_imports(first: OptionChanges, second: OptionChanges) -> Options:
    """What imports have set in the first of two runs of the same code, which began with the same options.

    If the code goes on to set such an option itself, the import's value shows only in the copies before that.
    """
    found = {key: value for key, value in first.left.items() if key not in second.left}
    for key in second.left:
        earlier, later = ([copy[key] for copy in run.taken if key in copy] for run in (first, second))
        if lost := [value for value, again in zip_longest(earlier, later) if value not in (again, None)]:
            found[key] = lost[0]
    return found


def of_arithmetic(modules: Iterable[str]) -> list[tuple[tuple[str, str], str]]:
    """Those of their changed options that count for a state. A style, a label or a trap does not."""
    options = changed_in(modules)
    kept = (key for key in options if key[0] != "matplotlib" and key[1] not in ("keep_attrs", "traps"))
    return [(key, repr(options[key])) for key in kept]


def is_style(value: Any) -> bool:
    """Whether it is a table of Matplotlib's options. Those are sent, and so are not compared."""
    return (type(value).__module__, type(value).__name__) == ("matplotlib", "RcParams")


def of_installed(options: Options) -> Options:
    """Those whose library this process has. The call may name another in a branch that it never takes."""
    return {key: value for key, value in options.items() if sys.modules.get(key[0]) or find_spec(key[0])}


@contextmanager
def undone() -> Iterator[OptionChanges]:
    """Puts back the options of arithmetic that the block changes."""
    libraries, left = _LIBRARIES.keys() - {"matplotlib"}, Options()
    before = changed_in(libraries)
    token = _CHANGES.set(changes := OptionChanges(left, []))
    try:
        yield changes
    finally:
        _CHANGES.reset(token)
        after = changed_in(libraries)
        for library, name in before | after:
            if before.get(key := (library, name)) != after.get(key):
                left[key] = before.get(key, _LIBRARIES[library].defaults(sys.modules[library])[name])
        swap(left)


def swap(options: Options) -> None:
    """Sets these options, and leaves the values that they had in their places."""
    for (library, name), value in options.items():
        module = import_module(library)
        options[library, name] = _LIBRARIES[library].get(module, name)
        _LIBRARIES[library].set(module, name, value)
