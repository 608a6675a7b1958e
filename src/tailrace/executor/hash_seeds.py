"""The seed of Python's string hashes, which decides the order of a set and of all that is made from one."""

import os
import subprocess
import sys
from functools import cache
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


@cache
def own() -> str | None:
    """The seed that gives another process the hashes of this one. None if Python drew them at random."""
    if not sys.flags.hash_randomization:
        return "0"
    if not (seed := os.environ.get(VARIABLE, "")).isdigit():
        return None
    # The variable has had no effect if it was set after Python's start.
    command = [sys.executable, "-S", "-c", "print(hash('a'))"]
    probe = subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True, text=True, check=False)
    return seed if probe.stdout.strip() == str(hash("a")) else None
