"""Finds OpenSSL's functions for the native threads, which cannot call `cryptography` without the GIL.

They call the OpenSSL that `cryptography` itself uses. That is loaded already, obeys the site's policy if it
is the system's, and is otherwise a recent one, whose GMAC is several times as fast as that of OpenSSL 3.0.
A wheel of `cryptography` keeps its copy private, so the host program's libraries cannot clash with it.
"""

import ctypes
import mmap
import struct
import sys
from collections.abc import Iterator
from contextlib import suppress
from functools import cache

import numpy as np
from cryptography.hazmat.bindings import _rust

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

ELF64_LITTLE_ENDIAN = b"\x7fELF\x02\x01"
SECTIONS = struct.Struct("<40xQ12xH")
"""Where an ELF file's section headers lie, and how many there are."""
SECTION = np.dtype("u4,u4,u8,u8,u8,u8,u4,u4,u8,u8")
SECTION.names = ("name", "type", "flags", "address", "offset", "size", "link", "info", "align", "entry")
SYMBOL = np.dtype([("name", "u4"), ("kind", "u2"), ("section", "u2"), ("address", "u8"), ("size", "u8")])
SYMBOL_TABLE = 2


@cache
def functions() -> bytes:
    """The table that a native module's `use_openssl` takes. Those of `net` have it afterwards."""
    for addresses in _candidates():
        table = struct.pack(f"{len(NAMES)}P", *addresses)
        if _sender.use_openssl(table) and _receiver.use_openssl(table):
            return table
    raise ClusterError(
        "there is no OpenSSL with AES-GCM that Tailrace's threads can call: "
        "install `cryptography` from its wheel, or the system's libcrypto"
    )


def _candidates() -> Iterator[list[int]]:
    """The later ones serve only if `cryptography` has a private OpenSSL, and has been stripped."""
    with suppress(OSError, LookupError, ValueError, AttributeError):
        yield _private(_rust.__file__, "PyInit__rust")
    behind_hashlib = getattr(sys.modules.get("_hashlib"), "__file__", None)
    for path in (_rust.__file__, behind_hashlib, *SYSTEM_LIBRARIES):
        with suppress(OSError, AttributeError):
            yield [_exported(path, name) for name in NAMES]


def _exported(path: str | None, name: str) -> int:
    return ctypes.cast(ctypes.CDLL(path)[name], ctypes.c_void_p).value or 0


def _private(path: str, exported: str) -> list[int]:
    """Looks the functions up in a loaded library's symbol table. `exported` shows where it was loaded."""
    with open(path, "rb") as file:
        image = mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ)
    if image[: len(ELF64_LITTLE_ENDIAN)] != ELF64_LITTLE_ENDIAN:
        raise ValueError(f"{path} has another format")
    start, count = SECTIONS.unpack_from(image)
    sections = np.frombuffer(image, SECTION, count, start)
    table = sections[sections["type"] == SYMBOL_TABLE][0]
    symbols = np.frombuffer(image, SYMBOL, table["size"] // SYMBOL.itemsize, table["offset"])
    names_start, names_bytes = sections[table["link"]][["offset", "size"]].item()

    def look_up(name: str) -> tuple[int, bytes]:
        """The function's address in the file, and its code. A name may also be the end of a longer one."""
        place, end = names_start, names_start + names_bytes
        while (place := image.find(name.encode() + b"\0", place + 1, end)) > 0:
            for _, _, section, address, size in symbols[symbols["name"] == place - names_start].tolist():
                if section:
                    offset = int(sections[section]["offset"]) + address - int(sections[section]["address"])
                    return address, image[offset : offset + size]
        raise LookupError(name)

    base = _exported(path, exported) - look_up(exported)[0]
    found = [(base + address, code) for address, code in map(look_up, NAMES)]
    if any(not code or ctypes.string_at(address, len(code)) != code for address, code in found):
        raise ValueError(f"{path} has been replaced since it was loaded")
    return [address for address, _ in found]
