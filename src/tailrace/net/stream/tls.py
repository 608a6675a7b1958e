"""TLS 1.3 between two ends that share the cluster's token. This module does no I/O.

Both ends derive the same key and certificate from the token and the name of the end that was dialled. Each
presents that certificate, and trusts no other. The records travel inside checked segments, so damage on the
way is mended before TLS could take it for tampering.
"""

import ssl
from contextlib import suppress
from functools import lru_cache

from tailrace.errors import ClusterError
from tailrace.net.stream.parsing import Reader
from tailrace.net.system.memfd import memfd
from tailrace.protocol.state_machine import Payload

RECORD_BYTES = 16 << 10
BATCH_BYTES = 1 << 20
"""This much is encrypted at a time. It stays in the cache, and the peer has few segments to confirm."""
CACHED_CONTEXTS = 1024


class Tls(Reader):
    def __init__(
        self, token: str, name: str, reader: Reader, unsent: list[Payload], *, dialled: bool
    ) -> None:
        """`reader` gets the contents of the peer's records. Those for the peer are appended to `unsent`."""
        super().__init__(inbox_bytes=0)
        self.is_ready = False
        """Whether the handshake has passed, so that `encrypt` may be called."""
        self._reader, self._unsent = reader, unsent
        self._incoming, self._outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        context = _context(token, name, dialled)
        self._session = context.wrap_bio(self._incoming, self._outgoing, server_side=not dialled)
        self._shake()

    def encrypt(self, parts: list[Payload]) -> None:
        for part in parts:
            for start in range(0, len(part), BATCH_BYTES):
                self._session.write(part[start : start + BATCH_BYTES])
                self._unsent.append(self._outgoing.read())

    def _parse(self, ready: memoryview) -> int:
        self._incoming.write(ready)
        try:
            if not self.is_ready:
                self._shake()
            while self.is_ready and self._incoming.pending and (text := self._session.read(RECORD_BYTES)):
                self._reader.feed(text)
        except ssl.SSLWantReadError:
            pass
        except ssl.SSLError as error:
            raise ClusterError(f"somebody has changed the traffic on its way ({error.reason})") from None
        return len(ready)

    def _shake(self) -> None:
        with suppress(ssl.SSLWantReadError):
            self._session.do_handshake()
            self.is_ready = True
        if self._outgoing.pending:
            self._unsent.append(self._outgoing.read())


@lru_cache(CACHED_CONTEXTS)
def _context(token: str, name: str, dialled: bool) -> ssl.SSLContext:
    from tailrace.net.stream import certificates  # Ranks never come here, and do not pay for this import.

    key, certificate = certificates.derive(token, name)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT if dialled else ssl.PROTOCOL_TLS_SERVER)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.set_ecdh_curve("prime256v1")  # With a choice of curves, OpenSSL 3.0 takes five times as long.
    context.check_hostname = False  # The name is part of the key.
    context.verify_mode = ssl.CERT_REQUIRED
    context.load_verify_locations(cadata=certificate.decode())
    if not dialled:
        context.num_tickets = 0
    try:
        # The `ssl` module takes a key only from a path. This one leads to memory, and not to a disk.
        with open(memfd("tailrace-key"), "wb", buffering=0) as file:
            file.write(key + certificate)
            context.load_cert_chain(f"/proc/self/fd/{file.fileno()}")
    except OSError as error:
        raise ClusterError(f"this process cannot start TLS: {error}") from None
    return context
