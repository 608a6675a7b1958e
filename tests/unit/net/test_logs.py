"""A log that takes no more bytes holds up no event loop."""

import logging
import os
import signal
import threading
from contextlib import suppress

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


def test_a_scheduler_and_its_workers_go_on_while_their_log_is_stalled(tmp_path):
    os.mkfifo(log := tmp_path / "log")
    filler, path = os.open(log, os.O_RDWR | os.O_NONBLOCK), tmp_path / "contact.json"
    with suppress(BlockingIOError):
        while True:
            os.write(filler, bytes(4096))
    with (
        log.open("w") as stalled,
        Command("scheduler", "--contact-file", path, stderr=stalled),
        Command("worker", path, stderr=stalled),
        Command("worker", path, stderr=stalled) as victim,
        tailrace.Client(path) as client,
    ):
        eventually(lambda: len(client.status().workers) == 2)
        victim.process.send_signal(signal.SIGKILL)
        eventually(lambda: [each.state for each in client.status().workers] == ["serving"])
    os.close(filler)
