"""A connection, over loopback."""

import asyncio

import numpy as np
import pytest
import uvloop

from tailrace.net import contact
from tailrace.net.connection import Connection
from tailrace.protocol.messages import Beat


class Inbox(asyncio.Queue):
    def received(self, message, payload):
        self.put_nowait((len(payload), payload[-1]))

    def opened(self):
        pass

    def lost(self, reason, ending):
        self.put_nowait(reason)


@pytest.mark.parametrize(("count", "size_bytes"), [(48, 48_000_000), (1, 2_200_000_000)])
def test_more_than_2_gib_can_be_queued_at_once(count, size_bytes):
    """As when a worker hands three steps of sixteen ranks to its standby."""
    payload, room = np.zeros((2, size_bytes), np.uint8)
    payload[-1] = 7

    async def exchange():
        inbox = Inbox()
        server = await asyncio.get_running_loop().create_server(
            lambda: Connection(inbox, "token", dialled=False, allocate=lambda *_: room.data), "127.0.0.1"
        )
        sender = Connection(inbox, "token", dialled=True)
        for _ in range(count):
            sender.send(Beat(), payload.data)
        await sender.open(contact.join(*server.sockets[0].getsockname()))
        for _ in range(count):
            assert await inbox.get() == (size_bytes, 7)
        sender.close()
        server.close()

    uvloop.run(exchange())
