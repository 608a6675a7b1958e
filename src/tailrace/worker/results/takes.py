"""The analysts' open requests for items, such as the shards of a capture or a stream.

The store does nothing else while it encrypts an answer. So only about one slice leaves after each batch of
events, however many readers there are, and an alert's messages pass between the slices.
"""

from tailrace.protocol.state_machine import Link, Machine
from tailrace.protocol.timeouts import TIMEOUTS
from tailrace.protocol.wire import messages as m
from tailrace.worker.storage.replicas import Replicas
from tailrace.worker.view import View

SLICE_BYTES = 2 << 20


class Takes:
    def __init__(self, machine: Machine, replicas: Replicas) -> None:
        self._machine, self._replicas = machine, replicas
        self._open: dict[Link, tuple[m.Take, int]] = {}
        """By link, the request and the tick on which it came, oldest first."""

    def enter(self, link: Link, take: m.Take) -> None:
        self._open[link] = take, self._machine.ticks

    def closed(self, link: Link) -> None:
        self._open.pop(link, None)

    def answer(self, view: View) -> None:
        sent_bytes = 0
        for link, (take, asked_at) in list(self._open.items()):
            if sent_bytes >= SLICE_BYTES:
                self._machine.delegate(lambda: None)  # That starts the next batch, even if no event comes.
                return
            if take.epoch in (None, view.epoch) and (item := self._replicas.get(take.key)):
                payload = memoryview(item.payload)[take.offset : take.stop][:SLICE_BYTES]
                self._machine.send(link, m.Slice(item.copy, len(item.payload)), payload)
                sent_bytes += len(payload)
            elif take.epoch == view.epoch and self._machine.ticks - asked_at < TIMEOUTS.beat:
                continue
            else:
                self._machine.send(link, m.Slice(None, complete_in=view.complete_in))
            del self._open[link]
