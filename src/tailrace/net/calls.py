"""Questions and answers, over connections that are kept for the next question."""

import asyncio
from collections import defaultdict
from typing import TypeVar

from tailrace.errors import ClusterError
from tailrace.net import contact
from tailrace.net.connection import Connection
from tailrace.protocol.machine import SCHEDULER, SUSPECT_TICKS, TICK_S, Message, Payload

M = TypeVar("M", bound=Message)
PATIENCE_S = SUSPECT_TICKS * TICK_S


class _Line:
    def __init__(self, token: str) -> None:
        self.connection = Connection(self, token, dialled=True)
        self.answer: asyncio.Future[tuple[Message, Payload] | str] = (
            asyncio.get_running_loop().create_future()
        )

    def received(self, message: Message, payload: Payload) -> None:
        if not self.answer.done():
            self.answer.set_result((message, payload))

    def lost(self, reason: str) -> None:
        if not self.answer.done():
            self.answer.set_result(reason)


class Caller:
    """Lives on one event loop."""

    def __init__(self, scheduler: str) -> None:
        self._scheduler = scheduler
        self._token = ""
        self._idle: dict[str, list[_Line]] = defaultdict(list)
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
        line, opening = self._reuse(address), None
        if line is None:
            target = address
            if address == SCHEDULER:
                found = contact.read(self._scheduler)
                target, self._token = found.address, found.token
            line = _Line(self._token)
            opening = asyncio.create_task(line.connection.open(target))
        try:
            line.connection.send(question, payload)
            line.connection.drain()
            while not (await asyncio.wait([line.answer], timeout=patience_s))[0]:
                if not line.connection.heard:
                    raise ClusterError(f"no answer came within {patience_s:g} s")
                line.connection.heard = False
            answer = line.answer.result()
            if isinstance(answer, str):
                raise ClusterError(answer)
        except BaseException:
            line.connection.close()
            if opening:
                opening.cancel()
            raise
        line.answer = asyncio.get_running_loop().create_future()
        self._idle[address].append(line)
        if self._closed:
            self.close()
        assert isinstance(answer[0], kind)
        return answer[0], answer[1]

    def forget(self, keep: set[str]) -> None:
        for address in self._idle.keys() - keep:
            for line in self._idle.pop(address):
                line.connection.close()

    def close(self) -> None:
        self._closed = True
        self.forget(set())

    def _reuse(self, address: str) -> _Line | None:
        while self._idle[address]:
            line = self._idle[address].pop()
            if not line.answer.done():  # It is done if the link broke while idle.
                line.connection.heard = False
                return line
        return None
