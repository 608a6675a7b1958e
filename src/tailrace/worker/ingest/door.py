"""Taking new links only as fast as the worker has files for them.

A link holds a file from the moment at which it is accepted, but only later shows whose it is. So while files
are short, only a few such strangers are let in at a time. The rest wait in the kernel's queue, which costs no
file. Ranks that turn out to wait for another run are then sent away.
"""

import asyncio
import logging
import socket
from typing import Any

from tailrace.net.connection import Connection
from tailrace.net.shell import Shell
from tailrace.net.system.descriptors import most_files, open_files
from tailrace.protocol.timeouts import TIMEOUTS

logger = logging.getLogger("tailrace")

FILES_NEEDED = 256
RUN_FILES = FILES_NEEDED // 2
"""Ranks that wait for their run leave this many files free."""
MOST_STRANGERS = RUN_FILES // 4


class Door:
    def __init__(self, shell: Shell[Any]) -> None:
        self._shell, self._loop = shell, asyncio.get_running_loop()
        self._listener: socket.socket | None = None
        self._strangers: dict[Connection, int] = {}
        """Those that were let in while files were short, each with its tick."""
        self._other_files: int | None = None
        """The open files that are no connections. Counting is slow, so it is done once in a tick at most."""
        self._is_open = self._has_warned = False

    def listen(self, listener: socket.socket) -> None:
        listener.setblocking(False)
        self._listener = listener
        self.tick()

    def tick(self) -> None:
        """Opens the door, if it is shut. Strangers that have had their time make way for the queue."""
        self._other_files = None
        self._forget_introduced()
        if self._is_open or self._listener is None:
            return
        for stranger, since in self._strangers.items():
            if self._shell.machine.ticks - since > TIMEOUTS.uneasy:
                stranger.fail("it is slow to say whose it is, and the worker has few files left")
        self._is_open = True
        self._loop.add_reader(self._listener, self._let_in, self._listener)

    def close(self) -> None:
        if self._listener:
            self._loop.remove_reader(self._listener)
            self._listener.close()

    def has_room_to_wait(self) -> bool:
        """Whether a rank of another run may keep its link."""
        if self._is_short and not self._has_warned:
            self._has_warned = True
            logger.warning("there are too few files for all the waiting ranks. Raise `ulimit -n`")
        return not self._is_short

    @property
    def _is_short(self) -> bool:
        links = len(self._shell.connections)
        if self._other_files is None:
            self._other_files = open_files() - links
        return self._other_files + links + RUN_FILES > most_files()

    def _let_in(self, listener: socket.socket) -> None:
        self._forget_introduced()
        while len(self._strangers) < MOST_STRANGERS:
            is_short = self._is_short
            try:
                sock, _ = listener.accept()
            except (BlockingIOError, ConnectionAbortedError):
                return
            except OSError:
                break
            connection = self._shell.accept()
            if is_short:
                self._strangers[connection] = self._shell.machine.ticks
            self._shell.spawn(self._adopt(connection, sock))
        self._is_open = False
        self._loop.remove_reader(listener)

    async def _adopt(self, connection: Connection, sock: socket.socket) -> None:
        try:
            await self._loop.connect_accepted_socket(lambda: connection, sock)
        except OSError as error:
            connection.fail(str(error))

    def _forget_introduced(self) -> None:
        self._strangers = {link: since for link, since in self._strangers.items() if link.is_stranger}
