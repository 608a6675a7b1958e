"""A test of a worker's link, over loopback."""

import asyncio

import uvloop

from tailrace.net import contact
from tailrace.net.connection import Connection
from tailrace.worker.ingest.intake import Intake
from tailrace.worker.ingest.link_test import PADDING, LinkTest


class SlowPeer(asyncio.Event):
    """It answers only the first request, and is set once the link has ended."""

    def __init__(self):
        super().__init__()
        self.connection = Connection(self, "token", dialled=False)

    def received(self, message, payload):
        if self.connection.traffic.messages_in == 1:
            self.connection.send(message, PADDING)
            self.connection.drain()

    def opened(self):
        pass

    def lost(self, reason, ending):
        self.set()


def test_a_test_of_a_slow_link_ends_although_the_worker_never_looks_at_it_again():
    """A worker does not, from the end of an epoch until the next has reached a step."""

    async def measure():
        peer, test = SlowPeer(), LinkTest(Intake({}), "token")
        server = await asyncio.get_running_loop().create_server(lambda: peer.connection, "127.0.0.1")
        await test.connection.open(contact.join(*server.sockets[0].getsockname()))
        await asyncio.wait_for(peer.wait(), 30)
        server.close()
        return test.bytes_per_s

    assert uvloop.run(measure()) is not None
