"""The entry point of a helper process. The store ends the process once it has the outcome."""

import socket
import sys
from contextlib import suppress

from tailrace.campaign.helper_tasks import HelperTask
from tailrace.campaign.identity.digests import RECURSION_LIMIT
from tailrace.executor.process import Inbox, send_frame, set_up_after_fork, stop_keeping_freed_memory
from tailrace.net.activity import Activity


def main(store: socket.socket, translator: socket.socket, arena_fd: int, activity_fd: int) -> None:
    set_up_after_fork(translator, Activity(activity_fd))
    stop_keeping_freed_memory()  # The store has room for a state only as it leaves this process.
    sys.setrecursionlimit(RECURSION_LIMIT)
    inbox, helper = Inbox(store, memoryview(b"")), HelperTask()
    with suppress(ConnectionError):  # The store has hung up.
        while True:
            for message, payload in inbox.take(None):
                for output in helper.receive(message, payload):
                    send_frame(store, [output])
