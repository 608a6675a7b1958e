"""Event loops: one in the background of a user's process, and one that is a server's whole life."""

import asyncio
import gc
import ipaddress
import logging
import os
import resource
import signal
import socket
import threading
from collections.abc import Callable, Coroutine, Iterator
from concurrent.futures import FIRST_COMPLETED, Future, InvalidStateError, wait
from contextlib import contextmanager, suppress
from contextvars import ContextVar
from functools import cache, partial
from importlib import import_module
from typing import Any, TypeVar
from weakref import ref

import uvloop

from tailrace.errors import ClusterError
from tailrace.net import logs, sockets, threads

BACKLOG = 4096
ABANDONED_S = 10.0
"""An `Interruptible` goes on for this long while nobody waits for it."""
WARNING_SIGNALS = (signal.SIGUSR1, signal.SIGUSR2, signal.SIGXCPU, signal.SIGALRM)
"""Batch systems send these to all of a job's processes, to have the simulation write a checkpoint."""
T = TypeVar("T")
_INTERRUPT: ContextVar[Future[Any] | None] = ContextVar("interrupt", default=None)
"""In a thread of an `Interruptible`: it is done once `call` is to give up."""
_starting = threading.Lock()
_THREAD_NAME = "tailrace"


def background() -> asyncio.AbstractEventLoop:
    """The loop that all bridges and clients of this process share."""
    with _starting:
        return _start(os.getpid())


def stop_background() -> None:
    """Ends that loop for good. Anything that wakes it after Python has ended crashes the process."""
    for thread in threading.enumerate():
        if thread.name == _THREAD_NAME:
            background().call_soon_threadsafe(background().stop)
            thread.join(1.0)


def start(work: Coroutine[Any, Any, T]) -> Future[T]:
    """Runs `work` in the background."""
    return asyncio.run_coroutine_threadsafe(work, background())


def call(work: Coroutine[Any, Any, T]) -> T:
    """Runs `work` in the background and waits. An interrupt cancels it."""
    future = start(work)
    try:
        if (interrupt := _INTERRUPT.get()) and future not in wait(
            [future, interrupt], None, FIRST_COMPLETED
        ).done:
            raise KeyboardInterrupt
        return future.result()
    finally:
        future.cancel()


class Interruptible:
    """Blocking work in a thread, which can be interrupted as by Ctrl-C.

    It outlives a cancelled `wait`, so that short waits add up. It is interrupted once nobody comes back.
    """

    def __init__(self, work: Callable[[], None]) -> None:
        self._interrupt = Future[Any]()
        self._waits = 0

        def run() -> None:
            _INTERRUPT.set(self._interrupt)
            with suppress(KeyboardInterrupt):
                work()

        self._outcome = _start_daemon_thread(run)
        self._wake: Callable[[], object] = lambda: None
        self._outcome.add_done_callback(self._wake_waiter)

    async def wait(self) -> None:
        """Waits for the work's end. `stop` then gives its error."""
        self._waits += 1
        has_ended = asyncio.Event()
        self._wake = partial(asyncio.get_running_loop().call_soon_threadsafe, has_ended.set)
        try:
            if not self._outcome.done():
                await has_ended.wait()
        except asyncio.CancelledError:
            loop = background()
            loop.call_soon_threadsafe(loop.call_later, ABANDONED_S, _end_if_abandoned, ref(self), self._waits)
            raise

    def stop(self) -> BaseException | None:
        """Interrupts the work unless it has ended, and returns what it has raised."""
        self._request_interrupt()
        return self._outcome.exception()

    def _request_interrupt(self) -> None:
        with suppress(InvalidStateError):
            self._interrupt.set_result(None)

    def _wake_waiter(self, _: object) -> None:
        with suppress(RuntimeError):  # The loop of a cancelled wait may have closed.
            self._wake()


def _end_if_abandoned(reference: "ref[Interruptible]", waits: int) -> None:
    if (work := reference()) and work._waits == waits:
        work._request_interrupt()


async def in_daemon_thread(work: Callable[[], T]) -> T:
    """Like `asyncio.to_thread`, but the process can exit while a stalled file system holds the call."""
    return await asyncio.wrap_future(_start_daemon_thread(work))


def _start_daemon_thread(work: Callable[[], T]) -> Future[T]:
    outcome = Future[T]()
    outcome.set_running_or_notify_cancel()

    def run() -> None:
        try:
            outcome.set_result(work())
        except Exception as error:
            outcome.set_exception(error)

    threads.daemons.run(run)
    return outcome


async def resolve(host: str) -> list[str]:
    """The addresses of a host. A name is looked up in a thread that ends with the look-up.

    uvloop's `getaddrinfo` leaves a pool of threads behind, which crashes every forked child at its exit.
    asyncio's executor takes no work once Python is exiting, when a bridge may still have to dial.
    """
    with suppress(ValueError):
        return [str(ipaddress.ip_address(host))]
    try:
        targets = await in_daemon_thread(lambda: socket.getaddrinfo(host, None, type=socket.SOCK_STREAM))
    except RuntimeError as error:  # No thread can be started.
        raise OSError(None, str(error)) from None
    return [str(target[0]) for *_, target in targets]


def _open_standard_streams() -> None:
    """Points closed standard streams at /dev/null.

    A socket would otherwise get one's number. Whatever is printed would then go to the peer, and libuv aborts
    the process rather than close such a descriptor.
    """
    while (descriptor := os.open(os.devnull, os.O_RDWR)) <= 2:
        pass
    os.close(descriptor)


@cache
def _start(pid: int) -> asyncio.AbstractEventLoop:
    """Starts the background loop. It is cached by process, since a forked child lacks the loop's thread."""
    _open_standard_streams()
    loop = uvloop.new_event_loop()

    def run() -> None:
        # Signals belong to the host program, and a broken socket must not send it SIGPIPE.
        signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
        # A batch thread does not preempt the rank that wakes it, which is still inside `put`.
        with suppress(OSError):  # Some sandboxes refuse it.
            os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))
        loop.run_forever()

    threading.Thread(target=run, name=_THREAD_NAME, daemon=True).start()
    return loop


def serve(main: Callable[[asyncio.Event], Coroutine[Any, Any, None]]) -> None:
    """Runs `main(stop)` until it returns. SIGTERM and SIGINT set `stop`, and warnings are ignored."""

    def crash(loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
        error = context.get("exception")
        logging.getLogger("tailrace").error(context["message"], exc_info=error)
        if error and not isinstance(error, OSError):
            log.wait()
            os._exit(1)  # The cluster survives a crash, but not a machine with a broken invariant.

    async def run() -> None:
        loop, stop = asyncio.get_running_loop(), asyncio.Event()
        loop.set_exception_handler(crash)
        threads.daemons.keep()
        for number in (signal.SIGTERM, signal.SIGINT):
            loop.add_signal_handler(number, stop.set)
        await main(stop)

    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))  # A core file would put simulation data on a disk.
    ignore_warnings()
    import_module("tailrace.net.stream.certificates")  # A failover must not wait for a file system.
    gc.freeze()  # A full collection would otherwise walk every imported module, in the middle of some step.
    log = logs.move_to_background()
    try:
        uvloop.run(run())
    finally:
        log.wait()


def ignore_warnings() -> None:
    """Ignores the batch system's warning signals, in this process and in those that it starts."""
    for number in WARNING_SIGNALS:
        signal.signal(number, signal.SIG_IGN)


def listen(host: str, port: int) -> socket.socket:
    with _binding(host, port) as family:
        sock = socket.create_server((host, port), family=family, backlog=BACKLOG, dualstack_ipv6=host == "::")
    sockets.use_reno(sock)
    return sock


def reserve(host: str, port: int) -> socket.socket:
    """Holds a port for a later `listen`, which may be another process'. Until then it refuses connections."""
    with _binding(host, port) as family:
        reserved = socket.socket(family)
        reserved.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reserved.bind((host, port))
        return reserved


@contextmanager
def _binding(host: str, port: int) -> Iterator[socket.AddressFamily]:
    try:
        yield socket.getaddrinfo(host, port)[0][0]
    except OSError as error:
        raise ClusterError(f"cannot listen on {host} port {port}: {error.strerror}") from None
    except ValueError:
        raise ClusterError(f"cannot listen on {host}, as this machine has no IPv6: use 0.0.0.0") from None


def raise_file_limit() -> int:
    _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    return most
