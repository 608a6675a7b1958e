"""A seeded network and clock, in place of the shell that runs the production state machines.

Links behave like TCP: ordered, delayed at random, stalled by a cut and resumed when it heals. A link that
is reset or whose process dies drops whatever was still on its way.
"""

import heapq
from collections import deque
from itertools import count

from tailrace.executor.runner import Runner
from tailrace.net import frames
from tailrace.net.connection import CONNECT_TIMEOUT_S
from tailrace.protocol.machine import EXECUTOR, SCHEDULER, TICK_S, Chore, Dial, Machine, Send
from tailrace.protocol.messages import Died

CLOSE = None


class End:
    """One end of a link. `inbox` has what is on its way to it, with the earliest time of arrival."""

    __slots__ = ("due", "inbox", "link", "node", "other", "waking")

    def __init__(self, node, link):
        self.node, self.link, self.other = node, link, None
        self.inbox, self.due, self.waking = deque(), 0.0, False


class Node:
    def __init__(self, world, name, machine, host=None):
        self.world, self.name, self.machine, self.host = world, name, machine, host
        self.alive, self.paused = True, False
        self.ends, self.heard, self.accepted = {}, set(), count(1)
        self.flush_due = False
        self.executors = []
        self.messages = self.bytes = 0

    def __repr__(self):
        return self.name


class Executor(Machine):
    """The production runner, taking a random while over each batch of tasks."""

    def __init__(self, world):
        super().__init__()
        self.world, self.runner, self.busy, self.node = world, Runner(), False, None

    def receive(self, link, message, payload):
        self.runner.receive(message, payload)

    def closed(self, link, ending):
        self.node.alive = False

    def watch(self, heard):
        pass

    def advance(self, now):
        for output in self.runner.take():
            self.send(1, *output)
        if not self.busy and self.runner.next_step() is not None:
            self.busy = True
            self.world.after(self.world.rng.expovariate(1 / self.world.task_s), self._work)

    def _work(self):
        self.busy = False
        if self.node.alive:
            for output in self.runner.work():
                self.send(1, *output)
            self.world.flush(self.node)


class World:
    def __init__(self, rng, delay_s=0.002, task_s=0.002):
        self.rng, self.delay_s, self.task_s = rng, delay_s, task_s
        self.now = 0.0
        self.nodes = {}
        self.cuts = set()
        """Pairs of nodes: nothing gets from the first to the second."""
        self.trace = None
        self._events, self._order = [], count()
        self._stalled = []

    def after(self, delay_s, action, *arguments):
        heapq.heappush(self._events, (self.now + delay_s, next(self._order), action, arguments))

    def run(self, for_s, until=lambda: False):
        """Returns whether `until` came true."""
        end, check_at = self.now + for_s, self.now
        while self._events and self._events[0][0] <= end:
            self.now, _, action, arguments = heapq.heappop(self._events)
            action(*arguments)
            if self.now >= check_at:
                check_at = self.now + TICK_S / 2
                if until():
                    return True
        self.now = end
        return until()

    def start(self, name, machine):
        node = self.nodes[name] = Node(self, name, machine)
        self.after(self.rng.uniform(0, TICK_S), self._tick, node)
        return node

    def kill(self, node, silently=False):
        """A machine that loses power closes no link."""
        node.alive = False
        for end in list(node.ends.values()):
            if not silently:
                self._close(end)
        for executor in node.executors:
            executor.alive = False

    def kill_executor(self, executor):
        executor.alive = False
        for end in list(executor.ends.values()):
            death = Died(executor.machine.runner.next_step(), "was killed", False)
            self._post(end.other, (death, b""))
            self._post(end.other, CLOSE)

    def reset(self, end):
        for side in (end, end.other):
            side.inbox.clear()
            self._post(side, CLOSE)

    def resume(self, node):
        node.paused = False
        self.heal(())

    def heal(self, cuts):
        self.cuts.difference_update(cuts)
        stalled, self._stalled = self._stalled, []
        for end in stalled:
            self.after(self._delay(), self._deliver, end)

    def flush_soon(self, node):
        if not node.flush_due:
            node.flush_due = True
            self.after(self.rng.uniform(0, self.delay_s / 4), self.flush, node)

    def flush(self, node):
        node.flush_due = False
        if not node.alive or node.paused:
            return
        for action in node.machine.flush(self.now):
            if type(action) is Dial:
                self._dial(node, action.link, action.address)
            elif type(action) is Chore:
                self.after(self._delay(), self._do, node, action.work)
            elif (end := node.ends.get(action.link)) is None:
                continue
            elif type(action) is Send:
                message = action.message if end.other.node.host else self._recode(node, end, action.message)
                self._post(end.other, (message, bytes(action.payload)))
            else:
                self._close(end)

    def _do(self, node, work):
        work()
        self.flush(node)

    def _recode(self, node, end, message):
        head = frames.head(message, 0)
        for each in (node, end.other.node):
            each.messages += 1
            each.bytes += len(head)
        return frames.decode(memoryview(head)[frames.PREFIX.size :])

    def _tick(self, node):
        if node.alive:
            self.after(TICK_S, self._tick, node)
            if not node.paused:
                heard, node.heard = node.heard, set()
                node.machine.tick(heard)
                self.flush(node)

    def _dial(self, node, link, address):
        if address == EXECUTOR:
            target = Node(self, f"{node.name}/executor{link}", Executor(self), host=node)
            target.machine.node = target
            node.executors = [each for each in node.executors if each.alive] + [target]
        else:
            target = self.nodes.get("scheduler" if address == SCHEDULER else address)
        mine = node.ends[link] = End(node, link)
        barred = (node, target) in self.cuts or (target, node) in self.cuts
        if target is None or not target.alive or barred:
            mine.other = End(Node(self, "nowhere", None), 0)
            mine.other.other = mine
            self.after(CONNECT_TIMEOUT_S if barred else self._delay(), self._refuse, mine)
            return
        mine.other = theirs = End(target, next(target.accepted))
        theirs.other, target.ends[theirs.link] = mine, theirs

    def _refuse(self, end):
        self._post(end, CLOSE)

    def _close(self, end):
        del end.node.ends[end.link]
        for _ in range(self.rng.randint(0, len(end.other.inbox))):
            end.other.inbox.pop()
        self._post(end.other, CLOSE)

    def _delay(self):
        slow = 30 if self.rng.random() < 0.01 else 1
        return slow * self.rng.uniform(0, self.delay_s)

    def _post(self, end, item):
        local = end.node.host or end.other.node.host
        end.due = max(end.due, self.now + (0 if local else self._delay()))
        end.inbox.append((end.due, item))
        if not end.waking:
            end.waking = True
            self.after(end.due - self.now, self._deliver, end)

    def _deliver(self, end):
        node = end.node
        while end.inbox and node.alive and node.ends.get(end.link) is end:
            due, item = end.inbox[0]
            if due > self.now + 1e-9:
                self.after(due - self.now, self._deliver, end)
                return
            if node.paused or (end.other.node, node) in self.cuts:
                self._stalled.append(end)
                return
            end.inbox.popleft()
            if self.trace:
                self.trace(self.now, end, item)
            if item is CLOSE:
                del node.ends[end.link]
                node.machine.lose(end.link)
            else:
                node.heard.add(end.link)
                node.machine.deliver(end.link, *item)
            self.flush_soon(node)
        end.inbox.clear()
        end.waking = False
