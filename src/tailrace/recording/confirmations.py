"""Tells the cluster that a recorder follows a campaign, and how far it has come.

The cluster keeps what such a recorder has yet to write, even while it is away. An analysis waits once there
is no room for more. Only a recorder that ends on purpose says so, and the job then goes on without it.
"""

import asyncio
import secrets
from collections import defaultdict
from collections.abc import Callable
from contextlib import suppress
from threading import Event, Thread

from tailrace.client.directory import Directory
from tailrace.client.feed.listings import Listing
from tailrace.errors import ClusterError
from tailrace.net import loops
from tailrace.net.calls import ClusterStopped
from tailrace.protocol.state_machine import SCHEDULER, Message
from tailrace.protocol.wire.campaign_messages import Follow, Recorded
from tailrace.protocol.wire.messages import Reply

REPEAT_S = 0.5
"""All is said again after this long, since a message may be lost or a worker be new."""


class Confirmer:
    def __init__(self, directory: Directory, positions: Callable[[], dict[int, tuple[int, int]]]) -> None:
        """`positions` gives those of `Recorded`, and is called from another thread."""
        self._directory, self._positions = directory, positions
        self._name = secrets.token_hex(8)
        self._unknown: Follow | None = None
        """What the scheduler has yet to be told."""
        self._has_news, self._is_stopped = Event(), False
        self._thread = Thread(target=self._run, daemon=True)

    def begin(self, campaign: int, recipes: list[int]) -> None:
        """Returns once the workers know, or the scheduler has failed to say so. `follow` then sees to it."""
        loops.call(self._tell(SCHEDULER, Follow(campaign, recipes, self._name)))
        self._thread.start()

    def follow(self, campaign: Listing, recipes: list[int], written: list[int]) -> None:
        """`written` has the jobs that are wholly on disk, unless the placement says so already."""
        is_known = campaign.recorder == self._name and set(campaign.recorded) >= set(recipes)
        has_news = campaign.is_active and (written or not is_known)
        self._unknown = Follow(campaign.id, recipes, self._name, written) if has_news else None

    def wake(self) -> None:
        self._has_news.set()

    def stop(self) -> None:
        self._is_stopped = True
        self.wake()
        if self._thread.is_alive():
            self._thread.join()

    def end(self, campaign: int) -> None:
        self.stop()
        if not loops.call(self._tell(SCHEDULER, Follow(campaign, []))):
            loops.call(self._tell_workers(Recorded({}, self._name)))

    async def _tell_workers(self, message: Message) -> None:
        members = self._directory.placement.members
        await asyncio.gather(*(self._tell(member.address, message) for member in members))

    def _run(self) -> None:
        while not self._is_stopped:
            self._has_news.clear()
            loops.call(self._tell_all(self._positions()))
            self._has_news.wait(0 if self._is_stopped else REPEAT_S)

    async def _tell_all(self, positions: dict[int, tuple[int, int]]) -> None:
        placement = self._directory.placement
        by_address: dict[str, dict[int, tuple[int, int]]] = defaultdict(dict)
        for pipeline in (pipeline for pipeline in placement.pipelines().values() if pipeline.id in positions):
            for worker in pipeline.coordinators:
                by_address[placement.members[worker].address][pipeline.id] = positions[pipeline.id]
        messages: dict[str, Message] = {address: Recorded(own) for address, own in by_address.items()}
        if unknown := self._unknown:
            messages[SCHEDULER] = unknown
        await asyncio.gather(*map(self._tell, messages, messages.values()))

    async def _tell(self, address: str, message: Message) -> bool:
        """Returns whether it was answered."""
        with suppress(ClusterError, ClusterStopped):
            await self._directory.caller.ask(address, message, Reply)
            return True
        return False
