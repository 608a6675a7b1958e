"""The machine that the tests run on: its paths, its tools, and how long to wait for it."""

import os
import shutil
import sys
import time
from collections.abc import Callable
from pathlib import Path
from unittest import mock

import pytest

ROOT = Path(__file__).parents[1]
PATIENCE_S = 60
"""How long anything may take before it counts as never happening."""
BIN = Path(sys.executable).parent
SYSTEM_PATH = os.pathsep.join(folder for folder in os.get_exec_path() if Path(folder) != BIN)
"""Without this Python environment, whose MPICH wheel has no Fortran."""


def eventually(
    condition: Callable[[], object], what: str = "a condition", is_excused: Callable[[], bool] = lambda: False
):
    """The time during which `is_excused` holds does not count against the patience."""
    waited_s, looked_at = 0.0, time.monotonic()
    while not (outcome := condition()):
        before, looked_at = looked_at, time.monotonic()
        waited_s += 0 if is_excused() else looked_at - before
        assert waited_s < PATIENCE_S, f"waited {PATIENCE_S} s for {what}"
        time.sleep(0.05)
    return outcome


def sums_on_workers():
    """For stories about large pieces. While it lasts, a job that is compiled here asks no rank for a sum."""
    return mock.patch("tailrace.protocol.wire.sum_costs.LEAST_SHRINKAGE", float("inf"))


def lacking(what: str) -> None:
    """Skips the test. CI must not pass by skipping, so there it fails."""
    (pytest.fail if os.environ.get("CI") == "true" else pytest.skip)(f"needs {what}")


def need(*programs: str) -> None:
    if missing := [program for program in programs if not shutil.which(program, path=SYSTEM_PATH)]:
        lacking(f"{' and '.join(missing)} on PATH")


def wait_to_join(*bridges) -> None:
    """A run whose ranks close before they have reached a worker stays open until the next one joins."""
    eventually(
        lambda: all(bridge._machine.connected for bridge in bridges), "the ranks to reach their workers"
    )
