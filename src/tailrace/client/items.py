"""Reads an item from whichever of its holders has it, one slice at a time."""

from msgspec.structs import replace

from tailrace.client.directory import Directory
from tailrace.errors import ClusterError
from tailrace.net.frames import Allocate, allocate
from tailrace.protocol.state_machine import Message
from tailrace.protocol.wire import messages as m


class ItemLostError(Exception):
    """Every copy that exists is in its place, and neither holder has the item."""


class ItemReader:
    def __init__(self, directory: Directory) -> None:
        self._directory = directory
        self.silent: set[str] = set()
        """The addresses of workers that have failed to answer, which are asked last."""

    async def read(
        self, take: m.Take, holders: list[int], allocate: Allocate = allocate
    ) -> tuple[m.ItemCopy, memoryview] | None:
        """Returns the item and a span of its payload, or None if no holder has it at the moment.

        `holders` are indices into the members of the directory's placement.
        """
        placement, lacking = self._directory.placement, 0
        addresses = [placement.members[holder].address for holder in holders]
        for address in sorted(addresses, key=self.silent.__contains__):
            try:
                answer, payload = await self._read_from(address, take, allocate)
            except ClusterError:
                self.silent.add(address)
                continue
            if answer.copy:
                return answer.copy, payload
            lacking += answer.complete_in == placement.epoch
        if lacking == len(addresses):
            raise ItemLostError
        return None

    async def _read_from(self, address: str, take: m.Take, allocate: Allocate) -> tuple[m.Slice, memoryview]:
        payload, filled = memoryview(b""), 0

        def place_for_slice(answer: Message, size_bytes: int) -> memoryview:
            nonlocal payload, filled
            assert isinstance(answer, m.Slice)
            payload = payload or allocate(answer, len(range(answer.size_bytes)[take.offset : take.stop]))
            filled += size_bytes
            return payload[filled - size_bytes : filled]

        while True:
            rest = replace(take, offset=take.offset + filled)
            answer, _ = await self._directory.caller.ask(address, rest, m.Slice, allocate=place_for_slice)
            if not answer.copy or filled == len(payload):
                return answer, payload
