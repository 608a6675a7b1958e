"""The native end of a rank's link, against the Python end of a worker's. The test's thread is that worker."""

import errno
import os
import random
import select
import socket
import weakref
from contextlib import suppress
from time import perf_counter

import numpy as np
import pytest

from tailrace.bridge import _copy
from tailrace.net import _sender
from tailrace.net.stream import gates, openssl, segments
from tailrace.net.stream.bulk import has_own_pages, retire
from tailrace.net.stream.parsing import Reader
from tailrace.net.stream.tags import LinkKeys
from tailrace.net.system import pages
from tailrace.net.system.pool import BufferPool
from tests.system import PATIENCE_S, eventually
from tests.unit.net.sanitizers import run_sanitized

RANKS_KEY, WORKERS_KEY, MARK = b"r" * 32, b"w" * 32, b"the mark"


class Pair(Reader):
    """`got` has what the worker has checked, and `mail` what the rank has."""

    def __init__(self):
        super().__init__(0)
        openssl.functions()
        _sender.start()
        self.queue = _sender.create(RANKS_KEY, (WORKERS_KEY, MARK, -1, segments.UNLIMITED))
        near, self.socket = socket.socketpair()
        with near:
            near.setblocking(False)
            _sender.attach(self.queue, near.fileno())
        self.got, self.mail, self.unsent, self.ending = bytearray(), b"", [], -1
        self.worker = segments.Segments(LinkKeys(MARK, WORKERS_KEY, RANKS_KEY), self, self.unsent)
        self.wire_bytes, self.change = 0, lambda data: data

    def _parse(self, ready):
        self.got += ready
        return len(ready)

    def push(self, *bodies, is_lent=False):
        _sender.push([(self.queue, b"", body, is_lent, 0.0) for body in bodies])

    def say(self, *bodies):
        self.unsent += bodies
        while self.unsent or self.worker.owes_header:
            body = self.unsent.pop(0) if self.unsent else b""
            self.socket.sendall(self.change(b"".join(self.worker.parts_for(body))))

    def turn(self, timeout_s=0.001):
        if select.select([self.socket], [], [], timeout_s)[0]:
            self.wire_bytes += len(data := self.socket.recv(1 << 20))
            self.worker.feed(self.change(data))
            self.say()
        mail, self.ending = _sender.collect(self.queue)
        self.mail += mail

    def until(self, is_done):
        deadline = perf_counter() + PATIENCE_S
        while not is_done():
            assert perf_counter() < deadline
            self.turn()

    def grant(self, size_bytes):
        self.worker.granted = size_bytes
        self.say(b"!")
        self.until(lambda: self.mail.endswith(b"!"))
        self.mail = b""


@pytest.mark.parametrize("is_lent", [False, True])
def test_a_body_stops_at_the_grant_and_goes_on_when_that_rises(is_lent):
    pair, piece = Pair(), pages.allocate(pages.MAPPED_BYTES).data
    piece[:] = random.Random(0).randbytes(len(piece))
    pair.grant(0)
    pair.push(b"free", piece, b"behind", is_lent=is_lent)
    for granted in (4, 5, 300_000, 300_001, len(piece) + 3):
        pair.grant(granted)
        expected_bytes = segments.OVERHEAD_BYTES + segments.BODY_START + granted
        pair.until(lambda expected_bytes=expected_bytes: pair.wire_bytes >= expected_bytes)
        pair.turn(0.01)
        assert (pair.wire_bytes, pair.got) == (expected_bytes, b"free")
    pair.grant(len(piece) + 4)
    pair.until(lambda: pair.got == b"free" + piece + b"behind")


@pytest.mark.parametrize("offset", [0, 45, segments.BODY_START - 1])
def test_a_body_does_not_wait_for_a_grant_that_was_damaged(offset):
    pair, piece = Pair(), bytes(100_000)
    pair.grant(0)
    pair.push(piece)
    pair.until(lambda: pair.worker.asked_bytes)
    pair.worker.granted = len(piece)
    damaged = bytearray(b"".join(pair.worker.parts_for(b"")))
    damaged[offset] ^= 1
    pair.socket.sendall(damaged)
    pair.until(lambda: pair.got == piece and pair.worker.damaged)
    pair.grant(len(piece))
    pair.push(piece)
    pair.until(lambda: pair.worker.asked_bytes > len(piece))
    pair.turn(0.01)
    assert pair.got == piece


@pytest.mark.parametrize("count", [0, 1, 4])
def test_a_ranks_buffers_of_a_mebibyte_are_lent_and_not_used_again_if_a_closed_socket_has_them(count):
    pair, pool = Pair(), BufferPool(1 << 20, pages.touched)
    pool.idle.extend(pages.allocate_some(pool.size_bytes, count))
    piece = pool.take(pool.size_bytes)
    pair.push(piece, is_lent=has_own_pages(piece))
    retire(_sender.unconfirmed(pair.queue))
    _sender.close(pair.queue)
    del piece
    eventually(lambda: _sender.release(pair.queue) or not pool.lent_bytes)
    assert len(pool) == max(0, count - 1)


def exchange(seed):
    draw, pair, pushed, said = random.Random(seed), Pair(), b"", b""

    def damage(data):
        if draw.random() < 0.9:
            return data
        start = draw.choice([draw.randrange(len(data)), draw.randrange(len(data)) % 70, len(data) - 1])
        return data[:start] + bytes([data[start] ^ 1]) + data[start + 1 :]

    pair.change = damage
    for _ in range(60):
        body = draw.randbytes(draw.choice([1, 100, 1025, 20_000, 70_000]))
        if (event := draw.randrange(5)) == 0:
            pair.say(body)
            said += body
        elif event == 1:
            pair.push(body := body * draw.choice([1, 5]), is_lent=draw.random() < 0.3)
            pushed += body
        elif event == 2:
            pair.worker.granted = draw.randrange(len(pushed) + 1)
            pair.say(b"")
        else:
            pair.turn(0)
        assert pushed.startswith(pair.got) and said.startswith(pair.mail)
    pair.change, pair.worker.granted = bytes, segments.UNLIMITED
    for _ in range(3):  # Heartbeats show the loss of a header that was itself to mend damage.
        pair.say(b"beat")
        pair.push(b"beat")
        said, pushed = said + b"beat", pushed + b"beat"
        pair.turn()
    pair.until(lambda: (pair.got, pair.mail) == (pushed, said))
    assert pair.ending == -1
    return _sender.state(pair.queue)[1]


SANITIZED = """
import importlib.util, sys, tailrace.net
spec = importlib.util.spec_from_file_location("tailrace.net._sender", sys.argv[1])
tailrace.net._sender = sys.modules[spec.name] = importlib.util.module_from_spec(spec)
spec.loader.exec_module(tailrace.net._sender)
from tests.unit.net import test_channel
assert sum(map(test_channel.exchange, range(int(sys.argv[2])))) > int(sys.argv[2])
test_channel.test_a_prepared_step_leaves_with_what_it_holds_when_launched_and_only_during_a_rest()
test_channel.test_the_thread_answers_the_same_heartbeat_until_there_is_mail()
test_channel.test_proceed_ends_the_delay_and_is_no_mail_unless_more_comes_with_it(b"go on", b"go on")
"""


def test_bodies_come_once_and_in_order_through_damage_and_grants_under_sanitizers(tmp_path):
    run_sanitized("sender.c", tmp_path, ["-c", SANITIZED], 40)


def test_a_peer_that_breaks_the_rules_ends_the_channel():
    pair = Pair()
    pair.worker._received = 1
    pair.say(b"")
    pair.until(lambda: pair.ending == errno.EPROTO)


def test_mail_that_nobody_collects_is_left_in_the_socket():
    pair, sent_bytes = Pair(), 0
    pair.socket.settimeout(0.2)
    with suppress(TimeoutError):
        while sent_bytes < 64 << 20:
            pair.socket.sendall(b"".join(pair.worker.parts_for(bytes(50_000))))
            sent_bytes += 50_000
    assert sent_bytes < 4 << 20
    pair.socket.settimeout(None)
    eventually(lambda: pair.turn() or len(pair.mail) >= sent_bytes)


def rest(pair, others=(), alarm=-1):
    _sender.rest(pair.queue, others, b"well?", b"well.", b"go", 3, 1, alarm, 100.0, perf_counter() + 50)


def test_the_thread_answers_the_same_heartbeat_until_there_is_mail():
    control, bulk, alarm = Pair(), Pair(), _copy.timer()
    rest(control, (bulk.queue,), alarm)
    control.say(*[b"well?"] * 5)
    control.until(lambda: control.got == b"well." * 5)
    bulk.until(lambda: bulk.got == b"well." * 2)
    assert not control.mail and _sender.due(control.queue) > perf_counter() + 50
    control.say(b"other", b"well?")
    control.until(lambda: control.mail == b"otherwell?")
    assert _sender.due(control.queue) < perf_counter()
    assert _sender.wake(control.queue)[0] == 6 and control.got == b"well." * 5
    os.close(alarm)


@pytest.mark.parametrize(("said", "mail"), [(b"go", b""), (b"go on", b"go on")])
def test_proceed_ends_the_delay_and_is_no_mail_unless_more_comes_with_it(said, mail):
    control, bulk, alarm = Pair(), Pair(), _copy.timer()
    rest(control, (bulk.queue,), alarm)
    _sender.push([(bulk.queue, b"", b"piece", False, 10 * PATIENCE_S)])
    control.say(b"well?")
    control.until(lambda: control.got == b"well.")
    bulk.turn(0.01)
    assert not bulk.got
    control.say(said)
    bulk.until(lambda: bulk.got == b"piece")
    control.turn()
    assert control.mail == mail
    _sender.wake(control.queue)
    os.close(alarm)


def test_a_quiet_bulk_link_is_read_with_the_next_heartbeat_and_its_end_at_once():
    control, bulk, alarm = Pair(), Pair(), _copy.timer()
    bulk.say(b"first")
    bulk.until(lambda: bulk.mail == b"first")
    rest(control, (bulk.queue,), alarm)
    bulk.say(b"second")
    bulk.turn(0.05)
    assert bulk.mail == b"first"
    control.say(b"well?")
    bulk.until(lambda: bulk.mail == b"firstsecond")
    bulk.socket.shutdown(socket.SHUT_WR)
    eventually(lambda: _sender.collect(bulk.queue)[1] == 0)
    _sender.wake(control.queue)
    os.close(alarm)


def test_the_thread_answers_only_so_many_heartbeats_for_a_python_that_never_wakes():
    control, alarm = Pair(), _copy.timer()
    rest(control, alarm=alarm)
    control.say(*[b"well?"] * 20)
    control.until(lambda: len(control.got + control.mail) == 100)
    assert (control.got, control.mail) == (b"well." * 15, b"well?" * 5)
    _sender.wake(control.queue)
    os.close(alarm)


def test_a_prepared_step_leaves_with_what_it_holds_when_launched_and_only_during_a_rest():
    control, bulk = Pair(), Pair()
    summary, piece = bytearray(4), bytearray(100_000)
    parts = [(control, b"head"), (control, summary), (bulk, b"head"), (bulk, piece)]
    prepared = [(pair.queue, b"", memoryview(body), False, 0.001) for pair, body in parts]
    launched, withdrawn, late = (_sender.prepare((control.queue, bulk.queue), prepared) for _ in range(3))
    assert not _sender.launch(launched)
    rest(control, (bulk.queue,))
    summary[:], piece[-4:] = b"peak", b"last"
    assert not _sender.withdraw(withdrawn)
    assert [_sender.launch(step) for step in (launched, launched, withdrawn)] == [True, False, False]
    _sender.wake(control.queue)
    assert not _sender.launch(late) and _sender.withdraw(launched)
    bulk.push(b"later")
    control.until(lambda: control.got == b"headpeak")
    bulk.until(lambda: bulk.got == b"head" + piece + b"later")


@pytest.mark.parametrize("size_bytes", [8, 100_000])
@pytest.mark.parametrize("is_prepared", [False, True])
def test_a_frame_waits_for_its_gate_and_lets_later_ones_pass(size_bytes, is_prepared):
    pair, gate, sums = Pair(), gates.new_gate(), bytearray(size_bytes)
    frame = [(pair.queue, b"", memoryview(body), False, 0.0, gate) for body in (b"head", sums)]
    if is_prepared:
        rest(pair)
        assert _sender.launch(_sender.prepare((pair.queue,), frame))
        _sender.wake(pair.queue)
    else:
        _sender.push(frame)
    pair.push(b"later")
    pair.until(lambda: pair.got == b"later")
    sums[-4:], gate[0] = b"last", 1
    os.eventfd_write(_sender.gate_keeper(), 1)
    while len(pair.got) < 9 + size_bytes:  # Unlike a turn, this takes no lock, and so looks at no gate.
        assert select.select([pair.socket], [], [], PATIENCE_S)[0]
        pair.worker.feed(pair.socket.recv(1 << 20))
    assert pair.got == b"laterhead" + sums


def test_a_closed_channel_lets_go_of_what_waits_for_a_gate():
    pair, gate, sums = Pair(), gates.new_gate(), np.zeros(8, "uint8")
    _sender.push([(pair.queue, b"", sums.data, False, 0.0, gate)])
    watcher = weakref.ref(sums)
    del sums
    assert watcher() is not None
    _sender.close(pair.queue)
    assert watcher() is None
