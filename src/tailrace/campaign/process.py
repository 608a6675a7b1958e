"""An errand's process. Its store ends it once it has the outcome."""

import socket

from tailrace.campaign.errand import Errand
from tailrace.executor.process import Inbox, send_frame, set_up_after_fork


def main(store: socket.socket, arena_fd: int, progress_fd: int, limit_bytes: int) -> None:
    set_up_after_fork()
    inbox, errand = Inbox(store, memoryview(b"")), Errand()
    while True:
        for message, payload in inbox.take(wait=True):
            for output in errand.receive(message, payload):
                send_frame(store, [output])
