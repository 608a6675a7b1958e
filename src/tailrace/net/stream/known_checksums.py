"""The checksums of large payloads that have been received, so that passing one on needs no pass over it.

A store sends a piece to its standby unchanged, if a state keeps it or its rank asks for that.
"""

import weakref

import numpy as np

from tailrace.protocol.state_machine import Payload

LEAST_BYTES = 1 << 20
"""Remembering costs little beside the hashing of this much."""

_checksums: dict[int, bytes] = {}
"""By the `id` of the array that holds the payload. Each use of a pool's buffer has an array of its own."""


def remember(body: Payload, checksum: bytes) -> None:
    if (array := _whole_array(body)) is not None:
        _checksums[id(array)] = checksum
        weakref.finalize(array, _checksums.pop, id(array), None)


def take(body: Payload) -> bytes | None:
    """The body must be as it was received. A checksum serves once, so what is sent again is hashed again."""
    array = _whole_array(body)
    return None if array is None else _checksums.pop(id(array), None)


def _whole_array(body: Payload) -> object:
    """The array that a large body is all of, or else None."""
    array = body.obj if isinstance(body, memoryview) and len(body) >= LEAST_BYTES else None
    return array if isinstance(array, np.ndarray) and array.nbytes == len(body) else None
