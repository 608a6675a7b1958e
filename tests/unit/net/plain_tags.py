"""A link's tags as `net/stream/tags.py` defines them, computed without Tailrace's native code."""

import numpy as np
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

BLOCK_WORDS, PASSES, SHIFT_WORDS = 256, 4, 4
KEY_WORDS = BLOCK_WORDS + (PASSES - 1) * SHIFT_WORDS


def digests(key, blocks):
    words = np.frombuffer(blocks, "<u4").reshape(-1, BLOCK_WORDS)
    sums = np.empty((len(words), PASSES), "<u8")
    for number in range(PASSES):
        keyed = words + np.frombuffer(key, "<u4", BLOCK_WORDS, 4 * number * SHIFT_WORDS)
        sums[:, number] = (keyed[:, ::2].astype("u8") * keyed[:, 1::2]).sum(1)
    return sums.tobytes()


class PlainTagger:
    def __init__(self, key):
        self.cipher = AESGCM(key)
        self.nh_key = self.cipher.encrypt(bytes(8) + b"hash", bytes(4 * KEY_WORDS), None)[:-16]

    def tag(self, nonce, contents):
        whole_bytes = len(contents) - len(contents) % (4 * BLOCK_WORDS)
        shortened = digests(self.nh_key, contents[:whole_bytes]) + contents[whole_bytes:]
        return self.cipher.encrypt(nonce, b"", shortened)
