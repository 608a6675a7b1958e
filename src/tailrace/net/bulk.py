"""Writing a link's segments in the native thread, which needs no GIL, and does not copy large payloads.

So a rank's pieces go out even while the solver holds the GIL, and a state does not hold up a store's loop.
"""

import asyncio
import ctypes
import errno
import sys
from collections.abc import Callable, Iterable
from contextlib import suppress

from tailrace.errors import ClusterError
from tailrace.net import _sender
from tailrace.net.stream.segments import Segments, body_nonce
from tailrace.net.system import pages
from tailrace.protocol.state_machine import Payload

_OPENSSL_FUNCTIONS = (
    "EVP_aes_256_gcm",
    "EVP_CIPHER_CTX_new",
    "EVP_CIPHER_CTX_free",
    "EVP_CIPHER_CTX_ctrl",
    "EVP_EncryptInit_ex",
    "EVP_EncryptUpdate",
    "EVP_EncryptFinal_ex",
)
"""In the order of `use_openssl` in `sender.c`."""


def _give_openssl_to_thread() -> bool:
    """Returns whether the native thread can now compute tags.

    `cryptography` takes its AES-GCM from OpenSSL, but exports no C function. So the thread calls the OpenSSL
    behind Python's own `hashlib`, or the system's if that Python hides it.
    """
    behind_hashlib = getattr(sys.modules.get("_hashlib"), "__file__", None)
    for path in (behind_hashlib, "libcrypto.so.4", "libcrypto.so.3", "libcrypto.so.1.1"):
        with suppress(OSError, AttributeError):
            library = ctypes.CDLL(path)
            addresses = [ctypes.cast(library[name], ctypes.c_void_p).value for name in _OPENSSL_FUNCTIONS]
            if _sender.use_openssl(*addresses):
                return True
    return False


THREAD_COMPUTES_TAGS = _give_openssl_to_thread()
"""Otherwise the event loop computes them."""


class BulkWriter:
    def __init__(self, fd: int, segments: Segments, may_lend: Callable[[Payload], bool]) -> None:
        """The socket borrows the pages of the bodies that `may_lend` allows, and copies the others."""
        self._segments, self._may_lend = segments, may_lend
        self._queue = _sender.create(segments.tagger.key if THREAD_COMPUTES_TAGS else None)
        try:
            asyncio.get_running_loop().add_reader(_sender.start(), _sender.release)
            _sender.attach(self._queue, fd)
        except OSError as error:
            raise ClusterError(f"this process cannot start sending: {error.strerror}") from None

    @property
    def error(self) -> int:
        """The number of the socket's first error if a write met it, and otherwise 0.

        The kernel reports an error only once, so the event loop may have seen just the end of the stream.
        """
        error = _sender.error(self._queue)
        return 0 if error == errno.EPIPE else error  # A send gets EPIPE after any earlier error.

    def write(self, bodies: list[Payload], delay_s: float) -> int:
        """Returns how many bytes will be written."""
        batch = []
        for body in bodies:
            if THREAD_COMPUTES_TAGS:
                header = self._segments.header_for(body)
                batch.append((header, body_nonce(header), body, self._may_lend(body)))
            else:
                batch.append((self._segments.prefix_for(body), b"", body, self._may_lend(body)))
        return _sender.push(self._queue, batch, delay_s)

    def release(self) -> None:
        """Lets go of the bodies that have been written."""
        _sender.release(self._queue)

    def close(self, unconfirmed: Iterable[Payload]) -> None:
        for body in filter(has_own_pages, unconfirmed):
            if mapping := pages.behind(body):
                mapping.is_retired = True
        _sender.close(self._queue)


def has_own_pages(body: Payload) -> bool:
    return len(body) >= pages.BORROW_BYTES and pages.behind(body) is not None
