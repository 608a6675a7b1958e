"""What a client knows of the cluster. It asks the scheduler only when that has gone out of date."""

import asyncio
import time
from contextlib import suppress
from typing import TypeVar

from msgspec.structs import replace

from tailrace.client import deadlines
from tailrace.errors import ClusterError
from tailrace.net import contact
from tailrace.net.calls import PATIENCE_S, Caller, HungUpError
from tailrace.net.waiting import Waiting, logger
from tailrace.protocol.control.placement import Placement
from tailrace.protocol.control.run_state import RunState
from tailrace.protocol.state.legs import NO_LEG, Leg
from tailrace.protocol.state_machine import SCHEDULER, TICK_S, Message, Payload
from tailrace.protocol.wire import documents
from tailrace.protocol.wire import messages as m
from tailrace.protocol.wire.campaign_messages import Propose
from tailrace.protocol.wire.documents import Document, Run

M = TypeVar("M", bound=Message)
LAST_QUESTION_S = 0.5
"""How long a call that has timed out still waits to learn why."""
MOST_HANGUPS = 3
"""A job is not sent again once so many schedulers have ended while they had it."""


class Directory:
    def __init__(self, scheduler: str, timeout_s: float) -> None:
        self.caller = Caller(scheduler)
        self.placement = Placement()
        self.timeout_s = timeout_s
        self._scheduler = scheduler
        self._run: Run | None = None

    @property
    def _question(self) -> m.Describe:
        return m.Describe(self.placement.version if self.placement.epoch else None)

    async def ask(
        self, question: Message, kind: type[M], payload: Payload = b"", patience_s: float = PATIENCE_S
    ) -> tuple[M, Payload]:
        """Asks the scheduler, again and again until the client's timeout or the call's."""
        deadline, waiting = time.monotonic() + self.timeout_s, Waiting()
        hangups = 0
        while True:
            patience_s = min(patience_s, max(PATIENCE_S, deadlines.left_s()))
            try:
                return await self.caller.ask(SCHEDULER, question, kind, payload, patience_s)
            except ClusterError as error:
                hangups += isinstance(error, HungUpError) and isinstance(question, m.Submit | Propose)
                if hangups == MOST_HANGUPS:
                    raise ClusterError(
                        f"{hangups} schedulers in turn ended as they took this job on"
                    ) from None
                deadlines.raise_if_late(f"the scheduler at {self._scheduler} ({error})")
                if time.monotonic() >= deadline:
                    await self._raise_if_cluster_waits()
                    raise ClusterError(
                        f"no scheduler at {self._scheduler} after {self.timeout_s:g} s: {error}"
                    ) from None
                waiting.note(f"the scheduler at {self._scheduler}: {error}")
            await asyncio.sleep(TICK_S)

    async def describe(self) -> m.Overview:
        question = self._question
        return self._remember(question, (await self.ask(question, m.Overview))[0])

    async def run_state(self) -> RunState:
        question = self._question
        overview, _ = await self.ask(replace(question, with_run_state=True), m.Overview)
        return self._remember(question, overview).run_state or RunState()

    async def present_placement(self) -> Placement:
        await self.present_overview()
        return self.placement

    async def present_overview(self) -> m.Overview:
        """Waits if a new scheduler has yet to learn the jobs from its workers."""
        deadline, waiting = time.monotonic() + self.timeout_s, Waiting()
        while (overview := await self.describe()).is_learning:
            deadlines.raise_if_late(overview.waiting_for)
            if time.monotonic() >= deadline:
                raise ClusterError(f"the cluster is still waiting for {overview.waiting_for}")
            waiting.note(overview.waiting_for)
            await asyncio.sleep(TICK_S)
        return overview

    async def describe_once(self, with_run_state: bool = False) -> m.Overview:
        question = self._question
        asked = replace(question, with_run_state=with_run_state)
        return self._remember(question, (await self.caller.ask(SCHEDULER, asked, m.Overview))[0])

    async def refresh(self) -> None:
        """Asks the scheduler once. While it is away, the workers still serve the programs that are known."""
        with suppress(ClusterError):
            await self.describe_once()

    async def describe_run(self) -> m.Overview:
        """Like `describe`, but a run that its first rank has left is never open.

        That rank's primary knows of it before `Bridge.close` returns, and the scheduler only afterwards.
        """
        overview = await self.describe()
        if overview.open_run and overview.open_run == self.placement.run:
            with suppress(ClusterError):
                if (await self.probe_root()).ending_run == overview.open_run:
                    return replace(overview, open_run=NO_LEG, waiting_for="the next run")
        return overview

    async def stop_cluster(self, if_version: tuple[int, int] | None = None) -> bool:
        """The scheduler tells the workers that it has a link to. Each is also told directly, and awaited.

        Returns whether the cluster has stopped. `if_version` is as in `Stop`.
        """
        await self.describe()
        workers = [*self.placement.members, *self.placement.benched, *self.placement.absent]
        # Once the workers have stopped, a silent one cannot be told from the others.
        probes = (self.probe(worker.address) for worker in workers)
        answers = await asyncio.gather(*probes, return_exceptions=True)
        reply, _ = await self.ask(m.Stop(if_version=if_version), m.Reply, patience_s=self.timeout_s)
        if reply.refusal and if_version:
            return False
        await asyncio.gather(*(self._stop_worker(worker.address) for worker in workers))
        for worker, answer in zip(workers, answers, strict=True):
            if not isinstance(answer, m.WorkerStats):
                logger.warning("Worker %s is silent, and may not have stopped.", worker.name)
        if reply.refusal:
            raise ClusterError(reply.refusal)
        return True

    async def _stop_worker(self, address: str) -> None:
        with suppress(ClusterError):  # It gives no answer, and its link closes as it ends.
            await self.caller.ask(address, m.Stop(), m.Reply)

    async def probe(self, address: str) -> m.WorkerStats:
        return (await self.caller.ask(address, m.Probe(), m.WorkerStats))[0]

    async def has_living_worker(self) -> bool:
        """Waits for no scheduler. Without one, the workers are those that the contact file's log names."""
        await self.refresh()
        noted = contact.read_workers(known) if (known := self.caller.locator.known) else []
        for probe in asyncio.as_completed([*map(self.probe, {*noted, *self.caller.workers})]):
            with suppress(ClusterError):
                await probe
                return True
        return False

    async def probe_root(self) -> m.WorkerStats:
        """Asks the first rank's primary, which is the first to get each run state."""
        return await self.probe(self.placement.members[self.placement.root].address)

    async def fetch(self, name: str, kind: type[Document]) -> Document:
        _, packed = await self.ask(m.Fetch(name), m.Fetched)
        if not packed:
            raise ClusterError("the cluster no longer retains this job or its run")
        return documents.unpack(packed, kind)

    async def run(self, run_id: Leg) -> Run:
        """Returns a run's document.

        The latest is cached, because it is large: it has a block for every rank.
        """
        if self._run is None or self._run.id != run_id:
            self._run = await self.fetch(str(run_id), Run)
        return self._run

    async def _raise_if_cluster_waits(self) -> None:
        """A scheduler answers a request only once workers have acted on it, so its silence may be theirs."""
        try:
            overview = await asyncio.wait_for(self.describe_once(), LAST_QUESTION_S)
        except (ClusterError, TimeoutError):
            return
        if overview.waiting_for:
            raise ClusterError(f"the cluster is still waiting for {overview.waiting_for}") from None

    def _remember(self, question: m.Describe, overview: m.Overview) -> m.Overview:
        """A new cluster's epochs may be lower, so versions only order answers that overtook each other."""
        was_overtaken = question != self._question
        if overview.placement and not (
            was_overtaken and overview.placement.version <= self.placement.version
        ):
            self.placement = overview.placement
            self.caller.locator.others = self.placement.schedulers
            self.caller.workers = [member.address for member in self.placement.members]
            self.caller.forget({SCHEDULER, *self.caller.workers})
        return overview
