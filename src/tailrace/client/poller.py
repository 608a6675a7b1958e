"""Fetches one analysis' records from its coordinator, or from the standby if that is out of reach."""

import asyncio
import time
from collections.abc import Callable
from contextlib import suppress
from typing import Any

from msgspec import msgpack
from msgspec.structs import replace

from tailrace.client import deadlines
from tailrace.client.directory import Directory
from tailrace.client.feed.sections import lacks_next_leg
from tailrace.errors import ClusterError
from tailrace.net.frames import allocate
from tailrace.net.waiting import Waiting
from tailrace.protocol.control.jobs import FOREVER
from tailrace.protocol.control.placement import Pipeline
from tailrace.protocol.state_machine import TICK_S, Payload
from tailrace.protocol.timeouts import TIMEOUTS
from tailrace.protocol.wire import messages as m

OVERDUE_S = (TIMEOUTS.beat + 1) * TICK_S
"""A coordinator answers within a heartbeat, so after this long it may have been replaced."""


class Poller:
    def __init__(self, directory: Directory, pipeline: Pipeline, timeout_s: float | None) -> None:
        self._directory, self._pipeline, self._timeout_s = directory, pipeline, timeout_s
        self._waiting = Waiting()
        self._avoided = ""
        """The address of the coordinator that last failed to answer."""
        self._asked = ""
        self._trouble = ""
        """Which coordinator has failed to answer and why, until any of them answers."""
        self._began = self._last_contact = time.monotonic()

    def restart_timeout(self) -> None:
        self._began = self._last_contact = time.monotonic()

    async def latest(self) -> int:
        """The step before which every result is written."""
        return (await self.look(FOREVER)).latest or 0

    async def look(self, step: int) -> m.Records:
        """How things stand for a reader at `step`. It waits for a coordinator, but for no result."""
        self.restart_timeout()
        poll = m.Poll(self._pipeline.id, step, wait=False)
        return (await self._ask(poll, lambda answer: answer.latest is not None))[0]

    async def records(
        self, step: int, on_idle: Callable[[bool], object] = lambda _: None
    ) -> tuple[m.Records, Payload]:
        """The next answer that has news for a reader at `step`, with the whole of its values.

        It calls `on_idle` whenever a poll has come to nothing, once `OVERDUE_S` have passed. That is told
        whether the latest answer has called the analysis hung.
        """
        poll = m.Poll(self._pipeline.id, step)
        answer, values = await self._ask(poll, lambda answer: answer.is_news(step), on_idle)
        if len(values) < sum(answer.sizes):
            answer, values = await self._rest_of_value(answer, values)
        return answer, values

    async def _rest_of_value(self, first: m.Records, section: Payload) -> tuple[m.Records, Payload]:
        """Asks for slice after slice. If the value is dropped meanwhile, the answer says so instead."""
        value, filled = allocate(first, first.sizes[0]), 0
        step = first.records[0].watermark.step - 1
        while True:
            value[filled : filled + len(section)] = section
            filled += len(section)
            if filled == len(value):
                return first, value
            self.restart_timeout()
            poll = m.Poll(self._pipeline.id, step, filled)
            answer, section = await self._ask(poll, lambda answer: answer.is_news(step))
            # Records are compared as bytes, because one whose time is NaN does not equal itself.
            if msgpack.encode(answer.records) != msgpack.encode(first.records):
                return replace(answer, records=[], sizes=[], ended=False), b""

    async def _ask(
        self,
        poll: m.Poll,
        suffices: Callable[[m.Records], bool],
        on_idle: Callable[[bool], object] = lambda _: None,
    ) -> tuple[m.Records, Payload]:
        """Polls the pipeline's coordinators, through any failover, until an answer satisfies `suffices`."""
        ask_elsewhere = is_hung = False
        while True:
            coordinators, patience_s = self._coordinators(), TICK_S if ask_elsewhere else OVERDUE_S
            ask_elsewhere = True
            self._asked = coordinators[-1] if coordinators[0] == self._avoided else coordinators[0]
            asking = asyncio.create_task(self._directory.caller.ask(self._asked, poll, m.Records))
            try:
                await asyncio.wait([asking], timeout=patience_s)
                if not asking.done() and await self._standby_takes_over(asking):
                    self._avoided, ask_elsewhere = self._asked, False
                elif asking.done() and not isinstance(asking.exception(), ClusterError):
                    answer, values = asking.result()
                    self._last_contact, ask_elsewhere = time.monotonic(), answer.ask_elsewhere
                    self._trouble, is_hung = "", answer.is_hung
                    if not ask_elsewhere:
                        self._waiting.note("")
                    elif self._asked != coordinators[0]:
                        self._avoided = ""
                    if self._lacks_next_leg(answer):
                        await self._relocate()  # Or the caller would take the leg's end for the run's.
                    if suffices(answer) and not self._lacks_next_leg(answer):
                        return answer, values
                else:
                    self._avoided = self._asked
                    if asking.done() and not self._trouble:
                        self._trouble = f"the worker at {self._asked} ({asking.exception()})"
            finally:
                asking.cancel()
            if ask_elsewhere and self._asked in self._coordinators():
                await self._relocate()
            if time.monotonic() - self._began >= OVERDUE_S:
                on_idle(is_hung)
            deadlines.raise_if_late(self._trouble or f"the workers that hold {self._pipeline.name!r}")
            if self._timeout_s is not None and time.monotonic() - self._began >= self._timeout_s:
                late = f"{self._pipeline.name!r} had no result within {self._timeout_s:g} s"
                raise TimeoutError(f"{late}, waiting for {self._trouble}" if self._trouble else late)

    async def _standby_takes_over(self, asking: asyncio.Task[Any]) -> bool:
        """Waits for an overdue answer, or until the scheduler or the standby says that none will come.

        It asks both, because the scheduler may have been lost with the coordinator.
        """

        async def ask_scheduler() -> None:
            while self._asked in self._coordinators():
                await self._relocate()

        async def ask_standby() -> None:
            look = m.Poll(self._pipeline.id, FOREVER, wait=False)
            while True:
                with suppress(ClusterError):
                    if (standby := self._coordinators()[-1]) != self._asked:
                        answer, _ = await self._directory.caller.ask(standby, look, m.Records)
                        if answer.is_from_coordinator:
                            return
                await asyncio.sleep(TICK_S / 2)

        questions = [asyncio.create_task(ask_scheduler()), asyncio.create_task(ask_standby())]
        try:
            done, _ = await asyncio.wait([asking, *questions], return_when=asyncio.FIRST_COMPLETED)
        finally:
            for question in questions:
                question.cancel()
        for question in done.intersection(questions):
            question.result()
        return questions[1] in done and not asking.done()

    def _lacks_next_leg(self, answer: m.Records) -> bool:
        return lacks_next_leg(self._directory.placement, self._pipeline, answer)

    def _coordinators(self) -> list[str]:
        placement = self._directory.placement
        if (pipeline := placement.pipelines().get(self._pipeline.id)) is None:
            raise ClusterError(f"the cluster no longer retains the job of {self._pipeline.name!r}")
        return [placement.members[coordinator].address for coordinator in pipeline.coordinators]

    async def _relocate(self) -> None:
        directory = self._directory
        epoch = directory.placement.epoch
        try:
            self._waiting.note((await directory.describe_once()).waiting_for or self._trouble)
            self._last_contact = time.monotonic()
        except ClusterError as error:
            if time.monotonic() - self._last_contact > directory.timeout_s:
                raise ClusterError(
                    f"the cluster has been silent for {directory.timeout_s:g} s: {error}"
                ) from None
            self._waiting.note(f"the scheduler: {error}")
        if directory.placement.epoch == epoch:
            await asyncio.sleep(TICK_S / 2)
