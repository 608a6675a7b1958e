"""The JSON files that describe what Tailrace has stored. Each begins with the number of its format."""

from typing import TypeVar

import msgspec
from msgspec import Struct


class DamagedError(ValueError):
    """A file cannot be read in any format."""


class Versioned(Struct, frozen=True):
    format: int


Described = TypeVar("Described", bound=Versioned)


def encode(description: Versioned) -> bytes:
    return msgspec.json.format(msgspec.json.encode(description)) + b"\n"


def decode(text: bytes, kind: type[Described], known_format: int, path: object) -> Described:
    """Raises ValueError, which names the `path`, for a file that is damaged or has a later format."""
    try:
        if 1 <= (found := msgspec.json.decode(text, type=Versioned).format) <= known_format:
            return msgspec.json.decode(text, type=kind)
    except msgspec.DecodeError as error:
        raise DamagedError(f"{path} is damaged ({error}): restore it, or use another directory") from None
    raise ValueError(
        f"{path} has format {found}, and this Tailrace reads up to {known_format}: upgrade Tailrace"
    )
