"""TLS 1.3 between two ends that share the cluster's token. This module does no I/O.

Both ends derive the same key from the token and the name of the end that was dialled. Each presents a
certificate of that key, and trusts no other key. The records travel inside checked segments, so damage on the
way is mended before TLS could take it for tampering.

Large data does not go through the `ssl` module, which takes four times as long as the cipher itself. It is
**sealed** instead, by envelope encryption: each batch is encrypted with AES-GCM under a random key that is
used only once. A TLS record carries that key, and the sealed batch follows the record. So TLS still fixes the
order, and a batch that is changed, moved or repeated does not open. See journal/streams.md.
"""

import secrets
import ssl
import struct
from collections import deque
from functools import lru_cache

from tailrace.errors import ClusterError
from tailrace.net.stream.parsing import Reader
from tailrace.net.system import pages
from tailrace.net.system.memfd import memfd
from tailrace.net.system.pool import BufferPool
from tailrace.protocol.state_machine import Payload

RECORD_BYTES = 16 << 10
BATCH_BYTES = 1 << 20
"""This much is encrypted at a time. It stays in the cache, and the peer has few segments to confirm."""
CACHED_CONTEXTS = 1024
DATA, KEY = b"d", b"k"
"""The first byte of each record says which of these it holds."""
KEY_BYTES, TAG_BYTES = 32, 16
KEY_RECORD = struct.Struct(f"<cI{KEY_BYTES}s")
"""`KEY`, the size of the batch that follows, and its key."""
NONCE = bytes(12)
"""It can be fixed, because no key is used twice."""
_FULL_BATCHES = BufferPool(BATCH_BYTES + TAG_BYTES, pages.allocate)
"""A few buffers are used again, since fresh pages cost more than the cipher."""
_FULL_BATCHES.idle = deque(maxlen=4)
HANDSHAKE_FAILED = "the token is right, but the TLS handshake failed"


class HandshakeError(ClusterError):
    """The two ends' TLS libraries did not agree."""


class Tls(Reader):
    def __init__(
        self, token: str, name: str, reader: Reader, unsent: list[Payload], *, dialled: bool
    ) -> None:
        """`reader` gets the contents of the peer's records. Those for the peer are appended to `unsent`."""
        from cryptography.hazmat.primitives.ciphers.aead import AESGCM  # Ranks do not pay for this import.

        super().__init__(inbox_bytes=0)
        self._cipher_for = AESGCM
        self._awaited: tuple[bytes, memoryview] | None = None
        """The key of the sealed batch that is coming, and the buffer for it."""
        self.is_ready = False
        """Whether the handshake has passed, so that `encrypt` may be called."""
        self._reader, self._unsent = reader, unsent
        self._incoming, self._outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        context = context_for(token, name, dialled)
        self._session = context.wrap_bio(self._incoming, self._outgoing, server_side=not dialled)
        self._shake()

    def encrypt(self, parts: list[Payload]) -> None:
        for part in parts:
            if len(part) < RECORD_BYTES:
                self._send_record(DATA + part)
                continue
            for start in range(0, len(part), BATCH_BYTES):
                batch, key = memoryview(part)[start : start + BATCH_BYTES], secrets.token_bytes(KEY_BYTES)
                self._send_record(KEY_RECORD.pack(KEY, len(batch), key))
                self._cipher_for(key).encrypt_into(NONCE, batch, None, sealed := _buffer_for(len(batch)))
                self._unsent.append(sealed)

    def _send_record(self, contents: bytes) -> None:
        self._session.write(contents)
        self._unsent.append(self._outgoing.read())

    def _parse(self, ready: memoryview) -> int:
        self._incoming.write(ready)
        try:
            if not self.is_ready:
                self._shake()
            while self.is_ready and self._incoming.pending and (record := self._session.read(RECORD_BYTES)):
                if record.startswith(DATA):
                    self._reader.feed(record[len(DATA) :])
                else:
                    self._await_batch(record)
                    return len(ready) - len(self._incoming.read())
        except ssl.SSLWantReadError:
            pass
        except ssl.SSLError as error:
            raise ClusterError(f"somebody has changed the traffic on its way ({error.reason})") from None
        return len(ready)

    def _await_batch(self, record: bytes) -> None:
        if len(record) != KEY_RECORD.size:
            raise ClusterError("the peer sent a record that holds neither data nor a key")
        _, size_bytes, key = KEY_RECORD.unpack(record)
        if size_bytes > BATCH_BYTES:
            raise ClusterError(f"the peer sent an oversized batch ({size_bytes} bytes)")
        self.unfilled = _buffer_for(size_bytes)
        self._awaited = key, self.unfilled

    def _finish(self) -> None:
        """Opens a sealed batch. Within a large payload, it is decrypted straight into its final place."""
        from cryptography.exceptions import InvalidTag

        assert self._awaited
        (key, sealed), self._awaited = self._awaited, None
        cipher, room, size_bytes = self._cipher_for(key), self._reader.room(), len(sealed) - TAG_BYTES
        try:
            if size_bytes <= len(room):
                self._reader.filled(cipher.decrypt_into(NONCE, sealed, None, room[:size_bytes]))
            else:
                self._reader.feed(cipher.decrypt(NONCE, sealed, None))
        except InvalidTag:
            raise ClusterError("somebody has changed the traffic on its way (a sealed batch)") from None

    def _shake(self) -> None:
        try:
            self._session.do_handshake()
            self.is_ready = True
        except ssl.SSLWantReadError:
            pass
        except ssl.SSLError as error:
            raise HandshakeError(
                f"{HANDSHAKE_FAILED} ({error.reason}). Both machines' OpenSSL must allow TLS 1.3 with "
                "ECDSA on P-256"
            ) from None
        finally:
            if self._outgoing.pending:  # After a failure, this is the alert that tells the peer why.
                self._unsent.append(self._outgoing.read())


def _buffer_for(batch_bytes: int) -> memoryview:
    size_bytes = batch_bytes + TAG_BYTES
    return _FULL_BATCHES.take(size_bytes) if batch_bytes == BATCH_BYTES else pages.allocate(size_bytes).data


@lru_cache(CACHED_CONTEXTS)
def context_for(token: str, name: str, dialled: bool) -> ssl.SSLContext:
    from tailrace.net.stream import certificates  # Ranks never come here, and do not pay for this import.

    own, authority = certificates.derive(token, name)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT if dialled else ssl.PROTOCOL_TLS_SERVER)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.set_ecdh_curve("prime256v1")  # With a choice of curves, OpenSSL 3.0 takes five times as long.
    context.check_hostname = False  # The name is part of the key.
    context.verify_mode = ssl.CERT_REQUIRED
    context.load_verify_locations(cadata=authority.decode())
    if not dialled:
        context.num_tickets = 0
    try:
        # The `ssl` module takes a key only from a path. This one leads to memory, and not to a disk.
        with open(memfd("tailrace-key"), "wb", buffering=0) as file:
            file.write(own)
            context.load_cert_chain(f"/proc/self/fd/{file.fileno()}")
    except OSError as error:
        raise ClusterError(f"this process cannot start TLS: {error}") from None
    return context
