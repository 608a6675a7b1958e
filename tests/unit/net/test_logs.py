"""A log that takes no more bytes holds up no event loop."""

import io
import logging
import os
import signal
import subprocess
import sys
import threading
from contextlib import suppress

import pytest

import tailrace
from tailrace.net import logs
from tests.cluster.commands import Command
from tests.system import PATIENCE_S, eventually


def test_a_stalled_log_keeps_the_latest_records_in_order(monkeypatch):
    monkeypatch.setattr(logs, "BACKLOG_RECORDS", 3)
    written, thaw = [], threading.Event()
    logger = logging.Logger("stalled")
    logger.addFilter(lambda record: written.append(record.msg) or thaw.wait(PATIENCE_S))
    logger.addHandler(logging.NullHandler())
    stand_in = logs.in_background(logger)
    stand_in.warning(0)
    eventually(lambda: written)
    for number in range(1, 10):
        stand_in.warning(number)
    thaw.set()
    eventually(lambda: written == [0, 7, 8, 9])


def test_a_stream_that_cannot_name_its_descriptor_gets_the_records():
    class Tee(io.StringIO):
        def fileno(self):
            raise NotImplementedError

    logger = logging.Logger("teed")
    logger.addHandler(logging.StreamHandler(stream := Tee()))
    logs.in_background(logger).warning("why")
    eventually(lambda: stream.getvalue() == "why\n")


@pytest.fixture
def stalled(tmp_path):
    """A pipe that is full, and that nobody reads."""
    os.mkfifo(log := tmp_path / "log")
    filler = os.open(log, os.O_RDWR | os.O_NONBLOCK)
    with suppress(BlockingIOError):
        while True:
            os.write(filler, bytes(4096))
    with log.open("w") as pipe:
        yield pipe
    os.close(filler)


def test_a_scheduler_and_its_workers_go_on_while_their_log_is_stalled(tmp_path, stalled):
    path = tmp_path / "contact.json"
    with (
        Command("scheduler", "--contact-file", path, stderr=stalled),
        Command("worker", path, stderr=stalled),
        Command("worker", path, stderr=stalled) as victim,
        tailrace.Client(path) as client,
    ):
        eventually(lambda: len(client.status().workers) == 2)
        victim.process.send_signal(signal.SIGKILL)
        eventually(lambda: [worker.state for worker in client.status().workers] == ["serving"])


def test_a_scheduler_exits_while_its_log_is_stalled(tmp_path, stalled):
    path = tmp_path / "contact.json"
    with Command("scheduler", "--contact-file", path, stderr=stalled) as scheduler:
        with tailrace.Client(path) as client:
            client.status()
        scheduler.process.terminate()
        assert scheduler.process.wait(PATIENCE_S) == 0


RANK = """
import logging, sys, threading, tailrace
from tailrace.net import logs, waiting

if sys.argv[2]:
    logging.basicConfig(level=sys.argv[2])
waiting.GRACE_S, warned = 0, threading.Event()
emit = logs.BackgroundHandler.emit
logs.BackgroundHandler.emit = lambda handler, record: (emit(handler, record), warned.set())
arrays = {"u": tailrace.Block((1,), (0,), (1,), "f8")}
with tailrace.Bridge(sys.argv[1], rank=0, size=1, arrays=arrays) as bridge:
    warned.wait()
    bridge.wait_for_analysis(0.5)
"""


@pytest.mark.parametrize("level", ["", "WARNING", "INFO"])
def test_a_rank_exits_while_its_log_is_stalled(tmp_path, stalled, level):
    rank = [sys.executable, "-c", RANK, tmp_path / "absent.json", level]
    assert subprocess.run(rank, stderr=stalled, timeout=PATIENCE_S, check=False).returncode == 0
