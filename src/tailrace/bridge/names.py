"""What a simulation states about itself: its name, its launch, and the run that it restarts from."""

import os
from typing import NamedTuple

from tailrace.protocol.wire.messages import FOLLOWS_VARIABLE, LAUNCH_VARIABLE, SIMULATION_VARIABLE

MOST_CHARACTERS = 1000


class Names(NamedTuple):
    """Each is empty if the simulation has not stated it."""

    simulation: str
    launch: str
    follows: str


def stated_names(simulation: str | None, launch: str | None, follows: str | None) -> Names:
    """Takes the arguments of a bridge. One that is None comes from its environment variable."""
    return Names(
        _stated("simulation", simulation, SIMULATION_VARIABLE),
        _stated("launch", launch, LAUNCH_VARIABLE),
        # An id that was read from a file may end in a newline, and none has a space of its own.
        _stated("follows", follows, FOLLOWS_VARIABLE).strip(),
    )


def _stated(argument: str, given: object, variable: str) -> str:
    source, text = (variable, os.environ.get(variable, "")) if given is None else (argument, given)
    if not isinstance(text, str):
        raise TypeError(f"{source} must be a str, not {type(text).__name__}")
    if len(text) > MOST_CHARACTERS:
        raise ValueError(f"{source} may have {MOST_CHARACTERS:,} characters at most, not {len(text):,}")
    return as_utf8(text, source)


def as_utf8(text: str, source: str) -> str:
    try:
        # In the C locale, as in many compiled ranks, each byte beyond ASCII has come as a surrogate.
        return text.encode(errors="surrogateescape").decode()
    except UnicodeError:
        raise ValueError(f"{source} is not valid UTF-8: {text!r}") from None
