"""Both ends of a connection first prove the cluster's token, which never crosses the wire itself.

The proofs are blocks of fixed size, and nothing else is parsed until they have been checked.

The dialler's proof names the peer that it means to reach. Whoever has taken a dead process' port therefore
cannot pass that proof on to a living one. A `tcp://` address may be a tunnel's, so its dialler names only
"the scheduler". That proof can be passed on, but whoever does so lacks the keys that both ends derive here,
and so can only forward their bytes. The proof also names the link's use, which `powers.py` holds it to.
"""

import hmac
import secrets
import struct
from collections.abc import Callable, Generator, Iterable
from typing import NamedTuple

from tailrace import __version__
from tailrace.errors import ClusterError
from tailrace.net.stream.parsing import READ_BYTES, Reader
from tailrace.net.stream.segments import MARK_BYTES
from tailrace.net.stream.tags import LinkKeys
from tailrace.protocol.state_machine import Payload, Use

GREETING = struct.Struct("<8s24s16s")
MAGIC = b"tailrace"
PROOF_BYTES = 32
OTHER_VERSION = "the peer runs Tailrace"


class Purpose(NamedTuple):
    name: str
    """That of the end which was dialled."""
    use: Use


class HandshakeReader(Reader):
    """Runs a handshake that yields how many bytes it needs next, and returns the reader of what follows."""

    def __init__(self, handshake: Generator[int, Payload, Reader]) -> None:
        super().__init__(READ_BYTES)
        self._handshake = handshake
        self._need: int | Reader = next(handshake)

    def _parse(self, ready: memoryview) -> int:
        if isinstance(need := self._need, Reader):
            need.feed(ready)
            return len(ready)
        if len(ready) < need:
            return 0
        try:
            self._need = self._handshake.send(ready[:need])
        except StopIteration as end:
            self._need = end.value
        return need


def shake(
    token: bytes, write: Callable[[bytes], None], purposes: Iterable[Purpose], *, dialled: bool
) -> Generator[int, Payload, tuple[LinkKeys, Purpose]]:
    """Ends once the peer has proved the token, and raises ClusterError if it does not.

    A dialler gives its one purpose, and the other end all that it serves.
    Returns the keys of the link's segments, and the dialler's purpose.
    """
    mine = GREETING.pack(MAGIC, __version__.encode(), secrets.token_bytes(16))
    write(mine)
    theirs = bytes((yield GREETING.size))
    magic, version, _ = GREETING.unpack(theirs)
    if magic != MAGIC:
        raise ClusterError("the peer is not a Tailrace process")
    if version != GREETING.unpack(mine)[1]:
        named = version.rstrip(b"\0").decode(errors="replace")
        raise ClusterError(f"{OTHER_VERSION} {named!r}, and this process {__version__!r}")
    # The dialler goes first, so that a stranger who connects gets nothing to test guesses against.
    my_role, their_role = (b"dial", b"take") if dialled else (b"take", b"dial")
    own, expected = my_role + mine + theirs, their_role + theirs + mine
    if dialled:
        purposes = list(purposes)
        write(_proof(token, own, purposes[0]))
    given = bytes((yield PROOF_BYTES))
    for purpose in purposes:
        if hmac.compare_digest(given, _proof(token, expected, purpose)):
            if not dialled:
                write(_proof(token, own, purpose))
            mark = (mine if dialled else theirs)[-MARK_BYTES:]
            return LinkKeys(mark, _key(token, own, purpose), _key(token, expected, purpose)), purpose
    raise ClusterError("the peer has another token, so it belongs to another cluster")


def _key(token: bytes, greetings: bytes, purpose: Purpose) -> bytes:
    """The key for one direction. No proof begins with this label, so none that is sent reveals a key."""
    return _proof(token, b"tags" + greetings, purpose)


def _proof(token: bytes, greetings: bytes, purpose: Purpose) -> bytes:
    return hmac.digest(token, greetings + f"{purpose.use.name} {purpose.name}".encode(), "sha256")
