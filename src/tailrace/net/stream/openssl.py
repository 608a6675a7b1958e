"""Finds OpenSSL's functions for the native threads, which tag a link's bytes without the GIL.

They call the shared library behind Python's `hashlib`. That is loaded already, and obeys the site's policy if
it is the system's. A Python that has OpenSSL built in, or cannot load its own, takes the system's.
"""

import ctypes
import struct
from collections.abc import Iterator
from contextlib import suppress
from functools import cache
from importlib import import_module

from tailrace.errors import ClusterError
from tailrace.net import _receiver, _sender

NAMES = (
    "EVP_aes_256_gcm",
    "EVP_CIPHER_CTX_new",
    "EVP_CIPHER_CTX_free",
    "EVP_CIPHER_CTX_ctrl",
    "EVP_EncryptInit_ex",
    "EVP_EncryptUpdate",
    "EVP_EncryptFinal_ex",
)
"""In the order of the table in `segments.h`."""
SYSTEM_LIBRARIES = ("libcrypto.so.4", "libcrypto.so.3", "libcrypto.so.1.1")
KNOWN_KEY, KNOWN_NONCE, KNOWN_BYTES = bytes(range(32)), bytes(range(12)), bytes(range(250)) * 5
KNOWN_TAG = bytes.fromhex("04e64c972c74f3c1a197565b8cd5ffae")
"""A library is used only if it gives this tag for those bytes: a whole block and part of another."""


@cache
def functions() -> bytes:
    """The table that a native module's `use_openssl` takes. Those of `net` have it afterwards."""
    for addresses in _candidates():
        table = struct.pack(f"{len(NAMES)}P", *addresses)
        if _sender.use_openssl(table) and _receiver.use_openssl(table) and _gives_known_tag():
            return table
    raise ClusterError(
        "there is no OpenSSL with AES-GCM that Tailrace's threads can call: install the system's libcrypto, "
        "as in the package libssl3 or openssl-libs"
    )


def _candidates() -> Iterator[list[int]]:
    with suppress(ImportError, OSError, AttributeError):
        yield _exported_by(getattr(import_module("_hashlib"), "__file__", None))
    for name in SYSTEM_LIBRARIES:
        with suppress(OSError, AttributeError):
            yield _exported_by(name)


def _exported_by(path: str | None) -> list[int]:
    """None stands for the program itself."""
    library = ctypes.CDLL(path)
    return [ctypes.cast(library[name], ctypes.c_void_p).value or 0 for name in NAMES]


def _gives_known_tag() -> bool:
    return _receiver.tag(_receiver.new_tagger(KNOWN_KEY), KNOWN_NONCE, KNOWN_BYTES) == KNOWN_TAG
