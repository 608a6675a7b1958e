"""The tags by which a link's bytes prove that they come from its peer, unchanged. This module does no I/O.

A tag is GMAC, which is AES-256-GCM with nothing to encrypt. Without AVX-512 that takes as long as receiving
does. So each whole block of 1,024 bytes is first replaced by its digest, as in UMAC (`net/nh.h`). The key of
the digests is the encryption of zeros, under the nonce of serial 0 and "hash". A header has a fixed size, and
states its body's, so digests are never taken for plain bytes.

A nonce must never be used twice under one key. So each direction of each link has a key of its own, and
counts its segments.
"""

from typing import NamedTuple

from tailrace.net import _receiver
from tailrace.net.stream import openssl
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
        openssl.functions()
        self.native = _receiver.new_tagger(key)

    def tag(self, nonce: bytes, contents: Payload) -> bytes:
        return _receiver.tag(self.native, nonce, contents)
