"""An errand's process. Its store ends it once it has the outcome."""

import os
import signal
import socket
import sys

import numpy as np

from tailrace.campaign.errand import Errand
from tailrace.executor.process import NICENESS, _die_with_store, _Inbox, _send

RECURSION_LIMIT = 50_000
"""Digests recurse from an analysis' result back to the simulation's arrays, which can go this deep."""


def main(store: socket.socket, arena_fd: int, progress_fd: int, limit_bytes: int) -> None:
    _die_with_store()
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    os.nice(NICENESS)
    np.random.seed()
    sys.setrecursionlimit(RECURSION_LIMIT)
    inbox, errand = _Inbox(store, memoryview(b"")), Errand()
    while True:
        for message, payload in inbox.take(wait=True):
            for output in errand.receive(message, payload):
                _send(store, [output])
