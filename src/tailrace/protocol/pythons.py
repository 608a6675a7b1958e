"""Keeping Python bytecode from an interpreter of another minor version, which would misread it silently.

A function that is not importable travels as bytecode. `executor.bytecode` pickles each piece of it as a call
of `load_code`, so a program, a state or a result checks the version wherever it is opened.
"""

import marshal
import sys
from types import CodeType

VERSION = f"{sys.version_info.major}.{sys.version_info.minor}"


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


def mismatch(made_by: str, run_by: str) -> str:
    return (
        f"a function was sent as bytecode of Python {made_by}, which Python {run_by} cannot run. Use the "
        "same minor version of Python for the analysts and the workers, or put the function in a module that "
        "all of them can import"
    )
