"""Questions and answers, over connections that are kept for the next question."""

import asyncio
from collections import defaultdict
from functools import partial
from typing import TypeVar

from tailrace.errors import ClusterError
from tailrace.net.connection import Connection
from tailrace.net.locator import Locator
from tailrace.protocol.state_machine import SCHEDULER, TICK_S, Ending, Message, Payload, Use
from tailrace.protocol.timeouts import TIMEOUTS

M = TypeVar("M", bound=Message)
PATIENCE_S = TIMEOUTS.suspect * TICK_S


class _UnreachedError(ClusterError):
    """The connection never opened, so the peer has not seen the question."""


class _Channel:
    def __init__(self, token: str, use: Use) -> None:
        self.connection = Connection(self, token, dialled=True, use=use)
        self.answer: asyncio.Future[tuple[Message, Payload] | str] = (
            asyncio.get_running_loop().create_future()
        )

    def received(self, message: Message, payload: Payload) -> None:
        if not self.answer.done():
            self.answer.set_result((message, payload))

    def opened(self) -> None:
        pass

    def lost(self, reason: str, ending: Ending) -> None:
        if not self.answer.done():
            self.answer.set_result(reason)


class Caller:
    """Sends questions to the scheduler and the workers. It must be used from one event loop."""

    def __init__(self, scheduler: str) -> None:
        self._locator = Locator(scheduler, longest_pause_s=0)  # Clients are few, and a user is waiting.
        self._token = ""
        self._idle: dict[str, list[_Channel]] = defaultdict(list)
        self._closed = False

    async def ask(
        self,
        address: str,
        question: Message,
        kind: type[M],
        payload: Payload = b"",
        patience_s: float = PATIENCE_S,
    ) -> tuple[M, Payload]:
        """Raises ClusterError if the link breaks, or if no byte comes for `patience_s`."""
        if self._closed:
            raise ValueError("the client is closed")
        ask_at = partial(self._ask_at, address, question, payload, patience_s)
        if address != SCHEDULER:
            answer, load = await ask_at(address)
        else:
            known = await self._locator.find()
            self._token = known.token
            try:
                answer, load = await ask_at(known.address)
            except _UnreachedError as error:
                if (found := await self._locator.find_again()) == known:
                    raise ClusterError(self._locator.explain(str(error))) from None
                self._token = found.token
                answer, load = await ask_at(found.address)
        assert isinstance(answer, kind)
        return answer, load

    def forget(self, keep: set[str]) -> None:
        for address in self._idle.keys() - keep:
            for channel in self._idle.pop(address):
                channel.connection.close()

    def close(self) -> None:
        self._closed = True
        self.forget(set())

    async def _ask_at(
        self, address: str, question: Message, payload: Payload, patience_s: float, target: str
    ) -> tuple[Message, Payload]:
        """Uses an idle connection to `address`, or else dials `target`."""
        channel, opening = self._reuse(address), None
        if channel is None:
            channel = _Channel(self._token, Use.SCHEDULER_LINK if address == SCHEDULER else Use.PLAIN)
            opening = asyncio.create_task(channel.connection.open(target))
        try:
            channel.connection.send(question, payload)
            channel.connection.drain()
            while not (await asyncio.wait([channel.answer], timeout=patience_s))[0]:
                if not channel.connection.heard:
                    channel.lost(f"no answer came within {patience_s:g} s", Ending.UNKNOWN)
                channel.connection.heard = False
            answer = channel.answer.result()
            if isinstance(answer, str):
                raise (ClusterError if channel.connection.proven else _UnreachedError)(answer)
        except BaseException:
            channel.connection.close()
            if opening:
                opening.cancel()
            raise
        channel.answer = asyncio.get_running_loop().create_future()
        self._idle[address].append(channel)
        if self._closed:
            self.close()
        return answer

    def _reuse(self, address: str) -> _Channel | None:
        while self._idle[address]:
            channel = self._idle[address].pop()
            if not channel.answer.done():  # It is done if the link broke while idle.
                channel.connection.heard = False
                return channel
        return None
