"""The JSON files that describe what Tailrace has stored. Each begins with the number of its format."""

from typing import TypeVar

import msgspec
from msgspec import Struct
from xxhash import xxh3_64_hexdigest

from tailrace.protocol.arrays.decomposition import SharedTables

FIRST_CHECKED_FORMAT = 4
_CHECKSUM_KEY = b',\n  "checksum": "'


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
            return msgspec.json.decode(text, type=kind, dec_hook=SharedTables().decode)
    except msgspec.DecodeError as error:
        raise damaged(path, error) from None
    raise ValueError(
        f"{path} has format {found}, and this Tailrace reads up to {known_format}: upgrade Tailrace"
    )


def with_checksum(text: bytes) -> bytes:
    """Adds a last key to a JSON object, with a checksum of all the bytes before it."""
    return _closed_with_checksum(text.rstrip().removesuffix(b"}").rstrip())


def decode_checked(text: bytes, kind: type[Described], known_format: int, path: object) -> Described:
    """Like `decode`, for a file that is written `with_checksum` from `FIRST_CHECKED_FORMAT` on."""
    start, has_checksum, _ = text.rpartition(_CHECKSUM_KEY)
    if not has_checksum or _closed_with_checksum(start) == text:
        described = decode(text, kind, known_format, path)
        if has_checksum or described.format < FIRST_CHECKED_FORMAT:
            return described
    raise damaged(path, "its checksum does not match")


def damaged(path: object, cause: object) -> DamagedError:
    return DamagedError(f"{path} is damaged ({cause}): restore it, or use another directory")


def _closed_with_checksum(start: bytes) -> bytes:
    return start + _CHECKSUM_KEY + xxh3_64_hexdigest(start).encode() + b'"\n}\n'
