"""A seeded network and clock, in place of the shell that runs the production state machines.

Links behave like TCP: ordered, delayed at random, stalled by a cut and resumed when it heals. A link that
is reset or whose process dies drops whatever was still on its way. After a long cut each end gives the link
up, unless it is a control link. A worker is soon told when one of those goes unanswered.
The file system is a node too, so a cut can stall the leadership log.

Order holds only within one direction of one link. TCP doubles its wait after each retransmission that fails,
so a link may sleep on after a cut has healed, while newer links work. What it then delivers is old, and its
sender may have closed it or died long ago. `World.delivers_late` draws that after each cut, and `World.hold`
and `World.release` script it.
"""

import heapq
from collections import Counter, deque
from functools import partial
from itertools import count, product
from types import SimpleNamespace

from msgspec.structs import replace

from tailrace.bridge.state_machine import Rank
from tailrace.executor import packing
from tailrace.executor.engine.seats import Seats
from tailrace.executor.runner import Runner
from tailrace.net import frames
from tailrace.net.sockets import PROBE_S
from tailrace.protocol.state_machine import (
    ENGINE,
    EXECUTOR,
    SCHEDULER,
    STAND_IN,
    TICK_S,
    DeferredTask,
    Dial,
    Ending,
    Machine,
    Send,
    Use,
)
from tailrace.protocol.timeouts import EXCUSED_TICKS, PULSES_PER_TICK, TIMEOUTS
from tailrace.protocol.wire import tasks
from tailrace.protocol.wire.messages import (
    Assignment,
    Beat,
    Died,
    Dismissed,
    Probe,
    Stuck,
    TileCopy,
    Unanswered,
)
from tailrace.scheduler.leadership.stand_in import StandIn, WorkersStandIn
from tailrace.scheduler.state_machine import Scheduler
from tailrace.worker.state_machine import Store
from tests.simulated.folder import MemoryFolder

CONNECT_TIMEOUT_S, HANDSHAKE_TIMEOUT_S, KEEPALIVE_S = 3.0, 20.0, 30.0
LONGEST_BACK_OFF_S = 120.0
"""Linux waits at most this long between two retransmissions."""
CLOSE = Ending.CLOSED
OPEN = "open"
"""A link carries these, the other endings, and pairs of a message and a payload."""


def both_ways(some, others):
    """The cuts between two groups of nodes."""
    return {pair[::way] for pair in product(some, others) for way in (1, -1)}


def _between(pairs, sender, receiver):
    """Whether one of these cuts or walls lies on the way."""
    return bool(pairs) and not pairs.isdisjoint(product(sender.keepers, receiver.keepers))


class End:
    """One end of a link. `inbox` has what is on its way to it, with the earliest time of arrival."""

    __slots__ = ("due", "inbox", "link", "node", "other", "quiet_s", "stalled_at", "unsent", "use", "waking")

    def __init__(self, node, link, use=Use.PLAIN):
        self.node, self.link, self.use, self.other = node, link, use, None
        self.unsent, self.stalled_at, self.quiet_s = None, None, 0
        self.inbox, self.due, self.waking = deque(), 0.0, False

    @property
    def is_probed(self):
        """Workers watch the machines of their ranks, and of those that wait in their lobbies."""
        return self.use in (Use.CONTROL_LINK, Use.LOOKUP)


class Node:
    def __init__(self, world, name, machine, host=None):
        self.world, self.name, self.machine, self.host = world, name, machine, host
        self.alive, self.paused, self.powered = True, False, True
        self.ends, self.heard, self.accepted = {}, set(), count(1)
        self.pulses, self.excuses = Counter(), Counter()
        self.is_busy = False
        """Whether a pause holds only its event loop, so that its pulses go on, and it sends excuses."""
        self.flush_due = False
        self.skew_s = 0.0
        """How far its monotonic clock is ahead of the world's."""
        self.executors = []
        self.keepers, self.kept = [self], []
        """A stand-in or a thread shares the cuts and the death of the nodes that keep it."""
        self.messages = self.bytes = 0

    def __repr__(self):
        return self.name


class Thread(Node):
    """A state machine in another's process, with which it is paused."""

    process = None

    @property
    def paused(self):
        return self.process.paused

    @paused.setter
    def paused(self, _):
        pass


class Rebuilding(Machine):
    """What every executor's process does beside its pipelines' tasks: it rebuilds blobs, after a while."""

    ingredients = ()

    def deliver(self, link, message, payload):
        if isinstance(message, tasks.Ingredient):
            self.ingredients += (payload,)
        elif isinstance(message, tasks.Rebuild):
            world = self.world
            world.after(world.rng.expovariate(1 / world.task_s), self._rebuild, message, self.ingredients)
            self.ingredients = ()
        else:
            super().deliver(link, message, payload)

    def _rebuild(self, order, ingredients):
        if self.node.alive and order.answer.pipeline not in self.world.hung:
            packing.rebuild(
                order.recipe, ingredients, memory := memoryview(bytearray(order.recipe.size_bytes))
            )
            self.send(1, order.answer, bytes(memory))
            self.world.flush(self.node)


class Executor(Rebuilding):
    """The production runner, taking a random while over each batch of tasks."""

    def __init__(self, world, node=None, seat=tasks.ONLY_SEAT):
        super().__init__()
        self.world, self.runner, self.busy, self.node, self.seat = world, Runner(), False, node, seat
        self.pipeline, self.loaded_at = None, None

    def receive(self, link, message, payload):
        if isinstance(message, tasks.Load):
            (end,) = self.node.ends.values()
            drivers, place = self.node.host.machine.pipelines.drivers.items(), (end.other.link, self.seat)
            self.pipeline = next((n for n, driver in drivers if (driver.link, driver.seat) == place), None)
            if (self.node.host.name, self.pipeline) in self.world.unfit:
                self.send(1, tasks.Loaded(message.epoch, "module 'halden' is missing"))
                return
            if self.loaded_at is None and (load_s := self.world.pipeline_load_s.get(self.pipeline)):
                self.loaded_at = self.world.now + load_s
                self.world.after(load_s, self.world.flush, self.node)
        if isinstance(message, tasks.Arrived) and message.seats:
            message = replace(message, tiles=message.seats[0][1], seats=[])
        self.runner.receive(message, payload)

    def closed(self, link, ending):
        self.node.alive = False

    def watch(self, heard):
        pass

    def advance(self, now):
        if now < (self.loaded_at or 0):
            return
        for output in self.runner.take():
            self.send(1, *output)
        if not self.busy and self.runner.next_step() is not None:
            self.busy = True
            task_s = self.world.pipeline_task_s.get(self.pipeline, self.world.task_s)
            self.world.after(self.world.rng.expovariate(1 / task_s), self._work, self.world.now, False)

    def _work(self, began, stuck):
        if not self.node.alive:
            return
        hung = self.pipeline in self.world.hung
        if self.seat and (hung or self.pipeline in self.world.pipeline_task_s):
            self.send(1, tasks.Leave())  # It stands for an analyst's code, which no engine would have run.
            self.world.flush(self.node)
            return
        is_stuck = hung and self.world.now - began >= TIMEOUTS.stuck * TICK_S
        if is_stuck != stuck:
            self.send(1, Stuck(is_stuck))
        if hung:
            self.world.after(0.5, self._work, began, is_stuck)
        else:
            self.busy, step = False, self.runner.next_step()
            emitted = self.runner.work()
            if self.pipeline in self.world.charged_once and not emitted and self.runner.next_step() == step:
                emitted = self.runner.work()
            for output in emitted:
                self.send(1, *output)
        self.world.flush(self.node)


class Engine(Rebuilding):
    """The production seats. Each has an `Executor` with a clock of its own, so their work interleaves."""

    pipeline = None

    def __init__(self, world, node):
        super().__init__()
        self.world, self.node, self.runner, self.executors = world, node, self, {}

        def seat(number):
            self.executors[number] = Executor(world, node, number)
            return SimpleNamespace(receive=partial(self.executors[number].receive, 1))

        self.seats = Seats(seat)

    def next_step(self):
        return None

    def receive(self, link, message, payload):
        self.seats.receive(message, payload)

    def closed(self, link, ending):
        self.node.alive = False

    def watch(self, heard):
        pass

    def advance(self, now):
        self.executors = {seat: self.executors[seat] for seat in self.seats.occupants}
        for seat, executor in self.executors.items():
            for action in executor.flush(now):
                for message, payload in (*self.seats.announce(seat), (action.message, action.payload)):
                    self.send(1, message, payload)


class World:
    def __init__(self, rng, delay_s=0.002, task_s=0.002):
        self.rng, self.delay_s, self.task_s = rng, delay_s, task_s
        self.now = 0.0
        self.files, self.folder = Node(self, "files", None), MemoryFolder()
        self.nodes = {"files": self.files}
        self.closed_ports = set()
        """The nodes that can dial, but cannot be dialled."""
        self.cuts = set()
        """Pairs of nodes: nothing gets from the first to the second."""
        self.walls, self._silenced = set(), set()
        """The cuts that answer with resets, and the ends of single links on which nothing arrives."""
        self.charged_once = set()
        """Pipelines for which a batch takes one task's time, although a scan splits it in two."""
        self.lost_datagrams = set()
        """Pairs of nodes: TCP gets from the first to the second, but no pulse does."""
        self.delivers_late = False
        """Whether a link that a cut has stalled may sleep on after it, for up to as long again."""
        self.held = set()
        """The ends of the links that are asleep. What is on its way to those waits, and is not lost."""
        self.pipeline_task_s, self.hung, self.unfit = {}, set(), set()
        """Pipelines with their own pace, those that hang, and each worker with one that it cannot load."""
        self.pipeline_load_s = {}
        """For the pipelines that are slow to load, how long each new executor takes over that."""
        self.bulk_s = self.bulk_s_per_byte = 0.0
        """How long each tile takes up a rank's bulk link."""
        self.copy_s = 0.0
        """How long each tile takes up a link between two workers."""
        self.intake_s = 0.0
        """What workers tell their ranks about the time that a step's pieces take. A shell measures it."""
        self.trace = None
        self.check = lambda node: None
        """Runs after each batch of events on a node."""
        self.follow_log = lambda node: None
        """Starts and ends schedulers, as the log says. It runs on those and on stand-ins."""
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

    def stop(self):
        """Nothing that was to come will happen."""
        self._events.clear()

    def start(self, name, machine):
        node = self.nodes[name] = Node(self, name, machine)
        self.after(self.rng.uniform(0, TICK_S), self._tick, node)
        return node

    def start_beside(self, keeper, name, machine):
        node = Node(self, f"{keeper}/{name}", machine)
        self.keep(keeper, node)
        self.after(self.rng.uniform(0, TICK_S), self._tick, node)
        return node

    def start_thread(self, process, name, machine):
        thread = Thread(self, f"{process}/{name}", machine)
        thread.process = process
        self.keep(process, thread)
        self.after(0, self._tick, thread)

    def keep(self, keeper, node):
        node.keepers += keeper.keepers
        keeper.kept.append(node)

    def kill(self, node, silently=False):
        """A machine that loses power closes no link."""
        node.alive, node.powered = False, not silently
        for end in list(node.ends.values()):
            if not silently:
                self._close(end)
        for executor in node.executors:
            executor.alive = False
        for kept in node.kept:
            self.kill(kept, silently)
        if isinstance(node.machine, Scheduler) and not node.machine.is_deposed:
            for stand_in in [
                keeper for keeper in node.keepers[1:2] if keeper.alive
            ]:  # It is the same process.
                self.kill(stand_in, silently)

    def lose_power(self, node):
        """Like a silent kill, but its peers' keepalives also end their links in time."""
        self.kill(node, silently=True)
        for end in node.ends.values():
            if end.use is not Use.CONTROL_LINK and not end.other.node.host:
                self.after(KEEPALIVE_S, self._give_up, end.other)

    def reboot(self, node):
        """Its machine is back, and resets whatever is sent to the dead process."""
        self.kill(node)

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

    def silence(self, end):
        """Nothing passes on this link any more, and neither end gives it up."""
        self._silenced |= {end, end.other}

    def hold(self, end):
        """Nothing arrives at this end until `release`. The link's other direction goes on."""
        self.held.add(end)

    def release(self, end):
        """TCP begins again with one packet at a time, so the receiver may act between two old messages."""
        self.held.discard(end)
        backlog, end.inbox, due = end.inbox, deque(), self.now
        for was_due, item in backlog:
            due = max(was_due, due + self._delay())
            end.inbox.append((due, item))
        end.due = max(end.due, due)
        self.after(0, self._deliver, end)

    def wall_off(self, nodes):
        """Cuts them off by a firewall that refuses every dial, and resets a link once it is used."""
        cuts = both_ways(nodes, set(self.nodes.values()).difference(nodes))
        self.cuts |= cuts
        self.walls |= cuts
        return cuts

    def resume(self, node):
        node.paused = False
        self.heal(())

    def give_turn(self, node):
        """Lets a paused node read at once what has come, as a rank's thread does inside `put`."""
        node.paused = False
        own = [end for end in self._stalled if end.node is node]
        self._stalled = [end for end in self._stalled if end.node is not node]
        for end in own:
            self._deliver(end)
        self.tick(node)

    def heal(self, cuts):
        self.cuts.difference_update(cuts)
        self.walls &= self.cuts
        stalled, self._stalled = self._stalled, []
        for end in stalled:
            if self.delivers_late:
                self._back_off(end)
            self.after(self._delay(), self._deliver, end)

    def _back_off(self, end):
        """If a cut has just let go of this link, it may sleep until TCP's next retransmission."""
        if end.stalled_at is None or _between(self.cuts, end.other.node, end.node):
            return
        stalled_s, end.stalled_at = self.now - end.stalled_at, None
        if self.rng.random() < 0.7:
            self.hold(end)
            self.after(self.rng.uniform(0, min(stalled_s, LONGEST_BACK_OFF_S)), self.release, end)

    def flush_soon(self, node):
        if not node.flush_due:
            node.flush_due = True
            self.after(self.rng.uniform(0, self.delay_s / 4), self.flush, node)

    def flush(self, node):
        node.flush_due = False
        if not node.alive or node.paused:
            return
        for action in node.machine.flush(self.now + node.skew_s):
            if type(action) is Dial:
                self._dial(node, *action)
            elif type(action) is DeferredTask:
                self.after(self._delay(), self._do, node, action.work)
            elif (end := node.ends.get(action.link)) is None:
                continue
            elif type(action) is Send:
                local = node.host or end.other.node.host
                message = action.message if local else self._recode(node, end, action.message)
                if end.unsent is None:
                    self._post(end.other, (message, bytes(action.payload)))
                else:
                    end.unsent.append((message, bytes(action.payload)))
            else:
                self._close(end)
        if isinstance(node.machine, Scheduler | StandIn):
            self._serve_log(node)
        self.check(node)

    def _serve_log(self, node):
        self.follow_log(node)
        if node.alive and (operation := node.machine.log.take_operation()):
            self.after(self.delay_s, self._when_files_answer, node, self._run_on_log, operation)

    def _when_files_answer(self, node, action, argument):
        is_stalled = node.paused or self.files.paused or self._are_apart(node, self.files)
        if node.alive and is_stalled:
            self.after(TICK_S, self._when_files_answer, node, action, argument)
        elif node.alive:
            action(node, argument)

    def _run_on_log(self, node, operation):
        self.after(self.delay_s, self._when_files_answer, node, self._finish, operation.run(self.folder))

    def _finish(self, node, outcome):
        node.machine.log.finish(outcome)
        self.flush(node)

    def leave_old_schedulers(self, worker):
        """The worker learns which scheduler leads, from the contact file or from that scheduler's probe."""
        for end in [end for end in worker.ends.values() if end.use is Use.SCHEDULER_LINK]:
            if end.other.node is not self.nodes["scheduler"]:
                self._give_up(end)

    def _do(self, node, work):
        work()
        self.flush(node)

    def _recode(self, node, end, message):
        if isinstance(message, Beat | Assignment):
            message = replace(message, intake_s=self.intake_s)
        watermark = frames.head(message, 0)
        for party in (node, end.other.node):
            party.messages += 1
            party.bytes += len(watermark)
        return frames.decode(memoryview(watermark)[frames.PREFIX.size :])

    def _tick(self, node):
        if node.alive:
            self.after(TICK_S, self._tick, node)
            if node.is_busy or not node.paused:
                self._send_pulses(node)
            if not node.paused:
                self.tick(node)
            elif isinstance(node.machine, Store):
                node.machine.phase_ticks += 1
                if node.is_busy and node.machine.phase_ticks % EXCUSED_TICKS == 0:
                    self._send_excuse(node)

    def tick(self, node):
        if isinstance(node.machine, Store) and node.machine.ticks % round(1 / TICK_S) == 0:
            self._probe_ranks(node)
        heard, node.heard = node.heard, set()
        if isinstance(node.machine, Store | Scheduler):
            node.machine.pulse_counts, node.pulses = node.pulses, Counter()
            node.machine.excuses, node.excuses = node.excuses, Counter()
        node.machine.tick(heard)
        self.flush(node)

    def _send_pulses(self, node):
        """A whole tick's pulses arrive at once, or are lost."""
        for watcher in self._in_datagram_reach(node, node.machine.pulse.addresses):
            watcher.pulses[node.machine.pulse.sender] += PULSES_PER_TICK

    def _send_excuse(self, node):
        for other in self._in_datagram_reach(node, (*node.machine.pulse.excused_to, "scheduler")):
            other.excuses[node.machine.pulse.sender] += EXCUSED_TICKS

    def _in_datagram_reach(self, node, addresses):
        return [
            other
            for other in filter(None, map(self.nodes.get, addresses))
            if not (_between(self.cuts, node, other) or _between(self.lost_datagrams, node, other))
        ]

    def _are_apart(self, one, other):
        return _between(self.cuts, one, other) or _between(self.cuts, other, one)

    def _probe_ranks(self, node):
        """A paused rank's kernel still answers."""
        for end in [end for end in node.ends.values() if end.is_probed]:
            rank, was_unanswered = end.other.node, end.quiet_s > 2 * PROBE_S
            answers = rank.powered and not self._are_apart(node, rank)
            end.quiet_s = 0 if answers else end.quiet_s + 1
            if was_unanswered != (end.quiet_s > 2 * PROBE_S):
                node.machine.deliver(end.link, Unanswered(not was_unanswered), b"")

    def _dial(self, node, link, address, use):
        if address in (EXECUTOR, ENGINE):
            target = Node(self, f"{node.name}/executor{link}", None, host=node)
            target.machine = (Executor if address == EXECUTOR else Engine)(self, target)
            node.executors = [executor for executor in node.executors if executor.alive] + [target]
        elif address == STAND_IN:
            stand_in = WorkersStandIn(node.machine.member, 1, can_write=True)
            target = self.start_beside(node, "stand-in", stand_in)
        else:
            target = self.nodes.get("scheduler" if address == SCHEDULER else address)
        mine = node.ends[link] = End(node, link, use)
        barred = target and (
            self._are_apart(node, target) or not target.powered or target in self.closed_ports
        )
        is_walled = target and _between(self.walls, node, target)
        if target is None or not target.alive or barred:
            barred = barred and not is_walled
            mine.other = End(Node(self, "nowhere", None), 0)
            mine.other.other = mine
            ending = Ending.UNKNOWN if barred else Ending.REFUSED
            self.after(CONNECT_TIMEOUT_S if barred else self._delay(), self._post, mine, ending)
            return
        mine.other = theirs = End(target, next(target.accepted), use)
        theirs.other, target.ends[theirs.link] = mine, theirs
        if address not in (EXECUTOR, ENGINE):
            mine.unsent = []
            self._shake_hands(mine, self.now + HANDSHAKE_TIMEOUT_S)

    def _shake_hands(self, end, deadline):
        if not end.other.node.paused:
            self._post(end, OPEN)
        elif self.now < deadline:
            self.after(TICK_S, self._shake_hands, end, deadline)
        else:
            self._give_up(end)

    def _give_up(self, end):
        """This end times out. The other is reset once it can be reached."""
        if end.node.ends.get(end.link) is end and end.node.alive:
            self._close(end)
            self._end_locally(end, Ending.UNKNOWN)

    def _end_locally(self, end, ending):
        end.node.ends[end.link] = husk = End(end.node, end.link)
        husk.other = End(Node(self, "nowhere", None), 0)
        husk.other.other = husk
        self._post(husk, ending)

    def _keep_alive(self, end, stalled_at):
        if end.stalled_at == stalled_at and _between(self.cuts, end.other.node, end.node):
            for side in (end, end.other):
                if side.use is not Use.CONTROL_LINK:
                    self._give_up(side)

    def _close(self, end):
        del end.node.ends[end.link]
        # The kernel goes on sending what it has taken. Only what the process still had is dropped.
        has_left_process = end.other in self.held or (self.delivers_late and self.rng.random() < 0.5)
        for _ in range(0 if has_left_process else self.rng.randint(0, len(end.other.inbox))):
            end.other.inbox.pop()
        self._post(end.other, CLOSE)

    def _delay(self):
        slow = 30 if self.rng.random() < 0.01 else 1
        return slow * self.rng.uniform(0, self.delay_s)

    def _post(self, end, item):
        local = end.node.host or end.other.node.host
        end.due = max(end.due, self.now + (0 if local else self._delay()))
        if (
            end.use is Use.BULK
            and isinstance(end.other.node.machine, Rank)
            and type(item) is tuple
            and item[1]
        ):
            end.due += self.bulk_s + self.bulk_s_per_byte * len(item[1])
        elif end.use is Use.PLAIN and type(item) is tuple and isinstance(item[0], TileCopy):
            end.due += self.copy_s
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
            if end in self._silenced or end in self.held:
                return
            if (
                _between(self.walls, end.other.node, node)
                and end.other.node.ends.get(end.other.link) is end.other
            ):
                del end.other.node.ends[end.other.link]
                end.inbox.clear()
                end.inbox.append((self.now, CLOSE))
                self._end_locally(end.other, CLOSE)
            if node.paused or _between(self.cuts, end.other.node, node):
                if not node.paused and end.stalled_at is None:
                    end.stalled_at = self.now
                    self.after(KEEPALIVE_S, self._keep_alive, end, self.now)
                self._stalled.append(end)
                return
            end.inbox.popleft()
            end.stalled_at = None
            if self.trace:
                self.trace(self.now, end, item)
            if item is OPEN:
                unsent, end.unsent = end.unsent, None
                for message in unsent:
                    self._post(end.other, message)
                node.machine.opened(end.link)
            elif isinstance(item, Ending):
                del node.ends[end.link]
                node.machine.lose(end.link, item)
            else:
                node.heard.add(end.link)
                node.machine.deliver(end.link, *item)
                if isinstance(item[0], Probe) and node.machine.is_summoned_by(item[0]):
                    self.leave_old_schedulers(node)
                elif isinstance(item[0], Dismissed):
                    self.after(0, self.kill, node)
            self.flush_soon(node)
        end.inbox.clear()
        end.waking = False
