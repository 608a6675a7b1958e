"""What a link's end proves, and what its use changes, over loopback."""

import asyncio
import ctypes
import os
import queue
import signal
import socket
import struct
import subprocess
import sys
import threading
import time
import weakref
from contextlib import suppress
from functools import partial
from unittest import mock

import numpy as np
import pytest

import tailrace
from tailrace.errors import ClusterError
from tailrace.net import channel, connection, contact, frames, handshake, loops, sockets
from tailrace.net.calls import Caller
from tailrace.net.locator import Locator
from tailrace.net.shell import Shell
from tailrace.net.stream import bulk
from tailrace.net.stream.segments import BODY_START, OVERHEAD_BYTES, Segments
from tailrace.net.system import pages
from tailrace.net.system.pool import BufferPool
from tailrace.protocol.state_machine import SCHEDULER, Dial, Ending, Send, Use
from tailrace.protocol.wire.messages import AskCounts, Beat, Counted, Wait
from tests.cluster.commands import stand_ins
from tests.promises.harness.processes import paused
from tests.system import eventually, lacking, need
from tests.unit.wires import USES

WAIT_S = 20
BIG_BYTES = 64 << 20
"""Far more than the kernel's buffers hold."""


def on_loop(function, *arguments):
    async def call():
        return function(*arguments)

    return loops.call(call())


class Link:
    """A dialled connection on the background loop, and a plain socket as its peer."""

    def __init__(self, use, *, token="token", listening=True, grants=True):
        self.events = queue.Queue()
        kind = channel.Channel if use in channel.USES else connection.Connection
        self.connection = kind(self, "token", dialled=True, use=use)
        with socket.socket() as server:
            server.bind(("127.0.0.1", 0))
            if listening:
                server.listen()
            loops.call(self.connection.open(address := contact.join(*server.getsockname())))
            if not listening:
                return
            self.peer = server.accept()[0]
        self.peer.setsockopt(socket.SOL_SOCKET, socket.SO_RCVTIMEO, struct.pack("ll", WAIT_S, 0))
        purposes = [handshake.Purpose(address, use)]
        shake = handshake.shake(token.encode(), self.peer.sendall, purposes, dialled=False)
        with pytest.raises(StopIteration if token == "token" else ClusterError) as end:
            need = next(shake)
            while True:
                need = shake.send(self.peer.recv(need, socket.MSG_WAITALL))
        if token == "token":
            assert self.next() == "opened"
            self.heard = []
            """The frames that the peer has read."""
            checked = frames.FrameReader(lambda *frame: self.heard.append(frame))
            self.segments = Segments(end.value.value[0], checked, [])
            if use is Use.BULK and grants:
                self.answer(b"")

    def answer(self, body):
        """Sends a segment from the peer, which confirms all that it has read."""
        self.peer.sendall(b"".join(self.segments.parts_for(body)))

    def read_until(self, message):
        while message not in [heard for heard, _ in self.heard]:
            self.segments.filled(self.peer.recv_into(self.segments.room()))

    def next(self):
        return self.events.get(timeout=WAIT_S)

    def send(self, payload, delay_s=0.0):
        on_loop(self.connection.send, Beat(), payload)
        on_loop(self.connection.drain, delay_s)

    def received(self, message, payload):
        self.events.put(message)

    def opened(self):
        self.events.put("opened")

    def lost(self, reason, ending):
        self.events.put(ending)


def watched(size_bytes):
    """A payload, and an event that is set when its last view dies."""
    array, released = np.zeros(size_bytes, np.uint8), threading.Event()
    weakref.finalize(array, released.set)
    return array.data, released


every_use = pytest.mark.parametrize("use", USES)


def test_one_turn_of_the_loop_reads_the_mail_of_every_link():
    """The native thread names only a few links at a time."""
    links = {-number: mock.Mock() for number in range(1, 41)}
    batches = [struct.pack("8l", *[*links][first : first + 8]) for first in range(0, len(links), 8)]

    def one_turn():
        with mock.patch.object(bulk, "collectors", links), mock.patch.object(bulk, "_sender") as sender:
            sender.news.side_effect = [*batches, b""]
            bulk.take_news()

    on_loop(one_turn)
    assert all(link.collect.call_count == 1 for link in links.values())


@every_use
def test_a_closed_port_is_a_refusal(use):
    assert Link(use, listening=False).next() is Ending.REFUSED


@pytest.mark.parametrize("use", [Use.CONTROL_LINK, Use.SCHEDULER_LINK, Use.BULK])
def test_a_failed_handshake_proves_nothing(use):
    link = Link(use, token="another")
    link.peer.close()
    assert link.next() is Ending.UNKNOWN


def test_nor_do_both_failed_handshakes_of_a_link_between_workers():
    link = Link(Use.PLAIN, listening=False)
    assert link.next() is Ending.REFUSED
    with socket.create_server(("127.0.0.1", 0)) as server:
        server.settimeout(WAIT_S)
        dialler = connection.Connection(link, "token", dialled=True, use=Use.PLAIN)
        loops.call(dialler.open(contact.join(*server.getsockname())))
        for _ in range(2):
            server.accept()[0].close()
        assert link.next() is Ending.UNKNOWN


@pytest.mark.parametrize("use", [Use.PLAIN, Use.CONTROL_LINK])
@pytest.mark.parametrize("reset", [False, True])
def test_the_peers_close_or_reset_is_evidence(use, reset):
    link = Link(use)
    link.peer.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", reset, 0))
    link.peer.close()
    assert link.next() is Ending.CLOSED


@pytest.mark.parametrize("use", [Use.PLAIN, Use.BULK])
def test_a_local_timeout_proves_nothing_and_frees_the_payload(use):
    link = Link(use)
    link.connection._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, 200)
    payload, released = watched(BIG_BYTES)
    link.send(payload)
    del payload
    assert link.next() is Ending.UNKNOWN
    assert released.wait(WAIT_S)


def test_a_local_timeout_behind_unread_bytes_proves_nothing():
    """The event loop reports this as the end of the stream, without the error."""
    link = Link(Use.PLAIN)
    own = link.connection._socket.dup()
    own.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, 200)
    on_loop(link.connection.hold, True)
    link.answer(frames.head(Beat(), 0))
    with own, suppress(BlockingIOError):
        while own.send(bytes(1 << 20), socket.MSG_DONTWAIT):
            pass
    while link.connection._socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1)[0] == 1:  # Established.
        time.sleep(0.05)
    on_loop(link.connection.hold, False)
    assert (link.next(), link.next()) == (Beat(), Ending.UNKNOWN)


def test_an_idle_link_outlives_many_lost_probes():
    own = (link := Link(Use.PLAIN)).connection._socket
    assert own.getsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPCNT) >= 10
    on_loop(link.connection.close)


def test_the_kernel_gives_a_silent_scheduler_up_within_a_minute():
    own = (link := Link(Use.SCHEDULER_LINK)).connection._socket
    assert 0 < own.getsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT) < 60_000
    on_loop(link.connection.close)


def test_a_patient_question_fails_once_the_scheduler_takes_no_bytes(monkeypatch):
    """The client then dials again. A cancel or a submit would otherwise wait on a link that leads nowhere."""
    with tailrace.LocalCluster(workers=1) as cluster:
        monkeypatch.setattr(sockets, "DEAD_PEER_S", 2)
        caller = Caller(cluster.address)
        loops.call(caller.ask(SCHEDULER, AskCounts(), Counted, patience_s=WAIT_S))
        with (
            paused(cluster.scheduler.pids + stand_ins(cluster)),
            pytest.raises(ClusterError, match="the connection broke"),
        ):
            loops.call(caller.ask(SCHEDULER, AskCounts(), Counted, bytes(BIG_BYTES), patience_s=WAIT_S))


def test_the_kernel_does_not_give_a_control_link_up():
    own = (link := Link(Use.CONTROL_LINK)).connection._socket
    assert own.getsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT) > 21 * 86_400_000
    on_loop(link.connection.close)


@every_use
@pytest.mark.parametrize("fork", [os.fork, ctypes.PyDLL(None).fork], ids=["Python", "C"])
@pytest.mark.filterwarnings("ignore:This process")
def test_a_forked_child_does_not_keep_a_link_open(use, fork):
    link = Link(use)
    if (child := fork()) == 0:
        ctypes.PyDLL(None).pause()  # It keeps the GIL.
        os._exit(0)
    try:
        on_loop(link.connection.close)
        with suppress(ConnectionResetError):  # A link for requests ends with a reset.
            # An encrypted link has begun its handshake. A link left open times out.
            while link.peer.recv(4096):
                pass
    finally:
        os.kill(child, signal.SIGKILL)  # After a fork in C, its Python may wait for a thread that is gone.
        os.waitpid(child, 0)


@pytest.mark.filterwarnings("ignore:This process")
def test_a_forked_child_keeps_a_socket_that_took_the_number_of_a_closed_link():
    link = Link(Use.PLAIN)
    number = link.connection._socket.fileno()
    ours, theirs = socket.socketpair()
    on_loop(link.connection.close)
    assert link.peer.recv(1) == b""
    os.dup2(theirs.fileno(), number)
    if (child := os.fork()) == 0:
        with suppress(OSError):
            os.write(number, b"x")
        os._exit(0)
    os.waitpid(child, 0)
    os.close(number)
    assert ours.recv(1, socket.MSG_DONTWAIT) == b"x"


@pytest.mark.filterwarnings("ignore:This process")
def test_a_control_link_is_dialled_again_if_the_process_forked_while_it_was_connecting(monkeypatch):
    made = connection.Connection.connection_made

    def fork_first(self, transport):
        if (child := os.fork()) == 0:
            os._exit(0)
        os.waitpid(child, 0)
        made(self, transport)

    monkeypatch.setattr(connection.Connection, "connection_made", fork_first)
    link = Link(Use.PLAIN, listening=False)
    assert link.next() is Ending.REFUSED
    with socket.create_server(("127.0.0.1", 0)) as server:
        control_link = channel.Channel(link, "token", dialled=True, use=Use.CONTROL_LINK)
        loops.call(control_link.open(contact.join(*server.getsockname())))
        assert link.next() is Ending.UNKNOWN


@pytest.mark.parametrize("encoded", [b"\xc1", b"\x92\xa4Wait\xa2\xff\xfe", b"\x91" * 5000])
def test_an_undecodable_message_closes_only_its_link(encoded):
    link = Link(Use.PLAIN)
    link.answer(frames.PREFIX.pack(len(encoded), 0, frames.INLINE) + encoded)
    assert link.next() is Ending.UNKNOWN


def test_bulk_goes_out_after_its_delay_while_another_thread_holds_the_gil():
    link = Link(Use.BULK)
    payload = np.random.default_rng(0).integers(0, 256, BIG_BYTES, np.uint8)
    room = ctypes.create_string_buffer(len(frames.head(Beat(), BIG_BYTES)) + BIG_BYTES + 2 * OVERHEAD_BYTES)
    began = time.monotonic()
    link.connection.send(Beat(), payload.data)
    link.connection.drain(0.3)
    receive = ctypes.PyDLL(None).recv  # A function that is called through PyDLL keeps the GIL.
    assert receive(link.peer.fileno(), room, ctypes.c_size_t(len(room)), socket.MSG_WAITALL) == len(room)
    assert time.monotonic() - began >= 0.3
    link.segments.feed(room.raw)
    assert [(message, bytes(load)) for message, load in link.heard] == [(Beat(), payload.tobytes())]
    link.answer(frames.head(Beat(), 0))
    assert link.next() == Beat()


def test_a_new_bulk_link_sends_no_piece_before_its_first_grant():
    """Each epoch has ranks dial, and their pieces would all be in the queue of a slow link by then."""
    link = Link(Use.BULK, grants=False)
    link.send(bytes(100_000))
    link.segments.filled(link.peer.recv_into(link.segments.room()))
    link.segments.granted = 20_000
    link.answer(b"")
    while link.segments.taken_bytes < 20_000:
        link.segments.filled(link.peer.recv_into(link.segments.room()))
    assert link.segments.taken_bytes == 20_000
    link.segments.granted = 200_000
    link.answer(b"")
    link.read_until(Beat())


def test_a_probe_is_acknowledged_once_the_peers_machine_has_it_and_a_reset_reaches_the_peer():
    link = Link(Use.PLAIN)
    eventually(partial(on_loop, on_loop(link.connection.probe)), "the acknowledgement")
    link.send(bytes(BIG_BYTES))
    is_acknowledged = on_loop(link.connection.probe)
    assert not on_loop(is_acknowledged)
    link.read_until(Beat())
    eventually(partial(on_loop, is_acknowledged), "the acknowledgement")
    on_loop(link.connection.reset, "enough")
    assert link.next() is Ending.UNKNOWN
    with pytest.raises(ConnectionResetError):
        while link.peer.recv(1 << 20):
            pass


def test_bulk_holds_a_payload_until_it_is_written_or_dropped_and_stalls_no_other_link():
    stalled, flowing = Link(Use.BULK), Link(Use.BULK)
    (first, first_released), (second, second_released) = watched(BIG_BYTES), watched(1000)
    stalled.send(first)
    flowing.send(second)
    del first, second
    assert second_released.wait(WAIT_S)
    assert not first_released.is_set()
    on_loop(stalled.connection.close)
    assert first_released.wait(WAIT_S)


def test_only_the_latest_message_of_a_kind_waits_for_a_paused_peer():
    link = Link(Use.PLAIN)
    link.send(bytes(BIG_BYTES))
    for number in range(100):
        on_loop(link.connection.send_latest, Wait(str(number)))
        on_loop(link.connection.drain)
    link.read_until(Wait("99"))
    assert [message for message, _ in link.heard] == [Beat(), Wait("99")]


def test_a_stalled_file_system_delays_no_dial_and_gets_one_read(tmp_path, monkeypatch):
    old, new = contact.Contact("127.0.0.1", 1, "token"), contact.Contact("127.0.0.1", 2, "token")
    contact.write(path := tmp_path / "contact.json", old)
    reads, thaw = [], threading.Event()

    def stalled(address):
        reads.append(threading.current_thread())
        thaw.wait(WAIT_S)
        return new

    async def dial():
        locator = Locator(str(path))
        assert await locator.find() == old
        assert str(path) in locator.explain("refused")
        locator.reached()
        monkeypatch.setattr(contact, "read", stalled)
        for _ in range(50):
            assert await locator.find() == old
            locator.failed()
            await asyncio.sleep(0)
        thaw.set()
        assert await locator.find_again() == new

    asyncio.run(dial())
    assert [thread.daemon for thread in reads] == [True]


def test_reads_of_a_missing_contact_file_grow_rare(tmp_path, monkeypatch):
    now, reads = [0.0], []
    monkeypatch.setattr("tailrace.net.locator.time", type("Clock", (), {"monotonic": lambda: now[0]}))
    monkeypatch.setattr(contact, "read", lambda path, read=contact.read: reads.append(now[0]) or read(path))

    async def dial():
        locator = Locator(str(tmp_path / "missing.json"))
        for tick in range(1200):
            now[0] = tick / 10
            with pytest.raises(ClusterError, match="missing"):
                await locator.find()

    asyncio.run(dial())
    assert 5 <= sum(at >= 60 for at in reads) <= 12


def test_a_worker_that_hangs_up_on_a_living_scheduler_finds_its_successor(tmp_path):
    path, machine = tmp_path / "contact.json", mock.Mock(**{"flush.return_value": []})
    shell = Shell(machine, scheduler=str(path))
    with socket.create_server(("127.0.0.1", 0)) as old, socket.create_server(("127.0.0.1", 0)) as new:
        old.settimeout(WAIT_S)
        contact.write(path, contact.Contact(*old.getsockname(), "token"))
        on_loop(shell.start)
        on_loop(shell.dial, -1, SCHEDULER, Use.SCHEDULER_LINK)
        with old.accept()[0]:
            on_loop(shell.opened, -1)
            contact.write(path, successor := contact.Contact(*new.getsockname(), "token"))
            on_loop(shell.hangup, -1)
        eventually(lambda: loops.call(shell._locator.find()) == successor)
        on_loop(shell.stop)


def test_a_rank_names_a_stale_contact_file(tmp_path):
    with socket.socket() as unused:
        unused.bind(("127.0.0.1", 0))
        contact.write(path := tmp_path / "old.json", contact.Contact(*unused.getsockname(), "token"))
        bridge = tailrace.Bridge(path, rank=0, size=1, arrays={"x": tailrace.Block((1,), (0,), (1,), "f8")})
        eventually(lambda: f"contact file {path} left over" in bridge.statistics().waiting_for)
        bridge.close(timeout=0)


def borrowed_piece(pool, link):
    piece = pool.take(pool.size_bytes)
    piece[:] = content = np.random.default_rng(len(pool)).bytes(len(piece))
    link.send(piece)
    return content


def test_borrowed_pages_are_used_again_only_once_the_peer_has_returned_them():
    link, pool = Link(Use.BULK), BufferPool(BIG_BYTES, pages.allocate)
    expected = borrowed_piece(pool, link)
    size_bytes = len(frames.head(Beat(), BIG_BYTES)) + BIG_BYTES + 2 * OVERHEAD_BYTES
    sent = link.peer.recv(size_bytes, socket.MSG_WAITALL)
    assert sent[:-16].endswith(expected)
    link.answer(frames.head(Beat(), 0))
    assert link.next() == Beat() and not pool.idle
    link.segments.feed(sent)
    link.answer(b"")
    eventually(lambda: pool.idle)
    link.segments._received += 1
    link.answer(b"")
    assert link.next() is Ending.UNKNOWN


DIAL = """
import asyncio, sys
from unittest import mock
from tailrace.net.connection import Connection

listener = mock.Mock()
asyncio.run(Connection(listener, "token", dialled=True).open(sys.argv[1]))
print(listener.lost.call_args.args[1].name)
"""
IN_NAMESPACE = """ip link set lo up
nft add table inet t
nft add chain inet t input '{ type filter hook input priority 0; }'
nft add rule inet t input tcp dport 7001 reject
exec "$@"
"""


@pytest.mark.parametrize("host", ["127.0.0.1", "[::1]"])
@pytest.mark.parametrize(("port", "ending"), [(7000, "REFUSED"), (7001, "UNKNOWN")])
def test_a_firewalls_rejection_is_no_refusal(host, port, ending):
    need("unshare", "ip", "nft")
    if subprocess.run(["unshare", "--net", "true"], capture_output=True).returncode:
        lacking("root, to make network namespaces")
    dial = [sys.executable, "-c", DIAL, f"tcp://{host}:{port}"]
    said = subprocess.check_output(["unshare", "--net", "sh", "-ec", IN_NAMESPACE, "sh", *dial], text=True)
    assert said.strip() == ending


def test_an_error_from_the_system_costs_one_link_and_no_later_action():
    shell, broken, sound = Shell(mock.Mock()), mock.Mock(), mock.Mock()
    shell.connections = {1: broken, 2: sound}
    shell.flush_soon = mock.Mock()
    shell.dial = broken.send = mock.Mock(side_effect=OSError("Too many open files"))
    shell.carry_out([Dial(-1, "peer", Use.PLAIN), Send(1, Beat(), b""), Send(2, Beat(), b"")])
    shell.machine.lose.assert_called_once_with(-1, mock.ANY)
    broken.fail.assert_called_once()
    sound.send.assert_called_once_with(Beat(), b"")


def test_a_paused_peer_reads_no_later_step_from_the_pages_that_it_borrowed():
    link, pool = Link(Use.BULK), BufferPool(BIG_BYTES, pages.allocate)
    expected = borrowed_piece(pool, link)
    eventually(lambda: len(link.peer.recv(30_000, socket.MSG_PEEK)) == 30_000)
    on_loop(link.connection.close)
    eventually(lambda: len(pool) == 0)
    pool.take(BIG_BYTES)[:] = bytes(BIG_BYTES)
    start = len(frames.head(Beat(), BIG_BYTES)) + OVERHEAD_BYTES + BODY_START
    assert link.peer.recv(30_000, socket.MSG_WAITALL)[start:] == expected[: 30_000 - start]
