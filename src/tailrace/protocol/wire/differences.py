"""Placements as differences from the one that their receiver has.

A placement lists every rank and worker, but a failover or a submit changes little of it. So the message that
carries it is compressed with the message before it as the dictionary, which leaves only what is new. That
covers every field, as long as each long list keeps its order.
"""

from msgspec import msgpack
from zstandard import (
    DICT_TYPE_RAWCONTENT,
    ZstdCompressionDict,
    ZstdCompressionParameters,
    ZstdCompressor,
    ZstdDecompressor,
)

from tailrace.protocol.state_machine import Payload
from tailrace.protocol.wire.documents import plain_text
from tailrace.protocol.wire.messages import Amend, Install

LEVEL = 6

_decoder: msgpack.Decoder[Install | Amend] = msgpack.Decoder(Install | Amend)


def encode(message: Install | Amend) -> bytes:
    """Both sides must keep these very bytes as the next base, since equal values may encode differently."""
    return msgpack.encode(message, enc_hook=plain_text)


def decode(encoded: Payload) -> Install | Amend:
    return _decoder.decode(encoded)


def between(base: Payload, encoded: Payload) -> bytes:
    """Returns the difference that turns `base` into `encoded`. An empty base gives a whole copy."""
    # By default the compressor would not look back as far as the start of a long base.
    reach_log = max(10, (len(base) + len(encoded)).bit_length())
    options = ZstdCompressionParameters.from_level(
        LEVEL, window_log=reach_log, hash_log=reach_log, write_checksum=True
    )
    return ZstdCompressor(dict_data=_dictionary(base), compression_params=options).compress(encoded)


def apply(base: Payload, difference: Payload) -> bytes:
    return ZstdDecompressor(_dictionary(base)).decompress(difference)


def _dictionary(base: Payload) -> ZstdCompressionDict:
    return ZstdCompressionDict(base, DICT_TYPE_RAWCONTENT)
