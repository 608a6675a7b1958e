"""Questions and answers, over connections that are kept for the next question."""

import asyncio
import random
from collections import defaultdict
from collections.abc import Awaitable, Callable
from functools import partial
from typing import Any, TypeVar

from tailrace.errors import ClusterError
from tailrace.net import frames
from tailrace.net.connection import Connection
from tailrace.net.contact import Contact
from tailrace.net.locator import FIRST_PAUSE_S, Locator
from tailrace.net.waiting import logger
from tailrace.protocol.state_machine import SCHEDULER, TICK_S, Ending, Message, Payload, Use
from tailrace.protocol.timeouts import TIMEOUTS
from tailrace.protocol.wire.messages import Probe, Stop, WorkerStats

M = TypeVar("M", bound=Message)
PATIENCE_S = TIMEOUTS.suspect * TICK_S
CHECKS = 3
INFORMANTS = 3
"""How many workers at a time are asked where the scheduler is."""


class _UnreachedError(ClusterError):
    """The connection never opened, so the peer has not seen the question."""


class HungUpError(ClusterError):
    """The peer's machine closed the link after the question had been sent."""


class ClusterStopped(Exception):
    """An operator has stopped the cluster. It is no ClusterError, so that nothing is tried again."""


class _Channel:
    def __init__(
        self, token: str, scheduler: Contact | None, gateway: Contact | None, on_stop: Callable[[Stop], None]
    ) -> None:
        self._on_stop = on_stop
        self.scheduler = scheduler
        """The scheduler that it leads to, or None if it leads to a worker."""
        self.gateway = gateway
        """The scheduler that puts it through to that worker, if one does."""
        self.allocate: frames.Allocate = frames.allocate
        """It gives the place for the payload of the next answer."""
        use = Use.SCHEDULER_LINK if scheduler else Use.ANALYST
        self.connection = Connection(
            self, token, dialled=True, use=use, allocate=lambda *asked: self.allocate(*asked)
        )
        self.connection.dials_gateway = gateway is not None
        self.ending = Ending.UNKNOWN
        self.answer: asyncio.Future[tuple[Message, Payload] | str] = (
            asyncio.get_running_loop().create_future()
        )

    async def await_answer(self, patience_s: float) -> None:
        """It counts checks, since a loop that many bridges share may take seconds over one turn."""
        connection = self.connection
        while True:
            bytes_before = connection.traffic.bytes_in
            for _ in range(CHECKS):
                if (await asyncio.wait([self.answer], timeout=patience_s / CHECKS))[0]:
                    return
            if not (connection.heard if connection.proven else connection.traffic.bytes_in > bytes_before):
                self.lost(f"no answer came within {patience_s:g} s", Ending.UNKNOWN)
            connection.heard = False

    def received(self, message: Message, payload: Payload) -> None:
        if isinstance(message, Stop):
            self._on_stop(message)
            self.lost("the cluster was stopped", Ending.UNKNOWN)
        elif not self.answer.done():
            self.answer.set_result((message, payload))

    def opened(self) -> None:
        pass

    def lost(self, reason: str, ending: Ending) -> None:
        if not self.answer.done():
            self.ending = ending
            self.answer.set_result(reason)


class Caller:
    """Sends questions to the scheduler and the workers. It must be used from one event loop."""

    def __init__(self, scheduler: str) -> None:
        self.locator = Locator(scheduler, longest_pause_s=0)  # Clients are few, and a user is waiting.
        self.workers: list[str] = []
        """Their addresses, as the cluster has last named them."""
        self._search: asyncio.Future[Any] | None = None
        """The latest round of asking those for the scheduler."""
        self._idle: dict[str, list[_Channel]] = defaultdict(list)
        self._within_reach: set[str] = set()
        """The workers that have answered at their own addresses."""
        self._prefers_gateway = False
        """Whether some worker could be reached only through the scheduler's port."""
        self.is_closed = False
        self.ends_with_cluster = False
        """Whether questions raise ClusterStopped after `tailrace stop`. If not, a new cluster may answer."""
        self.has_ended = False
        self.last_jobs: dict[int, str] = {}
        """As in `Stop`."""

    @property
    def token(self) -> str:
        """The token that it proves to its peers: that of the contact which it has read last."""
        return self.locator.known.token if self.locator.known else ""

    async def ask(
        self,
        address: str,
        question: Message,
        kind: type[M],
        payload: Payload = b"",
        patience_s: float = PATIENCE_S,
        allocate: frames.Allocate = frames.allocate,
    ) -> tuple[M, Payload]:
        """Raises ClusterError if the link breaks, or if no byte comes for `patience_s`."""
        if self.is_closed:
            raise ValueError("the client is closed")
        if self.has_ended:
            raise ClusterStopped
        ask_at = partial(self._ask_at, address, question, payload, patience_s, allocate)
        if address != SCHEDULER:
            answer, load = await self._ask_worker(address, partial(ask_at, None))
        else:
            answer, load = await self._ask_scheduler(ask_at)
        assert isinstance(answer, kind)
        return answer, load

    def forget(self, keep: set[str]) -> None:
        for address in self._idle.keys() - keep:
            for channel in self._idle.pop(address):
                channel.connection.close()

    def close(self) -> None:
        self.is_closed = True
        self.forget(set())

    def _note_stop(self, stop: Stop) -> None:
        self.last_jobs, self.has_ended = stop.jobs, self.ends_with_cluster

    async def _ask_scheduler(
        self, ask_at: Callable[[Contact], Awaitable[tuple[Message, Payload]]]
    ) -> tuple[Message, Payload]:
        """Tries each address at which the scheduler may be, until one is reached."""
        known, errors = await self.locator.find(), dict[Contact, str]()
        self.locator.watch()
        while known not in errors:
            try:
                return await ask_at(known)
            except _UnreachedError as error:
                errors[known] = str(error)
            if {tried.address for tried in errors}.issuperset(self.locator.others):
                await self._search_for_scheduler()
            self.locator.pass_over(known)
            known = await self.locator.find_again()
        raise ClusterError(self.locator.explain(errors[max(errors, key=self.locator.is_given)]))

    async def _search_for_scheduler(self) -> None:
        """Only the workers know of a scheduler on a new port. A slow one's answer serves a later question."""
        if self.workers and (self._search is None or self._search.done()):
            asked = random.SystemRandom().sample(self.workers, min(INFORMANTS, len(self.workers)))
            self._search = asyncio.gather(*map(self._learn_schedulers, asked), return_exceptions=True)
            await asyncio.wait([self._search], timeout=FIRST_PAUSE_S)

    async def _learn_schedulers(self, worker: str) -> None:
        stats, _ = await self.ask(worker, Probe(with_run_state=False), WorkerStats)
        self.locator.others = list(dict.fromkeys([*self.locator.others, *stats.schedulers]))

    async def _ask_worker(
        self, address: str, ask: Callable[[Contact | None], Awaitable[tuple[Message, Payload]]]
    ) -> tuple[Message, Payload]:
        """Tries the worker's own address and the scheduler's gateway, the likelier one first."""
        if address in self._within_reach:
            gateways: list[Contact | None] = [None]
        else:
            gateways = [self.locator.known, None] if self._prefers_gateway else [None, self.locator.known]
        reason = ""
        for gateway in gateways:
            try:
                answer = await ask(gateway)
            except _UnreachedError as error:
                reason = reason if gateway else str(error)
                continue
            if gateway and not self._prefers_gateway:
                logger.warning("Tailrace reaches the worker at %s only through the scheduler's port", address)
                self._prefers_gateway = True
            elif not gateway:
                self._within_reach.add(address)
            return answer
        raise ClusterError(reason if address in reason else f"{address} cannot be reached: {reason}")

    async def _ask_at(
        self,
        address: str,
        question: Message,
        payload: Payload,
        patience_s: float,
        allocate: frames.Allocate,
        scheduler: Contact | None,
        gateway: Contact | None = None,
    ) -> tuple[Message, Payload]:
        """Asks on an idle connection, or else dials the worker at `address`, or the scheduler."""
        channel, tasks = self._reuse(address, scheduler, gateway), []
        if channel is None:
            channel = _Channel(
                scheduler.token if scheduler else self.token, scheduler, gateway, self._note_stop
            )
            target, name = (scheduler.address, scheduler.name) if scheduler else (address, address)
            opening = channel.connection.open(gateway.address if gateway else target, name)
            tasks.append(asyncio.create_task(opening))
        if scheduler:
            tasks.append(asyncio.create_task(self._end_once_replaced(channel)))
        try:
            channel.allocate = allocate
            channel.connection.send(question, payload)
            channel.connection.drain()
            await channel.await_answer(patience_s)
            answer = channel.answer.result()
            if isinstance(answer, str):
                if channel.connection.proven:
                    raise (HungUpError if channel.ending is Ending.CLOSED else ClusterError)(answer)
                raise _UnreachedError(answer)
        except BaseException:
            channel.connection.close()
            raise
        finally:
            channel.allocate = frames.allocate
            for task in tasks:
                task.cancel()
        channel.answer = asyncio.get_running_loop().create_future()
        self._idle[address].append(channel)
        if self.is_closed:
            self.close()
        return answer

    async def _end_once_replaced(self, channel: _Channel) -> None:
        """A scheduler that is paused or cut off would keep a patient question waiting to the end."""
        while self.locator.known == channel.scheduler:
            await asyncio.sleep(FIRST_PAUSE_S)
            await self.locator.find_again()
        channel.lost("another scheduler has taken its place", Ending.UNKNOWN)

    def _reuse(self, address: str, scheduler: Contact | None, gateway: Contact | None) -> _Channel | None:
        while self._idle[address]:
            channel = self._idle[address].pop()
            if (channel.scheduler, channel.gateway) != (scheduler, gateway):
                channel.connection.close()
            elif not channel.answer.done():  # It is done if the link broke while idle.
                channel.connection.heard = False
                return channel
        return None
