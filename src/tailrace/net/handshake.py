"""Both ends of a connection first prove the cluster's token, which never crosses the wire itself.

The proofs are blocks of fixed size, and nothing else is parsed until they have been checked.

The dialler's proof names the peer that it means to reach. Whoever has taken a dead process' port therefore
cannot pass that proof on to a living one. A `tcp://` address may be a tunnel's, so its dialler names only
"the scheduler". That proof can be passed on, and so the traffic after it is signed.
"""

import hmac
import secrets
import struct
from collections.abc import Callable, Generator, Sequence

from tailrace import __version__
from tailrace.errors import ClusterError
from tailrace.net.stream.segments import MARK_BYTES
from tailrace.net.stream.signing import Signing
from tailrace.protocol.state_machine import SCHEDULER, Payload

GREETING = struct.Struct("<8s24s16s")
MAGIC = b"tailrace"
PROOF_BYTES = 32
OTHER_VERSION = "the peer runs Tailrace"


def shake(
    token: bytes, write: Callable[[bytes], None], names: Sequence[str], *, dialled: bool
) -> Generator[int, Payload, tuple[bytes, Signing | None]]:
    """Ends once the peer has proved the token, and raises ClusterError if it does not.

    A dialler gives one name, that of the peer. The other end gives all the names that it goes by.
    Returns the mark of the link's segments, and what signs its traffic, if that has to be signed.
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
        write(_proof(token, own, names[0]))
    given = bytes((yield PROOF_BYTES))
    meant = next((name for name in names if hmac.compare_digest(given, _proof(token, expected, name))), None)
    if meant is None:
        raise ClusterError("the peer has another token, so it belongs to another cluster")
    if not dialled:
        write(_proof(token, own, meant))
    mark = (mine if dialled else theirs)[-MARK_BYTES:]
    if meant != SCHEDULER:
        return mark, None
    return mark, Signing(_proof(token, b"sign" + own, meant), _proof(token, b"sign" + expected, meant))


def _proof(token: bytes, greetings: bytes, name: str) -> bytes:
    return hmac.digest(token, greetings + name.encode(), "sha256")
