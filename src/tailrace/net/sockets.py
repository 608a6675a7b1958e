"""TCP's side of a link: its options, and what its end proves."""

import asyncio
import errno
import fcntl
import os
import socket
import struct
import sys
import termios
from contextlib import suppress

from tailrace.protocol.state_machine import Ending

DEAD_PEER_S = 30
CONTROL_LINK_TIMEOUT_MS = 2**31 - 1
"""The longest that the kernel takes, which is 24 days."""
CONTROL_LINK_RETRY_MS = 2000
LEAST_RETRY_US = 12_000
"""The shortest wait before a packet of a large payload is sent again. The kernel's own is 200 ms."""
PROBE_S = 1
QUEUE_S = 0.02
"""How long the bytes of a link with a limited window may keep other packets waiting in the network."""
ROUND_TRIPS = 2
"""A window holds this many round trips of the rate. With one, the rate could barely grow on a long link."""
LEAST_WINDOW_SEGMENTS = 4
"""With fewer packets under way, TCP would notice a loss only by a timeout."""
LEAST_WINDOW_BYTES = 128 << 10
"""With less, other programs' traffic, which does fill the queue, would crowd the link out."""
MOST_WINDOW_BYTES = 1 << 30

# These are Linux's numbers, which the `socket` module does not name.
IP_RECVERR = 11
IPV6_RECVERR = 25
TCP_THIN_LINEAR_TIMEOUTS = 16
TCP_RTO_MAX_MS = 44
TCP_RTO_MIN_US = 45
TCP_CLOSE_WAIT = 8
SINCE_HEARD_MS = struct.Struct("52xII")
"""The start of `tcp_info`, which ends with the times since the last data and the last acknowledgement."""
TCP_INFO_MIN_RTT_US = slice(148, 152)


def use_reno(sock: socket.socket) -> None:
    """BBR, the default on some systems, paces bursts with timers, which doubles the sender's CPU time.

    Call this before the socket connects or accepts, since a connection that began with BBR keeps its timers.
    """
    with suppress(OSError):  # Some sandboxes refuse it.
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"reno")


async def dial(host: str, port: int) -> socket.socket:
    """Returns a socket that is connected to this numeric address, or raises OSError."""
    sock = _socket_for(host)
    try:
        use_reno(sock)
        if error := await _connect(sock, host, port):
            raise OSError(error, os.strerror(error))
    except BaseException:
        sock.close()
        raise
    return sock


def _socket_for(host: str) -> socket.socket:
    family = socket.AF_INET6 if ":" in host else socket.AF_INET
    return socket.socket(family, socket.SOCK_STREAM | socket.SOCK_NONBLOCK, socket.IPPROTO_TCP)


async def _connect(sock: socket.socket, host: str, port: int) -> int:
    """Returns the error's number, or 0. uvloop's `sock_connect` would start threads: see `hosts.resolve`."""
    if (error := sock.connect_ex((host, port))) != errno.EINPROGRESS:
        return error
    loop, has_ended = asyncio.get_running_loop(), asyncio.Event()
    loop.add_writer(sock.fileno(), has_ended.set)
    try:
        await has_ended.wait()
    finally:
        loop.remove_writer(sock.fileno())
    return sock.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR)


def tune(sock: socket.socket) -> None:
    # On a full link, a heartbeat is sent again every 0.2 s, and not after ever longer waits.
    sock.setsockopt(socket.IPPROTO_TCP, TCP_THIN_LINEAR_TIMEOUTS, 1)
    # A machine that loses power closes nothing, so the kernel has to notice. It probes every second,
    # because a full link can drop several probes in a row.
    sock.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, DEAD_PEER_S // 2)
    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, 1)
    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPCNT, DEAD_PEER_S // 2)


def retry_promptly(sock: socket.socket) -> None:
    """Lets TCP's timeout follow the measured round trip, on a link that sends large payloads.

    Some losses show only by that timeout, and a piece of thousands of packets meets many of them.
    """
    with suppress(OSError):  # Before Linux 6.15, only a route's `rto_min` can do this.
        sock.setsockopt(socket.IPPROTO_TCP, TCP_RTO_MIN_US, LEAST_RETRY_US)


def limit_retries(sock: socket.socket) -> None:
    """Has the kernel give up on unanswered bytes after `DEAD_PEER_S`.

    By default it would retry them for 15 minutes, up to two minutes apart.
    """
    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, 1000 * DEAD_PEER_S)


def discard_on_close(sock: socket.socket) -> None:
    """Has a close drop the unanswered bytes. By default the kernel would deliver them once a cut heals."""
    sock.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", True, 0))


def make_control_link(sock: socket.socket) -> None:
    """Keeps the kernel from giving the connection up, however long the peer is silent.

    Its keepalive probes go on, and bring a reset once a machine that has lost the other end is back.
    """
    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, CONTROL_LINK_TIMEOUT_MS)
    with suppress(OSError):  # Before Linux 6.15, retries after a long cut are up to two minutes apart.
        sock.setsockopt(socket.IPPROTO_TCP, TCP_RTO_MAX_MS, CONTROL_LINK_RETRY_MS)


def round_trip_s(sock: socket.socket) -> float:
    """The least that the kernel has measured lately."""
    info = sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, TCP_INFO_MIN_RTT_US.stop)
    return int.from_bytes(info[TCP_INFO_MIN_RTT_US], sys.byteorder) / 1e6


def unacknowledged_bytes(sock: socket.socket) -> int:
    """Of what has been written. The peer's kernel acknowledges bytes even if its process cannot read them."""
    return int.from_bytes(fcntl.ioctl(sock.fileno(), termios.TIOCOUTQ, bytes(4)), sys.byteorder)


def limit_window(sock: socket.socket, bytes_per_s: float) -> None:
    """Lets the peer have only as much under way as this rate needs to double, and `QUEUE_S` more.

    Left alone, TCP sends more until the slowest hop's queue overflows. Every other packet on that hop then
    waits behind the whole queue, or is dropped. The kernel may widen the window again, so repeat the call.
    """
    segment_bytes = sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG)
    window_bytes = max(
        round(bytes_per_s * (ROUND_TRIPS * round_trip_s(sock) + QUEUE_S)),
        LEAST_WINDOW_SEGMENTS * segment_bytes,
        LEAST_WINDOW_BYTES,
    )
    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_WINDOW_CLAMP, min(window_bytes, MOST_WINDOW_BYTES))


def keep_probing(sock: socket.socket) -> None:
    """Has the kernel probe an idle peer often. The peer's kernel answers, even if its process cannot."""
    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, PROBE_S)


def is_unanswered(sock: socket.socket) -> bool:
    """Whether the peer's machine has missed a probe of `keep_probing`, and sent nothing since."""
    info = sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, SINCE_HEARD_MS.size)
    return bool(min(SINCE_HEARD_MS.unpack(info)) > 2000 * PROBE_S)


async def answers_with_reset(host: str, port: int) -> bool:
    """Whether the machine at this numeric address itself says that nothing listens on the port.

    The kernel also reports ICMP's "port unreachable" as a refusal, though only firewalls send that for TCP.
    A socket that asks for such messages gets them in its queue of errors, and a reset leaves that empty.
    """
    level, option = (socket.IPPROTO_IPV6, IPV6_RECVERR) if ":" in host else (socket.IPPROTO_IP, IP_RECVERR)
    with suppress(OSError), _socket_for(host) as probe:
        probe.setsockopt(level, option, 1)
        error = await _connect(probe, host, port)
        try:
            probe.recv(1, socket.MSG_ERRQUEUE)
        except BlockingIOError:
            return error == errno.ECONNREFUSED
    return False


def ending_of_error(number: int | None) -> Ending:
    """What the first error of an open connection proves. The kernel reports a reset as one of these two."""
    return Ending.CLOSED if number in (errno.ECONNRESET, errno.EPIPE) else Ending.UNKNOWN


def ending_of_stream(sock: socket.socket) -> Ending:
    """What the end of the stream proves. It also ends after a local timeout, so the kernel is asked why."""
    if sock.family == socket.AF_UNIX:
        return Ending.CLOSED
    if sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1)[0] == TCP_CLOSE_WAIT:
        return Ending.CLOSED
    return ending_of_error(sock.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR))
