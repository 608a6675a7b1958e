"""The links' checksum, XXH3. The native code calls the xxhash package's own C functions for it."""

import ctypes

from xxhash import _xxhash, xxh3_64_digest  # type: ignore[attr-defined]

from tailrace.net import _receiver

_library = ctypes.CDLL(_xxhash.__file__)

checksum = xxh3_64_digest


def address_of(name: str) -> int:
    """On x86 some functions have a second form, which uses the processor's widest vectors."""
    function = getattr(_library, f"XXH3_{name}_dispatch", None) or getattr(_library, f"XXH3_{name}")
    return ctypes.cast(function, ctypes.c_void_p).value or 0


_receiver.use_xxh3(
    *map(address_of, ["createState", "freeState", "64bits_reset", "64bits_update", "64bits_digest"])
)
