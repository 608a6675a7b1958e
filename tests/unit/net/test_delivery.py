"""The native thread hands a rank's messages over in batches."""

import asyncio
from types import SimpleNamespace

from tailrace.net import _sender, frames
from tailrace.net.channel import Channel
from tailrace.protocol.wire.messages import Beat, Ping, Proceed


def test_an_error_in_one_message_drops_no_other(monkeypatch):
    received, errors = [], []

    def receive(message, payload):
        received.append(type(message))
        if type(message) is Beat:
            raise ZeroDivisionError

    async def collect():
        channel = Channel.__new__(Channel)
        channel._loop, channel.queue = asyncio.get_running_loop(), None
        channel._loop.set_exception_handler(lambda _, context: errors.append(type(context["exception"])))
        channel._allowed, channel._dialled = set(), True
        channel.traffic, channel._listener = SimpleNamespace(messages_in=0), SimpleNamespace(received=receive)
        channel._frames = frames.FrameReader(channel._deliver)
        channel.collect()

    mail = b"".join(frames.head(message, 0) for message in (Ping(), Beat(), Proceed()))
    monkeypatch.setattr(_sender, "collect", lambda _: (mail, -1))
    asyncio.run(collect())
    assert (received, errors) == ([Ping, Beat, Proceed], [ZeroDivisionError])
