"""Two connections on loopback, with a relay between them that sees every byte and may change it."""

import asyncio
from contextlib import asynccontextmanager, suppress
from types import SimpleNamespace

from tailrace.net import contact
from tailrace.net.channel import USES as RANKS_USES
from tailrace.net.channel import Channel
from tailrace.net.connection import Connection
from tailrace.net.pump import Pump
from tailrace.protocol.state_machine import Use
from tests.system import PATIENCE_S

USES = [use for use in Use if use is not Use.GATEWAY]
"""Those of the links that carry frames."""


class Events(asyncio.Queue):
    """A connection's listener. It queues each frame, and the reason if the link is lost."""

    def received(self, message, payload):
        self.put_nowait((message, bytes(payload)))

    def opened(self):
        pass

    def lost(self, reason, ending):
        self.put_nowait(reason)


class Direction:
    """One way through the relay. It flips a bit at each of these offsets, counted over all connections."""

    def __init__(self, *flips):
        self.flips, self.seen = flips, bytearray()

    def change(self, data: bytes) -> bytes:
        start, changed = len(self.seen), bytearray(data)
        self.seen += data
        for offset in self.flips:
            if start <= offset < len(self.seen):
                changed[offset - start] ^= 8
        return changed


async def pump(reader: asyncio.StreamReader, writer: asyncio.StreamWriter, change) -> None:
    with suppress(OSError, RuntimeError):
        while data := await reader.read(1 << 20):
            writer.write(change(data))
            await writer.drain()
    writer.close()


@asynccontextmanager
async def wire(use=Use.PLAIN, up=None, down=None, name="peer", names=("peer",)):
    """Yields the `dialler`, the connections that were `accepted`, and the events `near` and `far`."""
    near, far, accepted = Events(), Events(), []
    threads = Pump()
    up, down = up or Direction(), down or Direction()

    def accept():
        accepted.append(made := Connection(far, "token", dialled=False))
        made.names, made.pump = names, threads
        return made

    async def relay(from_dialler, to_dialler):
        from_peer, to_peer = await asyncio.open_connection(*server.sockets[0].getsockname())
        await asyncio.gather(pump(from_dialler, to_peer, up.change), pump(from_peer, to_dialler, down.change))

    server = await asyncio.get_running_loop().create_server(accept, "127.0.0.1")
    middle = await asyncio.start_server(relay, "127.0.0.1")
    dialler = (Channel if use in RANKS_USES else Connection)(near, "token", dialled=True, use=use)
    try:
        async with asyncio.timeout(PATIENCE_S):
            await dialler.open(contact.join(*middle.sockets[0].getsockname()), name)
            yield SimpleNamespace(dialler=dialler, accepted=accepted, near=near, far=far)
    finally:
        for part in (dialler, *accepted, middle, server, threads):
            part.close()
