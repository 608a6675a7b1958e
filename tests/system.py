"""What some tests need of the machine. Without it they are skipped, or under CI=true they fail."""

import os
import shutil
import sys
from pathlib import Path

import pytest

BIN = Path(sys.executable).parent
SYSTEM_PATH = os.pathsep.join(folder for folder in os.get_exec_path() if Path(folder) != BIN)
"""Without this Python environment, whose MPICH wheel has no Fortran."""


def lacking(what: str):
    (pytest.fail if os.environ.get("CI") == "true" else pytest.skip)(f"needs {what}")


def need(*programs: str) -> None:
    if missing := [program for program in programs if not shutil.which(program, path=SYSTEM_PATH)]:
        lacking(f"{' and '.join(missing)} on PATH")
