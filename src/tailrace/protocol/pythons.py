"""Keeping Python bytecode from an interpreter of another minor version, which would misread it silently.

A function of the analyst's travels as bytecode. `executor.bytecode` pickles each piece of it as a call
of `load_code`, so a program, a state or a result checks the version wherever it is opened.
"""

import marshal
import sys
from collections.abc import Callable
from types import CodeType
from typing import Any
from weakref import WeakSet

VERSION = f"{sys.version_info.major}.{sys.version_info.minor}"

_LOADED_CLASSES: WeakSet[type] = WeakSet()
_OWN_CLASSES: WeakSet[type] = WeakSet()
"""Of the classes that travel by value: those from another process, and those defined in this one."""


class WrongPythonError(RuntimeError):
    """A pickle holds the bytecode of another Python."""


def load_code(version: str, marshalled: bytes, constants: tuple[object, ...] = ()) -> CodeType:
    """Pickles name this function, so it must keep its name.

    In states of format 1 the constants are inside the marshalled code.
    """
    if version != VERSION:
        raise WrongPythonError(mismatch(version, VERSION))
    code: CodeType = marshal.loads(marshalled)
    return code.replace(co_consts=constants or code.co_consts)


def note_sent(sent: type) -> None:
    if sent not in _LOADED_CLASSES:
        _OWN_CLASSES.add(sent)


def load_class(loaded: type, state: tuple[Callable[[type, Any], object], Any]) -> None:
    """Gives a class its pickled members, unless it has come home. Pickles name this function too.

    The analyst's own class would get back its old attributes, and methods that never see a variable change.
    """
    if loaded not in _OWN_CLASSES:
        _LOADED_CLASSES.add(loaded)
        set_members, members = state
        set_members(loaded, members)


def mismatch(made_by: str, run_by: str) -> str:
    return (
        f"a function was sent as bytecode of Python {made_by}, which Python {run_by} cannot run. Use the "
        "same minor version of Python for the analysts and the workers, or put the function in a module that "
        "you pass to tailrace.import_on_workers"
    )
