"""Pulses on real sockets."""

import asyncio
import ctypes
import socket
import time
from contextlib import closing

import psutil
import pytest

from tailrace.net import contact, loops
from tailrace.net.pulses import PulseCounter, PulseSender
from tailrace.protocol.state_machine import TICK_S, Pulse
from tests.system import PATIENCE_S, eventually


@pytest.fixture
def watcher():
    with loops.listen("127.0.0.1", 0) as listener, closing(PulseCounter(listener)) as counter:
        yield contact.join(*listener.getsockname()), counter


def aim(sender, name, *addresses):
    sender.pulse = Pulse(name, addresses, addresses)
    asyncio.run(sender.follow())


def test_pulses_go_on_while_the_gil_is_held(watcher):
    address, counter = watcher
    with closing(PulseSender()) as sender:
        aim(sender, "busy", address)
        for _ in range(100):
            counter.take()
            ctypes.PyDLL(None).usleep(200_000)
            if counter.take()[0]["busy"] >= 4:
                return
    pytest.fail("no pulses came")


def test_a_loop_is_excused_for_the_ticks_that_it_is_too_busy_to_run(watcher):
    address, counter = watcher
    with closing(PulseSender()) as sender:
        began, excused_ticks = time.monotonic(), 0
        aim(sender, "busy", address)
        while excused_ticks < 4:
            excused_ticks += counter.take()[1]["busy"]
            assert time.monotonic() - began < PATIENCE_S
        assert excused_ticks * TICK_S <= time.monotonic() - began


def test_a_loop_that_is_blocked_is_not_excused(watcher):
    address, counter = watcher
    with closing(PulseSender()) as sender:
        aim(sender, "blocked", address)
        time.sleep(2)
        sender.close()
        assert counter.take()[1]["blocked"] <= 10  # The first and the last look may find that it has run.


def test_a_new_aim_ends_the_thread_before_and_leaves_no_socket(watcher):
    address, counter = watcher

    def sending_sockets():
        return len(psutil.Process().net_connections("udp"))

    before = sending_sockets()
    with closing(PulseSender()) as sender:
        aim(sender, "first", address)
        aim(sender, "second", address)
        eventually(lambda: counter.take()[0].keys() == {"second"}, "the second pulse alone")
    eventually(lambda: sending_sockets() <= before, "the end of the thread")


def test_a_worker_whose_udp_port_is_taken_counts_nothing():
    with loops.listen("127.0.0.1", 0) as listener, socket.socket(type=socket.SOCK_DGRAM) as other:
        other.bind(listener.getsockname())
        with closing(PulseCounter(listener)) as counter:
            other.sendto(b"pulse", listener.getsockname())
            assert counter.take() == ({}, {})
