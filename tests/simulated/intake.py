"""A model of a worker's grants and its pump, for a world whose ranks share each worker's link.

A worker's bytes go to the highest priority and then the earliest step, also in the middle of another tile.
Tiles reach the store in batches, and a link that waits for a grant counts as heard.
"""

from collections import defaultdict, deque

from tailrace.protocol.state_machine import Ending, Use
from tailrace.protocol.wire.messages import TileCopy

BATCH_S = 0.02


class SharedLinks:
    def __init__(self, world, bytes_per_s):
        self.world, self.bytes_per_s = world, bytes_per_s
        self._waiting = defaultdict(deque)
        """By a worker's end of a bulk link: the messages that wait, and the bytes that each lacks."""
        self._post, world._post = world._post, self._enqueue
        world.after(BATCH_S, self._pump)

    def _enqueue(self, end, item):
        is_tile = end.other.use is Use.BULK and type(item) is tuple and isinstance(item[0], TileCopy)
        if isinstance(item, Ending):
            self._waiting.pop(end, None)
        if is_tile or end in self._waiting:
            self._waiting[end].append([item, len(item[1]) if is_tile else 0])
        else:
            self._post(end, item)

    def _pump(self):
        self.world.after(BATCH_S, self._pump)
        budgets = defaultdict(lambda: self.bytes_per_s * BATCH_S)
        for end in sorted(filter(self._is_flowing, self._waiting), key=self._turn):
            end.node.heard.add(end.link)
            queue = self._waiting[end]
            while queue:
                granted_bytes = min(queue[0][1], budgets[end.node])
                budgets[end.node] -= granted_bytes
                queue[0][1] -= granted_bytes
                if queue[0][1]:
                    break
                self._post(end, queue.popleft()[0])
            if not queue:
                del self._waiting[end]

    def _is_flowing(self, end):
        """A rank that holds the GIL still obeys its grants."""
        worker, rank = end.node, end.other.node
        is_open = worker.alive and rank.alive and worker.ends.get(end.link) is end
        return is_open and not (worker.paused or self.world._are_apart(worker, rank))

    def _turn(self, end):
        key = self._waiting[end][0][0][0].key
        return -end.node.machine.view.priority_of(key), key.step
