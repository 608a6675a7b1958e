"""The seed of Python's string hashes, which decides the order of a set and of all that is made from one."""

import os
import sys
from pathlib import Path

VARIABLE = "PYTHONHASHSEED"
FIXED = "0"
"""That of every executor."""


def restart_with_fixed() -> None:
    """Runs this process' command again in its place, unless the user has chosen a seed.

    A user's own program that calls the command is left alone, since it would run twice.
    """
    program = Path(getattr(sys.modules["__main__"], "__file__", ""))
    is_command = "tailrace" in (program.name, program.parent.name if program.stem == "__main__" else "")
    if is_command and not os.environ.get(VARIABLE, "").isdigit():
        os.execve(sys.executable, [sys.executable, *sys.orig_argv[1:]], os.environ | {VARIABLE: FIXED})
