"""A rank's shell: when it wakes and sends, and what the simulation's thread waits on.

Each waking takes the solver's core, and finds the caches cold. So while all is well the shell rests: it stops
its own clock, goes by the primary's heartbeats, and leaves those and the next steps to the native thread.
"""

import os
import threading
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from math import inf
from time import perf_counter
from typing import TypeAlias
from weakref import WeakKeyDictionary, WeakSet

from tailrace.bridge import _copy, late_puts, summing
from tailrace.bridge._shortcut import Shortcut
from tailrace.bridge.arrays.buffers import Reservation
from tailrace.bridge.arrays.cutting import Arrays, Cut, Orders
from tailrace.bridge.pool_member import Applicant
from tailrace.bridge.rest import REST_TICKS, Habit, Rest
from tailrace.bridge.shortcut import Forms, Ready
from tailrace.bridge.state_machine import Rank
from tailrace.bridge.timing import StarvationDetector, pause_after, pause_before_summaries, wait_for_word
from tailrace.net import frames, logs, loops
from tailrace.net.channel import Channel
from tailrace.net.connection import REJECTED, Connection
from tailrace.net.shell import Shell
from tailrace.net.stream import bulk
from tailrace.net.waiting import Waiting, logger
from tailrace.protocol.arrays.shifts import Shift
from tailrace.protocol.state_machine import TICK_S, DeferredTask, Ending, Link, Message, Payload
from tailrace.protocol.timeouts import TIMEOUTS
from tailrace.protocol.wire.messages import Beat, Directions, Proceed, Route, TileCopy, Wait

NO_LINKS: frozenset[Link] = frozenset()
_running: "WeakSet[RankShell]" = WeakSet()
"""The shells of this process. Only the background thread touches it."""

_Put: TypeAlias = tuple[int, float, Shift, Reservation, Orders, Arrays | None, Forms | None, float, float]


class RankShell(Shell[Rank]):
    def __init__(
        self, machine: Rank, scheduler: str, lock: threading.RLock, applicant: Applicant | None = None
    ) -> None:
        super().__init__(machine, scheduler=scheduler, lock=lock)
        self._loop = loops.background()
        self._locator.on_workers = self._learn_workers
        self._applicant = applicant
        if applicant:
            applicant.guide(self._locator)
        self.after_flush: Callable[[], None] = lambda: None
        """Runs in the background thread, with the lock held."""
        self._lock: threading.RLock = lock
        self._waiters: dict[threading.Lock, Callable[[], bool]] = {}
        """For each waiting thread: the lock that it sleeps on, and the condition that ends its wait."""
        self.postponed: deque[_Put] = deque()
        """The arguments of the calls of `_finish` that are due.

        `put` only copies, and leaves the rest of its work to the background thread.
        """
        self.shortcut = Shortcut(machine.handoff, self.postponed)
        if machine.join.rank == 0:  # Its first finite time begins a `Rise`, as one that goes back does.
            self.shortcut.latest_time = inf
        self.is_stopping = False
        self._starvation = StarvationDetector()
        self._holds_gil = False
        """Whether the latest put found that the solver does. Such a rank shows as silent between its puts."""
        self._tick_due = 0.0
        self._is_resting = False
        """Whether its clock is stopped."""
        self._rest: Rest | None = None
        """It lasts from one waking to the next."""
        self._heartbeat = b""
        """The frame of the primary's latest heartbeat, if that said that all is well."""
        self._habits = WeakKeyDictionary[Cut, Habit]()
        self._rested_from, self._steps_a_rest = 0, 1
        """The next step when the latest rest began, and how many the simulation lately puts in one."""
        self._rest_alarm = _copy.timer()
        self._alarm = _copy.timer()
        self._alarm_set = False
        self._alarm_due = 0.0
        self._quiet_until = 0.0
        """No piece leaves before this time, since it would slow the ranks that are still copying."""
        self._last_put = (0, -inf)
        """The latest step that had something to send, and when its put began."""
        self._catch_ups_asked = self._catch_ups_done = 0
        self._has_long_task = False
        self._turn_ended_at = -inf
        self._earlier_links = NO_LINKS
        """When `finish_failover` last returned, and the links that the rank then had."""
        self._log, self._last_error = logs.in_background(logger), ""
        self._waiting = Waiting("Tailrace's bridge", self._log)

    @property
    def waiting_for(self) -> str:
        """What keeps the next step from being admitted. Empty if it is."""
        if self.machine.admitted:
            return ""
        if self.trouble:
            return f"the scheduler: {self.trouble}"
        if self.machine.connected and self.machine.has_voted:
            return "the other ranks to reserve their buffers for the step"
        return self.machine.waiting.awaited

    def start(self) -> None:
        _running.add(self)
        self._starvation.watch_this_thread()
        super().start()
        self._loop.add_reader(self._alarm, self._ring)
        self._loop.add_reader(self._rest_alarm, self._miss_heartbeat)

    def send_after(self, delay_s: float) -> None:
        """Has the background thread send a step after the delay, unless it is about to wake anyway."""
        self.shortcut.steps = ()  # No later step may overtake it.
        if not (self._alarm_set and delay_s):
            self._alarm_set, self._alarm_due = True, perf_counter() + delay_s
            if not self.is_stopping:  # A signal handler may have closed the bridge in the middle of a put.
                _copy.arm(self._alarm, delay_s)

    def launch(self) -> bool:
        """Gives the step that `put` has just copied to the native thread, if that needs no waking."""
        try:
            rest, (step, time, shift, reservation, orders, lent, *_) = self._rest, self.postponed[-1]
        except IndexError:  # The background thread has taken it.
            return False
        return not (rest is None or lent or self._alarm_set) and rest.launch(
            step, time, shift, reservation, orders
        )

    def hurry(self, step: int) -> None:
        """Has the step replicated at once, because somebody waits for its verdict."""
        if step > self.machine.outbox.awaited:
            self.machine.outbox.awaited = step
            self.send_after(0)

    def poll(self) -> None:
        """Asks for the news, from a thread that may not wait for the lock."""
        if (session := self.machine.session) and not session.wants_news:
            self.call_with_lock(self.ask_for_news)

    def ask_for_news(self) -> None:
        """As in `Rank`. It needs the lock."""
        if self.machine.ask_for_news():
            self._loop.call_soon_threadsafe(self.flush)

    def call_with_lock(self, work: Callable[[], None]) -> None:
        """Does the work now if the lock is free, and otherwise leaves it to the background thread."""
        try:
            if self._lock.acquire(blocking=False):
                work()
            else:
                self._loop.call_soon_threadsafe(self._work_and_flush, work)
        finally:
            with suppress(RuntimeError):  # A flag would miss an interrupt that comes as `acquire` returns.
                self._lock.release()

    def catch_up(self, timeout_s: float) -> None:
        """Lets the background thread catch up now, for a solver that will not let it run later.

        It reads what has come, votes, and gives the step to the native sender, which needs no GIL.
        """
        self._catch_ups_asked += 1
        self._alarm_set = False
        self._loop.call_soon_threadsafe(self._finish_catch_up, self._catch_ups_asked)
        self.wait(self._has_caught_up, timeout_s)

    def finish_failover(self, timeout_s: float) -> None:
        """Prolongs `catch_up` while the rank is connecting to new holders, which would take another step.

        That includes a handshake from an earlier put, if the holder has been heard since.
        """

        def is_done() -> bool:
            to_holders = (
                connection
                for link, connection in self.connections.copy().items()
                if link not in self._unproven
            )
            is_shaking = any(
                not connection.proven and connection.greeted_at > self._turn_ended_at
                for connection in to_holders
            )
            return not (is_shaking or self.machine.is_reaching_holders)

        if not is_done():
            self.wait(is_done, timeout_s)
        self._turn_ended_at, self._earlier_links = perf_counter(), frozenset(self.connections)

    def wait(self, until: Callable[[], bool], timeout: float | None) -> None:
        """Waits for a condition, which is called with the lock, in either thread.

        Unlike `threading.Condition`, it does not need that lock to return, so the timeout holds.
        """
        sleep = threading.Lock()
        sleep.acquire()
        self._waiters[sleep] = until
        try:
            self.call_with_lock(self._begin_wait)
            sleep.acquire(timeout=-1 if timeout is None else max(0.0, timeout))
        finally:
            self._waiters.pop(sleep, None)

    def was_starved(self, now: float) -> bool:
        self._starvation.note_put(self.shortcut.began_at)
        self._holds_gil = self._starvation.was_starved(now, self._due)
        return self._holds_gil

    def note_sums(self, now: float) -> None:
        self._starvation.note_sums(now)

    def note_summed(self) -> None:
        if (session := self.machine.session) and session.voter.owes_vote:
            self.flush_soon()

    def was_held_up(self) -> bool:
        """Whether the background thread has been kept from running since the last put."""
        self._starvation.note_put(self.shortcut.began_at)
        return self._starvation.late_s(perf_counter(), self._due) > TICK_S

    def received(self, link: Link, message: Message, payload: Payload) -> None:
        late_puts.give_way()
        self._wake()
        if type(message) is Beat and self.machine.may_rest(link):
            self._rest_on(link, message)
            return
        if type(message) is Proceed:
            self._end_pause()
            return
        if type(message) is Route:  # The ticks of the rest must not count against the dials that follow.
            self._end_rest()
            self._locator.others = message.schedulers or self._locator.others
        elif isinstance(message, Wait | Directions):  # The scheduler has answered, by way of a worker.
            self.trouble = ""
            self._locator.reached()
        super().received(link, message, payload)

    def opened(self, link: Link) -> None:
        self._wake()
        super().opened(link)

    def lost(self, link: Link, reason: str, ending: Ending) -> None:
        self._end_rest()
        if reason == REJECTED and link in self._earlier_links:  # The peer is alive, and has tired of waiting.
            ending = Ending.CLOSED
        super().lost(link, reason, ending)
        self._ask_for_place()  # A first dial fails as soon as it has found a pool that has no cluster for it.

    def schedule_tick(self) -> None:
        self._expect_tick(TICK_S)
        super().schedule_tick()

    def send(self, link: Link, to: Connection, message: Message, payload: Payload) -> None:
        if self._holds_gil and type(message) is Beat:
            message = Beat(holds_gil=True)
        elif self._holds_gil and payload and type(message) is TileCopy and not message.is_summary:
            to.send(Beat(holds_gil=True))  # Its usual heartbeats on a bulk link are many puts apart.
        to.send(message, payload)
        if payload and type(message) is TileCopy:
            is_awaited = message.key.step <= self.machine.outbox.awaited
            to.drain(0.0 if is_awaited else max(0.0, self._quiet_until - perf_counter()))

    def flush(self) -> None:
        late_puts.give_way()
        self._wake()
        if self._alarm_set and perf_counter() < self._alarm_due:
            return
        if self._is_resting and not self.machine.may_rest():
            self._end_rest()
        try:
            self._finish_postponed()
            super().flush()
        except Exception as error:  # The next tick tries again, and `close` must not wait for one that works.
            self._log_failure(error)
        with self._lock:
            self.after_flush()
            self._wake_waiters()
        self._go_to_rest()

    def run_deferred(self, task: DeferredTask) -> None:
        if not task.is_long:
            super().run_deferred(task)
        elif not self._has_long_task:
            self._has_long_task = True
            self.spawn(self._run_in_thread(task))

    def tick(self) -> None:
        super().tick()
        if self.machine.lookup.needs_addresses:
            self._locator.failed()
        self._ask_for_place()
        self._note_waiting()

    def _ask_for_place(self) -> None:
        if self._applicant and self._applicant.may_ask and self._lacks_cluster():
            self.spawn(self._applicant.ask_while(self._lacks_cluster))

    def _lacks_cluster(self) -> bool:
        session = self.machine.session
        return (session is None or session.links.lost) and not (self.machine.closing or self.is_stopping)

    def stop(self) -> None:
        _running.discard(self)
        self._wake()
        with self._lock:
            super().stop()
            self._is_resting = False
            self.machine.session = None
        for alarm in (self._alarm, self._rest_alarm):
            self._loop.remove_reader(alarm)
            os.close(alarm)
        self._starvation.close()

    @property
    def _due(self) -> float:
        """When the background thread should next have run."""
        due = rest.due if (rest := self._rest) else self._tick_due
        return min(due, self._alarm_due) if self._alarm_set else due

    def _has_caught_up(self) -> bool:
        is_busy = self.machine.is_connecting or self._has_long_task
        return self._catch_ups_done == self._catch_ups_asked and not is_busy

    async def _run_in_thread(self, task: DeferredTask) -> None:
        try:
            await loops.in_daemon_thread(task.work)
            self.flush_soon()
        except Exception as error:
            self._log_failure(error)
        self._has_long_task = False

    def _log_failure(self, error: Exception) -> None:
        if repr(error) != self._last_error:
            self._last_error = repr(error)
            self._log.exception("Tailrace's bridge has failed, and skips steps until that passes")

    def _work_and_flush(self, work: Callable[[], None]) -> None:
        with self._lock:
            work()
        self.flush_soon()

    def _begin_wait(self) -> None:
        self._wake_waiters()
        if self._waiters:
            self.ask_for_news()

    def _wake_waiters(self) -> None:
        for sleep, until in self._waiters.copy().items():
            if until() and self._waiters.pop(sleep, None) is not None:
                sleep.release()

    def _learn_workers(self, addresses: list[str]) -> None:
        with self._lock:
            self.machine.lookup.learn(addresses)
        self.flush_soon()

    def _finish_postponed(
        self,
        launched: dict[int, list[tuple[TileCopy, memoryview]]] | None = None,
        checkpoints: tuple[int, ...] | None = None,
    ) -> None:
        """Given the tiles and the checkpoints of the steps that were launched, it finishes only those."""
        while self.postponed and (launched is None or self.postponed[0][0] in launched):
            put = self.postponed.popleft()
            try:
                self._finish(*put, launched[put[0]] if launched else None, checkpoints)
            except Exception:
                with self._lock:
                    self.machine.interrupt(put[0])
                raise

    def _finish(
        self,
        step: int,
        time: float,
        shift: Shift,
        reservation: Reservation,
        orders: Orders,
        lent: Arrays | None,
        forms: Forms | None,
        began: float,
        copied_at: float,
        launched: list[tuple[TileCopy, memoryview]] | None,
        checkpoints: tuple[int, ...] | None,
    ) -> None:
        """Cuts the lent arrays too, starts the sums, gives the piece to the outbox, and sets its pause.

        `lent` is None for a put that took the shortcut, and so kept to its habit.
        """
        cut = reservation.cut
        tiles = launched or reservation.tiles(
            orders | reservation.fill(lent or {}, False), step, self.machine.join.rank
        )
        is_repeatable = not reservation.tasks or summing.start(reservation.tasks, self)
        with self._lock:
            self.machine.finish(step, time, tiles, shift, sent_with=checkpoints)
        (last_step, last_began), self._last_put = self._last_put, (step, began)
        copy_s = copied_at - began
        step_s, session = (began - last_began) / max(1, step - last_step), self.machine.session
        sizes = session.assignment.block_bytes if session else (0, 0)
        pause_s = pause_after(copy_s, step_s, *sizes, has_summaries=cut.has_summaries)
        if cut.awaits_word and not self._holds_gil:  # Without a rest, only Python can hear the word.
            pause_s = max(pause_s, wait_for_word(step_s))
        self._quiet_until = copied_at + pause_s
        if lent is None:
            self.machine.stall_s = copy_s
        pauses_s = pause_before_summaries(copy_s, *sizes, is_alone=len(_running) == 1), pause_s
        habit = self._habits.get(cut)
        if habit and (lent is None or (forms and forms == habit.forms)):
            habit.pauses_s = pauses_s
        elif is_repeatable and not lent:
            self._habits[cut] = Habit(orders, pauses_s, forms)

    def _send_piece_alone(self) -> bool:
        """Sends the latest step without a flush, if it needs none. Returns whether it did."""
        self._finish_postponed()
        with self._lock:
            session, step = self.machine.session, self.machine.position - 1
            if self.machine.closing or not (session and session.send_ahead(step)):
                return False
            actions = self.machine.take_actions()
        self.carry_out(actions)
        return True

    def _expect_tick(self, delay_s: float) -> None:
        self._starvation.woke(now := perf_counter(), self._due)
        self._tick_due = now + delay_s

    def _rest_on(self, link: Link, beat: Beat) -> None:
        """Runs the ticks up to the rank's own heartbeat, and sends it. They change nothing else."""
        machine = self.machine
        with self._lock:
            for _ in range(TIMEOUTS.beat - machine.ticks % TIMEOUTS.beat):
                machine.tick(NO_LINKS)
            machine.deliver(link, beat, b"")
            actions = machine.take_actions()
        self.carry_out(actions)
        self._note_waiting()
        if self._timer and not self._is_resting:
            self._timer.cancel()
        self._is_resting = True
        self._expect_tick(REST_TICKS * TICK_S)
        _copy.arm(self._rest_alarm, REST_TICKS * TICK_S)  # It costs far less than a timer of the loop.
        self._heartbeat = b"" if beat.stale or beat.is_halted else frames.head(beat, 0)
        self._go_to_rest()

    def _go_to_rest(self) -> None:
        """Leaves the heartbeats and the next steps to the native thread, if nothing else is left to do."""
        machine = self.machine
        if self._rest or self._flush_due or self.postponed or not (self._is_resting and self._heartbeat):
            return
        with self._lock:
            session = machine.session
            if self._holds_gil or not (session and machine.may_rest() and session.links.is_complete):
                return
            if machine.join.rank == 0 and self.waiting_for:  # It has to say so in time.
                return
            rest, position = Rest(machine, self.connections), machine.position
            self._rested_from, self._steps_a_rest = (
                position,
                position - self._rested_from or self._steps_a_rest,
            )
            ready: list[Ready] = []
            is_settled = not (self._starvation.has_lacked_gil or self._has_long_task)
            most = max(self._steps_a_rest, session.most_unheard_steps)
            for step, reservation in session.routine_steps(position, most):
                if habit := self._habits.get(reservation.cut):
                    rest.prepare(step, reservation, habit.orders, habit.pauses_s)
                    if is_settled and (own := rest.ready(step, habit)):
                        own.receipt.source = self
                        ready.append(own)
        rest.begin(self._heartbeat, self._rest_alarm, self._tick_due)
        self._rest, self.shortcut.steps = rest, tuple(ready)

    def _wake(self) -> None:
        """Takes over from the native thread. The background thread does this before anything else."""
        if (rest := self._rest) is None:
            return
        self.shortcut.steps = ()
        self._starvation.note_put(self.shortcut.began_at)
        self._starvation.woke(perf_counter(), self._due)
        with self._lock:
            self._tick_due, launched = rest.end()
        self._rest = None
        if launched and min(launched) <= self.machine.outbox.awaited:
            self._end_pause()
        try:
            self._finish_postponed(launched, rest.checkpoints)
        except Exception as error:
            self._log_failure(error)

    def _end_pause(self) -> None:
        self._quiet_until = 0.0
        for connection in self.connections.values():
            if isinstance(connection, Channel):
                connection.hasten()

    def _miss_heartbeat(self) -> None:
        """On a busy loop the heartbeat may have come meanwhile. It then sets the alarm again."""
        bulk.take_news()
        with suppress(BlockingIOError):
            if os.read(self._rest_alarm, 8):
                self._end_rest()

    def _end_rest(self) -> None:
        self._wake()
        with suppress(BlockingIOError):
            os.read(self._rest_alarm, 8)
        if self._is_resting:
            self._is_resting = False
            for _ in range(REST_TICKS - max(0, round((self._tick_due - perf_counter()) / TICK_S))):
                self.tick()
            self.schedule_tick()
            self.flush_soon()

    def _note_waiting(self) -> None:
        if self.machine.join.rank == 0:  # One line speaks for thousands of ranks.
            self._waiting.note(self.waiting_for)

    def _ring(self) -> None:
        late_puts.give_way()
        with suppress(BlockingIOError):  # It has been set again meanwhile.
            os.read(self._alarm, 8)
            self._wake()
            self._starvation.woke(perf_counter(), self._due)
            self._alarm_set = False
            if self._flush_due or not (self.postponed and self._send_piece_alone()):
                self.flush()
            self._go_to_rest()

    def _finish_catch_up(self, number: int, polled: bool = False) -> None:
        """Completes a `catch_up`, once the loop has polled its sockets and no work is left."""
        self._wake()
        if not polled:
            self._alarm_set = False  # The flush cannot wait for the alarm now.
            with self._lock:
                self.machine.prepare_for_pause()
            self.flush()
        if self._flush_due or not polled:
            self._loop.call_soon(self._finish_catch_up, number, True)
            return
        with self._lock:
            self._catch_ups_done = number
            self._wake_waiters()
