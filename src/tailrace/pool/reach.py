"""Whether this machine reaches the pool's others. Its file in the folder shows only that it is alive.

Each agent holds a port without listening on it. A refusal shows that the network leads there, even while
that agent is paused.
"""

import asyncio
import socket
import time
from collections.abc import Sequence

from tailrace.net import contact, loops
from tailrace.net.system import hosts
from tailrace.pool.folder import SILENT_S, PoolFolder
from tailrace.pool.seating import PoolMachine
from tailrace.protocol.scopes import Closable

PATIENCE_S = 2.0


class NetworkWatch(Closable):
    def __init__(self, pool: PoolFolder, machine: str, host: str) -> None:
        self._pool, self._machine, self._port = pool, machine, loops.reserve(host, 0)
        self.address = contact.join(hosts.advertised(host, socket.gethostname()), self._port.getsockname()[1])
        self.reaches_most = self.is_cut_off = False
        self.unreached: list[str] = []
        self._doubted_since: float | None = None

    def look(self) -> None:
        machines = self._pool.machines(self._pool.machine_file(self._machine).stat().st_mtime)
        others = [own for own in machines if own.address and own.name != self._machine]
        self.unreached = loops.call(_unreached(others))
        self.judge(others, len(others) - len(self.unreached), time.monotonic())

    def judge(self, others: Sequence[PoolMachine], reached: int, now: float) -> None:
        """It is cut off only if most machines reach each other, since it may otherwise be the sound one."""
        self.reaches_most = 2 * (1 + reached) > 1 + len(others)
        if self.reaches_most or not any(own.reaches_most for own in others):
            self._doubted_since = None
        elif self._doubted_since is None:
            self._doubted_since = now
        self.is_cut_off = self._doubted_since is not None and now >= self._doubted_since + SILENT_S

    def close(self) -> None:
        self._port.close()


async def _unreached(machines: Sequence[PoolMachine]) -> list[str]:
    answers = await asyncio.gather(*(_reaches(*contact.split(own.address)) for own in machines))
    return [own.name for own, is_reached in zip(machines, answers, strict=True) if not is_reached]


async def _reaches(host: str, port: int) -> bool:
    try:
        async with asyncio.timeout(PATIENCE_S):
            _, writer = await asyncio.open_connection((await loops.resolve(host))[0], port)
    except OSError as error:
        return isinstance(error, ConnectionRefusedError)
    writer.close()
    return True
