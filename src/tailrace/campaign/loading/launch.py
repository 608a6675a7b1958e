"""Starts the process that runs a recipe's file. It is started as executors are, so it sees what they see."""

import os
import pickle
import subprocess
import sys
from pathlib import Path
from typing import NamedTuple

from tailrace import preload
from tailrace.campaign.loading.texts import RecipeText
from tailrace.campaign.submitted import Submitted
from tailrace.net.system.memfd import memfd

_PROGRAM = "from tailrace.campaign.loading.runs import main; main()"


class LoadRequest(NamedTuple):
    path: Path
    """As it was typed."""
    earlier: tuple[RecipeText, ...] = ()
    """The texts that made the latest states and rows."""
    is_upgrade: bool = False
    """Whether some of those may come from a release in which `__file__` was relative."""
    text_in_0_6: str = ""
    """The digest of the text that made the latest states, if version 0.6.0 has saved them."""


class LoadedRecipe(NamedTuple):
    submitted: Submitted
    text: RecipeText
    marks: tuple[str, ...]
    """Digests of what the file has read and of the values that it made. It has changed only if both have."""


def load(requests: list[LoadRequest]) -> list[LoadedRecipe]:
    """Raises a ValueError that names the place, if one of the files does not give a recipe."""
    environment = os.environ | preload.environment()
    if (seed := os.environ.get("PYTHONHASHSEED", "")).isdigit():
        environment["PYTHONHASHSEED"] = seed
    with open(memfd("tailrace-recipe"), "w+b") as exchange:
        pickle.dump((requests, sys.path, sys.argv), exchange)
        exchange.seek(0)
        command = [sys.executable, "-c", _PROGRAM, str(exchange.fileno())]
        status = subprocess.call(command, env=environment, pass_fds=[exchange.fileno()])
        if status:
            names = " or ".join(str(request.path) for request in requests)
            raise ValueError(f"{names}: the process that ran it ended with status {status}")
        with open(f"/proc/self/fd/{exchange.fileno()}", "rb") as answer:
            outcome: list[LoadedRecipe] | ValueError = pickle.load(answer)
    if isinstance(outcome, ValueError):
        raise outcome
    return outcome
