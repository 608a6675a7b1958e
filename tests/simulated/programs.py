"""Users' blocking programs in the simulated world, with the production client.

Each program has a thread, but only one thread runs at a time: the world's, or that of the program which the
world has woken. So a seed still gives one story. The client's event loop, clock and connections are the
world's, and all else in `tailrace.Client` is unchanged.
"""

import asyncio
import sys
import threading
import time
from collections import defaultdict
from contextlib import ExitStack, contextmanager, nullcontext
from functools import cached_property
from itertools import count
from types import SimpleNamespace
from unittest import mock

import tailrace
from tailrace.client import client, directory
from tailrace.client.captures import stream
from tailrace.errors import ClusterError
from tailrace.net import calls, frames, loops, waiting
from tailrace.protocol.state_machine import SCHEDULER, TICK_S, Machine, Use

BLOCKED_S = 120
"""A program that keeps its turn for so many real seconds waits for a real lock or clock."""


class Killed(BaseException):
    """Ends a program where it waits."""


class Loop(asyncio.BaseEventLoop):
    """Its callbacks are events of the world. What another loop would leave to a thread, it does at once."""

    def __init__(self, world):
        super().__init__()
        self.world = world

    def time(self):
        return self.world.now

    def call_later(self, delay, callback, *args, context=None):
        handle = asyncio.Handle(callback, args, self, context)
        self.world.after(max(0, delay), self._run, handle)
        return handle

    def call_at(self, when, callback, *args, context=None):
        return self.call_later(when - self.time(), callback, *args, context=context)

    def call_soon(self, callback, *args, context=None):
        return self.call_later(0, callback, *args, context=context)

    call_soon_threadsafe = call_soon

    def run_in_executor(self, executor, work, *args):
        outcome = self.create_future()
        try:
            outcome.set_result(work(*args))
        except Exception as error:
            outcome.set_exception(error)
        return outcome

    def _run(self, handle):
        asyncio._set_running_loop(self)
        try:
            if not handle.cancelled():
                handle._run()
        finally:
            asyncio._set_running_loop(None)


class Caller(Machine):
    """Takes the place of `calls.Caller`. Each client is a node of its own, which a cut may befall."""

    def __init__(self, world, name):
        super().__init__()
        self.world, self.node = world, world.start(name, self)
        self.locator, self.is_closed = SimpleNamespace(others=[]), False
        self._idle, self._answers = defaultdict(list), {}

    async def ask(
        self, address, question, kind, payload=b"", patience_s=calls.PATIENCE_S, allocate=frames.allocate
    ):
        peer, loop = self.world.nodes.get(address), asyncio.get_running_loop()
        idle = self._idle[peer] = [link for link in self._idle[peer] if link in self._answers]
        use = Use.SCHEDULER_LINK if address == SCHEDULER else Use.ANALYST
        link = idle.pop() if idle else self.dial(address, use)
        answered = self._answers[link] = loop.create_future()
        self.send(link, question, payload)
        self.world.flush_soon(self.node)
        deadline = loop.time() + patience_s
        try:
            while not answered.done() and loop.time() < deadline and self.world.nodes.get(address) is peer:
                await asyncio.wait([answered], timeout=5 * TICK_S)
        finally:
            if not answered.done():
                self._give_up(link)
        if not (answered.done() and answered.result()):
            raise ClusterError(f"{address} does not answer")
        self._idle[peer].append(link)
        answer, load = answered.result()
        assert isinstance(answer, kind), answer
        if load:
            (place := allocate(answer, len(load)))[:] = load
            return answer, place
        return answer, load

    def _give_up(self, link):
        """As on a real client's link, a question that has not arrived by now never does."""
        del self._answers[link]
        if end := self.node.ends.get(link):
            end.other.inbox.clear()
        self.hangup(link)
        self.world.flush_soon(self.node)

    def forget(self, keep):
        pass

    def receive(self, link, message, payload):
        if not self._answers[link].done():
            self._answers[link].set_result((message, payload))

    def closed(self, link, ending):
        if not (answered := self._answers.pop(link)).done():
            answered.set_result(None)

    def watch(self, heard):
        pass

    def advance(self, now):
        pass


class Program:
    """A function that runs in turns with the world. If it raises, so does `World.run`."""

    def __init__(self, function, arguments):
        self.name = f"{function.__name__}{arguments!r:.80}"
        self.is_done = self.is_killed = False
        self._error, self._own_turn, self._worlds_turn = None, threading.Semaphore(0), threading.Semaphore(0)
        self.thread = threading.Thread(target=self._run, args=(function, arguments), daemon=True)
        self.thread.start()

    def _run(self, function, arguments):
        try:
            self._await_turn()
            function(*arguments)
        except Killed:
            pass
        except BaseException as error:
            self._error = error
        self.is_done = True
        self._worlds_turn.release()

    def _await_turn(self):
        self._own_turn.acquire()
        if self.is_killed:
            raise Killed

    def wake(self):
        """The world calls this, and waits until the program waits again."""
        if not self.is_done:
            self._own_turn.release()
            assert self._worlds_turn.acquire(timeout=BLOCKED_S), f"{self.name} waits outside the world"
            if self._error and not self.is_killed:
                raise self._error

    def wait(self):
        if self.is_killed:
            raise Killed
        self._worlds_turn.release()
        self._await_turn()


class Programs:
    """All the programs of one world."""

    def __init__(self, world):
        self.world, self.loop = world, Loop(world)
        self._by_thread, self._clients = {}, count()

    def start(self, function, *arguments):
        program = Program(function, arguments)
        self._by_thread[program.thread] = program
        self.world.after(0, program.wake)
        return program

    def waiting(self):
        return [program.name for program in self._by_thread.values() if not program.is_done]

    def sleep(self, for_s):
        program = self._by_thread[threading.current_thread()]
        self.world.after(for_s, program.wake)
        program.wait()

    def wait_until(self, holds, within_s=float("inf")):
        """Returns whether it came true."""
        deadline = self.world.now + within_s
        while not holds() and self.world.now < deadline:
            self.sleep(TICK_S / 2)
        return bool(holds())

    def call(self, work):
        """As `loops.call`."""
        program, task = self._by_thread[threading.current_thread()], self.loop.create_task(work)
        task.add_done_callback(lambda _: self.world.after(0, program.wake))
        program.wait()
        return task.result()

    def connect(self, timeout_s):
        caller = Caller(self.world, f"client{next(self._clients)}")
        connected = tailrace.Client.__new__(tailrace.Client)
        with (
            mock.patch.object(directory, "Caller", lambda _: caller),
            mock.patch.object(loops, "call", _drop),
        ):
            connected.__init__(SCHEDULER, timeout_s)
        self.call(connected.directory.describe())
        return connected

    @contextmanager
    def running(self, job_ids):
        """Lends the world to the client's modules. At the end it kills the programs that still wait."""
        clock = SimpleNamespace(monotonic=self.loop.time, sleep=self.sleep, time=time.time)
        modules = [module for name, module in sys.modules.items() if name.startswith("tailrace.client")]
        with ExitStack() as patches:
            for patch in (
                *(mock.patch.object(module, "time", clock) for module in modules if hasattr(module, "time")),
                *(
                    mock.patch.object(cached, "lock", nullcontext())
                    for cached in _locking_properties(modules)
                ),
                mock.patch.object(waiting.logger, "disabled", True),
                mock.patch.object(client, "_new_id", job_ids.__next__),
                # The stream's next read does the same, and needs no thread for it.
                mock.patch.object(stream, "_join_again", lambda *_: None),
                mock.patch.multiple(
                    loops, call=self.call, background=lambda: self.loop, in_daemon_thread=asyncio.to_thread
                ),
            ):
                patches.enter_context(patch)
            try:
                yield self
            finally:
                self._kill_all()

    def _kill_all(self):
        self.world.stop()
        for program in self._by_thread.values():
            program.is_killed = True
            program.wake()
        self.loop.set_exception_handler(lambda *_: None)
        while tasks := asyncio.all_tasks(self.loop):
            for task in tasks:
                task.cancel()
            self.world.run(0)
        self.loop.call_later = lambda *_, **__: None  # The finalizers of streams may come much later.


def _locking_properties(modules):
    """In Python 3.11 a cached property holds a lock while it waits, which would stop the whole world."""
    classes = {value for module in modules for value in vars(module).values() if isinstance(value, type)}
    members = (member for owner in classes for member in vars(owner).values())
    return [member for member in members if isinstance(member, cached_property) and hasattr(member, "lock")]


def _drop(work):
    work.close()
