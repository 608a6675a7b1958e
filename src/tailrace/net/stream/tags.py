"""The tags by which a link's bytes prove that they come from its peer, unchanged. This module does no I/O.

A tag is GMAC, which is AES-256-GCM with nothing to encrypt. A nonce must never be used twice under one key.
So each direction of each link has a key of its own, and counts its segments.
"""

from typing import NamedTuple

from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from tailrace.protocol.state_machine import Payload

TAG_BYTES = 16


class LinkKeys(NamedTuple):
    """What one end of a link takes from the handshake."""

    mark: bytes
    """It is random, the same at both ends, and no secret."""
    sending: bytes
    receiving: bytes


class Tagger:
    def __init__(self, key: bytes) -> None:
        self.key = key
        self._cipher = AESGCM(key)

    def tag(self, nonce: bytes, contents: Payload) -> bytes:
        return self._cipher.encrypt(nonce, b"", contents)
