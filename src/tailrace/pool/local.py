"""A pool on this machine, listening on loopback only."""

import atexit
import os
import shutil
import socket
import tempfile
import time

from tailrace.errors import ClusterError
from tailrace.local import START_TIMEOUT_S, Process
from tailrace.pool.folder import POLL_S, PoolFolder
from tailrace.protocol.control.memory import parse_limit
from tailrace.protocol.scopes import Closable


class LocalPool(Closable):
    def __init__(self, members: int = 8, workers: int = 2, memory_limit: float | str | None = None) -> None:
        """It has room for so many `members` at once. `memory_limit` is each worker's."""
        if members < 1 or workers < 1:
            raise ValueError(f"a pool cannot have {members} members of {workers} workers")
        limit_bytes = None if memory_limit is None else parse_limit(str(memory_limit))
        self.address, self._owner = tempfile.mkdtemp(prefix="tailrace-"), os.getpid()
        (folder := PoolFolder(self.address)).lay_out()
        options = {"places": members * workers, "workers": workers, "memory_limit_bytes": limit_bytes}
        self.agent = Process("pool.agent", {"address": self.address, **options}, self.address)
        atexit.register(self.close)
        try:
            deadline = time.monotonic() + START_TIMEOUT_S
            while not folder.machine_file(socket.gethostname()).exists():
                self.agent.check()
                if time.monotonic() > deadline:
                    raise ClusterError(f"the pool has not started after {START_TIMEOUT_S:g} s")
                time.sleep(POLL_S)
        except BaseException:
            self.close()
            raise

    def close(self) -> None:
        if os.getpid() == self._owner:  # Otherwise a forked child is leaving, and its parent goes on.
            atexit.unregister(self.close)
            self.agent.kill()
            shutil.rmtree(self.address, ignore_errors=True)

    def __repr__(self) -> str:
        return f"LocalPool({self.address!r})"
