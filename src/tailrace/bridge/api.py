"""The bridge as a simulation calls it."""

import gc
import os
import secrets
import socket
import threading
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from functools import partial
from math import inf, isfinite
from numbers import Integral
from operator import index
from time import perf_counter, thread_time
from typing import Any, Literal, NamedTuple, Protocol, Self

from numpy.typing import ArrayLike

from tailrace.bridge import exits
from tailrace.bridge.arrays.arguments import PutArguments
from tailrace.bridge.arrays.blocks import blocks_of, checked_declaration, owned_blocks
from tailrace.bridge.arrays.statics import Statics, check_copy_time
from tailrace.bridge.late_puts import late_from
from tailrace.bridge.launch import find_launch
from tailrace.bridge.names import stated_names
from tailrace.bridge.particles.declaration import Particles
from tailrace.bridge.particles.limits import PutLimits
from tailrace.bridge.pool_member import Applicant, Description, checked_parameters
from tailrace.bridge.receipt import Receipt, limit_s
from tailrace.bridge.shell import RankShell
from tailrace.bridge.shortcut import forms_of
from tailrace.bridge.state_machine import Rank
from tailrace.bridge.timing import MIN_QUIET_S, AcceptancePredictor
from tailrace.net import contact, loops
from tailrace.protocol.arrays import assembly
from tailrace.protocol.arrays.declaration import Block
from tailrace.protocol.arrays.shifts import Shift
from tailrace.protocol.control import endings
from tailrace.protocol.control.jobs import Rise
from tailrace.protocol.control.steering import SteeringValue
from tailrace.protocol.state.legs import NO_LEG
from tailrace.protocol.wire.documents import PUT_TIMEOUT_S
from tailrace.protocol.wire.messages import ID_CHARACTERS, MAX_RANKS, MAX_STEP, Join

WAIT_SHARE = 0.75
"""The fraction of `put_timeout` that `put` may spend waiting.

The rest allows for the thread getting a core again, which can take tens of milliseconds on a busy node.
"""
DEFAULT_WAIT_S = 0.009
"""The most that a default `put` waits. It leaves a millisecond of the promised ten for waking up."""
CATCH_UP_S = 0.05
"""The longest that `put` waits for the background thread to catch up, if the solver holds the GIL."""
FIRST_CATCH_UP_S = 0.005
STEERING_CATCH_UP_S = 0.009
"""These two replace it in the first put, and in `steering`."""
FAILURE_CHARACTERS = 200
MOST_GIVEN_UP = 100
"""A put may give up this many steps before its own, which takes it about a millisecond."""


class Communicator(Protocol):
    def Get_rank(self) -> int: ...

    def Get_size(self) -> int: ...


@dataclass(frozen=True)
class Statistics:
    accepted: int
    skipped: int
    pending: int
    sent_bytes: int
    buffer_bytes: int
    worst_stall_s: float
    waiting_for: str
    """What keeps the next step from being admitted. Empty if it is."""


@dataclass(frozen=True)
class Summary:
    accepted: int
    skipped: int
    undelivered: list[int]
    """Steps that are still pending, so that they may be lost."""


class _Refusal(NamedTuple):
    """A put that has raised."""

    step: int
    checkpoint: bool


class Bridge:
    """One rank's connection to an analysis cluster. Trouble in the cluster never raises in `put`."""

    _engine_terms: Mapping[str, Any] = {}
    """The fields of `Join` that only the ADIOS2 engine gives."""

    def __init__(
        self,
        address: contact.Address,
        *,
        arrays: Mapping[str, Block | Sequence[Block] | Particles],
        rank: int | None = None,
        size: int | None = None,
        comm: Communicator | None = None,
        put_timeout: float = PUT_TIMEOUT_S,
        buffer_bytes: int | None = None,
        first_step: int = 0,
        simulation: str | None = None,
        launch: str | None = None,
        follows: str | None = None,
        parameters: Mapping[str, float | str] | str | None = None,
    ) -> None:
        if comm is not None and rank is None and size is None:
            rank, size = comm.Get_rank(), comm.Get_size()
        elif comm is not None or rank is None or size is None:
            raise TypeError("pass either `comm`, or both `rank` and `size`")
        if not 0 <= index(rank) < index(size):
            raise ValueError(f"rank {rank} is not one of {size} ranks")
        if size > MAX_RANKS:
            raise ValueError(f"a run has {MAX_RANKS:,} ranks at most, not {size:,}")
        if not 0 <= index(first_step) <= MAX_STEP // 2:
            raise ValueError(f"first_step must be a step's number, from 0 up, not {first_step}")
        if buffer_bytes is not None and not 0 <= buffer_bytes < 2**63:
            raise ValueError(f"buffer_bytes must be a number of bytes, not {buffer_bytes}")
        if not (isfinite(put_timeout) and put_timeout > 0):
            raise ValueError(f"put_timeout must be a positive number of seconds, not {put_timeout}")
        declared = checked_declaration(arrays, index(rank), index(size))
        blocks = owned_blocks(declared)
        self.rank, self.size, self.put_timeout = index(rank), index(size), float(put_timeout)
        check_copy_time(blocks, self.put_timeout)
        budget = None if buffer_bytes is None else int(buffer_bytes)
        declaration = (
            self.rank,
            self.size,
            assembly.pack(blocks),
            budget,
            self.put_timeout,
            socket.gethostname(),
        )
        names = stated_names(simulation, launch, follows)
        description = Description(names.simulation, checked_parameters(parameters))
        if os.fspath(address).endswith("/") and not names.simulation:
            raise ValueError(f"a member of the pool {address} needs a name: set TAILRACE_SIMULATION")
        launch_id, place = find_launch(names, self.rank, self.size, comm)
        self._machine = Rank(
            Join(
                secrets.token_hex(ID_CHARACTERS // 2),
                NO_LEG,
                *declaration,
                index(first_step),
                simulation=names.simulation,
                launch_id=launch_id,
                follows=names.follows if self.rank == 0 else "",
                place=place,
                **self._engine_terms,
            ),
            blocks,
        )
        self._arguments = PutArguments(declared, index(first_step))
        # A signal handler may call `close` while its thread holds either lock.
        self._lock = threading.RLock()
        """It guards the state machine. The background thread takes it, so `put` never waits for it."""
        self._step_lock = threading.RLock()
        """It makes the simulation's own threads take turns with the next step."""
        self._copying: int | None = None
        """The step that `put` is copying."""
        self._makes_sums = False
        """Whether the latest step that was copied has sums."""
        self._refusal: _Refusal | None = None
        """The latest put, if it raised on one of several ranks. The next must then state its step."""
        address = contact.check(address)
        applicant = Applicant(address, description, self.size, self.id if self.rank == 0 else None)
        self._shell = RankShell(self._machine, address, self._lock, applicant if names.simulation else None)
        self._prompt_by_default, self._prompt_on_request = AcceptancePredictor(4), AcceptancePredictor(2)
        self._shell.after_flush = self._update_predictors
        self._summary: Summary | None = None
        self._shortcut, self._handoff = self._shell.shortcut, self._machine.handoff
        self._loop = loops.background()
        self._loop.call_soon_threadsafe(self._shell.start)
        self._pid = os.getpid()
        self._forget_exit = exits.call_at_exit(self._leave_at_exit)

    @property
    def id(self) -> str:
        """The run's 16 characters, to store in a checkpoint and to give as `follows` at the restart.

        It never waits. Rank 0 has the id from the start, and the others once the run has formed. Until then
        they give "not-yet-in-a-run", and a restart that follows this starts its analyses afresh.
        """
        return self._machine.id

    def wait_for_analysis(self, timeout: float | None = 60) -> bool:
        """True once the next step is admitted. Raises ValueError if the ranks' declarations clash.

        It returns False at once if another rank has skipped that step, or if every job starts after it.
        It releases earlier answers of `wants` for the next step, so ask again afterwards.
        """
        self._check_process()
        machine, timeout = self._machine, limit_s(timeout)
        with self._lock:
            if released := machine.release_wants():
                self._loop.call_soon_threadsafe(self._shell.flush)
        self._shell.wait(
            lambda: (
                machine.is_ready or machine.is_passed_over or machine.waiting.fatal or bool(machine.closing)
            ),
            timeout,
        )
        with self._step_lock, self._lock:
            for name in released if machine.admitted else ():
                machine.wants(name)  # Where the answer is still no, `put` must go on doing without the array.
        if machine.waiting.fatal:
            raise ValueError(machine.waiting.reason)
        return machine.admitted

    def wants(self, name: str) -> bool:
        """Whether the next step may read any of this rank's blocks of the array. If not, `put` needs none."""
        self._check_process()
        self._arguments.require(name)
        with self._step_lock, self._lock:
            return self._refusal is not None or self._machine.wants(name)

    def buffer(self, name: str, order: Literal["C", "F"] = "C") -> Any:
        """An array to compute the next step's block into, so that `put` has nothing to copy.

        Its contents are undefined. `put` takes it back, so ask again for each step.
        For a name that was declared with a list of blocks, this is a list with an array for each.
        """
        # This cuts the stall for 48 MB from 32 ms to 0.22. It is off unless asked for, since the solver must
        # write into our array, and an alert then waits for the transfer: 180 ms in place of 6.4. Use it if
        # the solver computes the block anew for each step. See journal/headline-figures.md and summaries.md.
        self._check_process()
        held = self._arguments.require(name)
        if isinstance(held, Block) and held.columns:
            raise ValueError(f"{name!r} are particles, which have no size to lend: put your own columns")
        if order not in ("C", "F"):
            raise ValueError(f"order must be 'C' or 'F', not {order!r}")
        with self._step_lock, self._lock:
            self._shortcut.is_open = False
            rooms = {key: self._machine.lend(key) for key in blocks_of({name: held}, name)}
        lent = [self._arguments.lend(key, order, room) for key, room in rooms.items()]
        return lent if isinstance(held, list) else lent[0]

    def put(
        self,
        arrays: Mapping[str, ArrayLike | Mapping[str, ArrayLike]],
        time: float | None = None,
        # True gains `accepted` before `put` returns, if there is time. It is off in a large run, where the
        # median stall rose from 3.7 ms to 103, and the traffic doubled. Turn it on if the simulation must
        # know that a step is safe before it goes on. See journal/accepted.md.
        wait: bool | None = None,
        *,
        checkpoint: bool = False,
        shift: Mapping[str, float] | None = None,
        step: int | None = None,
    ) -> Receipt:
        """Hands over one step. The caller's own arrays are the caller's again as soon as this returns.

        `checkpoint`, on all ranks, says that the simulation can later restart at the step after this one.
        `shift` is for a moving window. By axis, it has what to add to the declared coordinates on this step.
        `step` is this put's number, as a receipt has it. One past the next gives up the steps between.
        After a put that raised on one of several ranks, it must be given.
        """
        position, is_collecting = self._handoff.position, False
        try:
            if shift is None and not checkpoint and (receipt := self._shortcut.put(arrays, time, wait, step)):
                return receipt
            # A full collection walks all of the solver's objects, so it must wait until `put` is over.
            if is_collecting := gc.isenabled():
                gc.disable()
            if step is not None or self._refusal:
                self._go_to(step)
            return self._put(
                arrays, time, wait, checkpoint, () if shift is None else self._check_shift(shift)
            )
        except BaseException:
            self._note_refusal(position if step is None else step, checkpoint)
            raise
        finally:
            if self in late_from:  # After a call such as `pop`, a signal could leave the collector off.
                del late_from[self]
            if is_collecting:
                gc.enable()

    def _put(
        self, arrays: Mapping[str, Any], time: float | None, wait: bool | None, checkpoint: bool, shift: Shift
    ) -> Receipt:
        # The solver has emptied the caches, so each call here costs microseconds. Leave work to the shell.
        began = perf_counter()
        late_from[self] = began + WAIT_SHARE * self.put_timeout
        machine, shell = self._machine, self._shell
        self._check_process()
        step, promise = machine.handoff.position, machine.promise
        checked = self._arguments.check(arrays, step, promise.unwanted if promise.step == step else ())
        timestamp = float(step if time is None else time)
        if machine.statics.arrays is None:
            machine.statics.keep(checked)
        starved = shell.was_starved(began)
        if starved and machine.needs_news:
            shell.catch_up(self._catch_up_s(began) / 2)
        wait_until = None
        with self._step_lock:
            if machine.closing:
                raise ValueError("the bridge is closed")
            # A signal handler may put a step in the middle of another put.
            interrupted, self._shortcut.is_open = self._copying, False
            self._copying = step = machine.handoff.position
            try:
                goes_back = False
                if self.rank == 0 and time is not None and isfinite(timestamp):
                    if goes_back := timestamp < self._shortcut.latest_time:
                        machine.reversals.add(Rise(step, timestamp, self._shortcut.latest_time < inf))
                    self._shortcut.latest_time = timestamp
                receipt, reservation = machine.begin(checkpoint)
                given = checked
                checked, lent = self._arguments.take_back(given, reservation)
                if reservation:
                    cut = reservation.cut
                    began_cpu_s = thread_time() if cut.particles else 0.0
                    orders = reservation.fill(checked, True)
                    if cut.particles:
                        await_room = partial(self._await_room, receipt.step, began)
                        reservation.copy_particles(
                            checked,
                            PutLimits(
                                self.rank,
                                self.put_timeout,
                                machine.join.buffer_bytes,
                                machine.outbox,
                                machine.held_bytes,
                                await_room,
                                began_cpu_s,
                            ),
                        )
                    if cut.size_bytes or cut.particles:
                        # The end of a loan may replace arrays by copies, whose orders fit no later put.
                        is_repeatable = cut.takes_views and checked is given
                        forms = forms_of(self._arguments, arrays) if is_repeatable else None
                        copy = reservation, orders, lent, forms, began, perf_counter()
                        shell.postponed.append((receipt.step, timestamp, shift, *copy))
                        self._shortcut.is_open = not (checkpoint or goes_back or machine.closing)
                        del copy
                    else:  # With nothing to send, the step may be accepted at once.
                        shell.call_with_lock(partial(machine.finish, receipt.step, timestamp, [], shift))
                    self._copying, receipt.source = interrupted, shell
                    if wait or (wait is None and (session := machine.session) and session.assignment.small):
                        wait_until = self._plan_wait(receipt, wait, began, starved)
            except BaseException:
                if machine.handoff.position > step:
                    shell.call_with_lock(partial(machine.interrupt, step))
                shell.send_after(0)
                raise
            finally:
                self._copying = interrupted
        if copied := reservation is not None:
            self._makes_sums = cut.has_sums
        del reservation, lent, given  # Their buffers may be wanted for another step while this thread waits.
        if starved:
            shell.catch_up(self._catch_up_s(began))
            if receipt.step > machine.join.first_step:
                shell.finish_failover(began + WAIT_SHARE * self.put_timeout - perf_counter())
        elif machine.outbox.awaited == receipt.step:
            shell.send_after(0)
        elif not (copied and shell.launch()):
            shell.send_after(MIN_QUIET_S)
        if wait_until is not None:
            receipt.wait(wait_until - perf_counter())
        if starved:  # How late this timer fires shows whether the next put must wait for the thread too.
            shell.send_after(MIN_QUIET_S)
        stall_s = perf_counter() - began
        if self._makes_sums:
            shell.note_sums(began + stall_s)
        if stall_s > self._shortcut.worst_stall_s:
            self._shortcut.worst_stall_s = stall_s
        if copied:  # Under overload, the skipped steps would hide what the others cost.
            machine.stall_s = stall_s
        return receipt

    def _check_shift(self, shift: Mapping[str, float]) -> Shift:
        return self._arguments.check_shift(shift, self.size)

    def _note_refusal(self, step: object, checkpoint: bool) -> None:
        """A lone rank cannot fall out of step, so its next put is simply another try."""
        self._shortcut.is_open = False
        if self.size > 1 and not self._machine.closing:
            number = index(step) if isinstance(step, Integral) else self._machine.position
            self._refusal = _Refusal(number, bool(checkpoint))

    def _go_to(self, step: int | None) -> None:
        """Makes the stated step the next.

        Nothing else shows whether a put after a refused one is another try, or the simulation's next step.
        """
        refusal, position = self._refusal, self._machine.position
        if step is None:
            if refusal:
                self._abort(failure := endings.unstated_step(refusal.step))
                raise ValueError(failure)
            return
        if isinstance(step, bool) or not isinstance(step, Integral):
            raise TypeError(f"step must be an integer, not {step!r}")
        if not position <= index(step) <= position + MOST_GIVEN_UP:
            raise ValueError(
                f"the next step is {position}, so step must be that or up to {MOST_GIVEN_UP} more, not "
                f"{step}: it counts the puts, from first_step={self._machine.join.first_step}"
            )
        for passed in range(position, step):
            self._give_up_step(refusal == (passed, True))
        self._refusal = None

    def _give_up_step(self, checkpoint: bool) -> None:
        """Uses up the next step, as a put does that is interrupted before it has copied anything."""
        self._check_process()
        machine = self._machine
        with self._step_lock, self._lock:
            if machine.closing:
                return
            self._shortcut.is_open = False
            unwanted, step = machine.release_wants(), machine.position
            self._arguments.give_up(step)
            machine.begin(checkpoint)
            machine.interrupt(step)
            for name in unwanted:  # The simulation took those answers for the step that it now puts.
                machine.wants(name)
        self._loop.call_soon_threadsafe(self._shell.flush)

    def _abort(self, failure: str) -> None:
        """Ends the run without waiting, so that the other ranks and the analysts wait for no more steps."""
        self._check_process()
        with self._step_lock, self._lock:
            self._shortcut.is_open = False
            self._machine.close(failure)
        self._loop.call_soon_threadsafe(self._shell.flush)

    def redistribute(self, arrays: Mapping[str, Block | Sequence[Block] | Particles]) -> None:
        """From the next step on, this rank holds these blocks. All ranks must call it before the same step.

        `arrays` is the rank's whole new declaration, and the next put brings its static arrays again.
        The call waits for nobody. Steps are skipped until the cluster is ready, as at the start of a run,
        unless the ranks call `wait_for_analysis`. That also raises if their declarations clash.
        """
        self._check_process()
        declared = checked_declaration(arrays, self.rank, self.size)
        check_copy_time(blocks := owned_blocks(declared), self.put_timeout)
        packed, statics = assembly.pack(blocks), Statics(blocks)
        with self._step_lock, self._lock:
            if self._machine.closing:
                raise ValueError("the bridge is closed")
            if (refusal := self._refusal) and refusal.step == self._machine.position:
                self._give_up_step(refusal.checkpoint)  # The ranks whose puts were not refused are past it.
            self._shortcut.is_open = False
            self._arguments = PutArguments(declared, self._machine.position)
            self._machine.redistribute(blocks, packed, statics)
        self._loop.call_soon_threadsafe(self._shell.flush)

    def steering(self) -> dict[str, SteeringValue]:
        """On rank 0, this run's latest steering values. It is empty on the others, and never waits."""
        self._check_process()
        machine, shell = self._machine, self._shell
        if machine.join.rank != 0:
            return {}
        if shell.was_held_up() and not machine.closing:
            # The solver has held the GIL, so the latest values may be lying unread in the socket.
            shell.catch_up(STEERING_CATCH_UP_S)
        session = machine.session or (machine.parked if machine.is_between_legs else None)
        values = session.schedule.steering if session else {}
        return {name: numbers.decode() for name, numbers in values.items()}

    def statistics(self) -> Statistics:
        self._check_process()
        outbox = self._machine.outbox
        with self._lock:
            self._machine.note_puts()
            self._shell.ask_for_news()
            session = self._machine.session
            return Statistics(
                accepted=outbox.totals["accepted"],
                skipped=outbox.totals["skipped"],
                pending=len(outbox.undelivered()),
                sent_bytes=outbox.sent_bytes,
                buffer_bytes=session.buffers.current_bytes if session else 0,
                worst_stall_s=self._shortcut.worst_stall_s,
                waiting_for=self._shell.waiting_for,
            )

    def close(self, timeout: float | Literal["auto"] | None = "auto", *, failure: str = "") -> Summary:
        """Hands over the pending steps. Waits for the cluster, and needs no other rank to close.

        A `failure` says why the simulation is ending early, and has the run shown as aborted.
        """
        self._check_process()
        return self._close(timeout, failure.encode(errors="replace").decode()[:FAILURE_CHARACTERS])

    def _close(self, timeout: float | Literal["auto"] | None, failure: str | None) -> Summary:
        if self._summary:
            return self._summary
        machine, shell, outbox = self._machine, self._shell, self._machine.outbox
        timeout_s = None if timeout == "auto" else limit_s(timeout)
        with self._step_lock, self._lock:
            self._shortcut.is_open = False
            if self._copying is not None:  # That put cannot go on before this call returns.
                machine.interrupt(self._copying)
            machine.close(failure, timeout_s)
        self._loop.call_soon_threadsafe(shell.flush)
        # The farewell below may wait for a cluster that is gone, and has to fit in the timeout too.
        wait_s = timeout_s and timeout_s - min(CATCH_UP_S, timeout_s / 2)
        shell.wait(lambda: shell.is_stopping or machine.is_closed(firm=timeout != "auto"), wait_s)
        with self._lock:
            if summary := self._summary:  # A signal handler has closed the bridge meanwhile.
                return summary
            self._summary = Summary(outbox.totals["accepted"], outbox.totals["skipped"], outbox.undelivered())
            shell.is_stopping = True
            machine.leave_now()
        shell.catch_up(CATCH_UP_S)
        self._loop.call_soon_threadsafe(shell.stop)
        self._forget_exit()
        return self._summary

    def __enter__(self) -> Self:
        return self

    def __exit__(self, kind: object, error: BaseException | None, traceback: object) -> None:
        if os.getpid() == self._pid:  # A forked child passes here too, on its way out.
            self.close(failure=_describe(error))

    def _leave_at_exit(self, error: BaseException | None) -> None:
        """Hands over the pending steps. Only the simulation itself can say that it has come to its end."""
        if error:
            self.__exit__(None, error, None)
        elif os.getpid() == self._pid:
            self._close("auto", failure=None)

    def _plan_wait(self, receipt: Receipt, wait: bool | None, began: float, starved: bool) -> float | None:
        """Asks for the step's replication. Returns when to stop waiting, or None if `put` should not wait."""
        machine, now = self._machine, perf_counter()
        predictor, deadline = self._prompt_on_request, began + WAIT_SHARE * self.put_timeout
        if wait is None:
            predictor, deadline = self._prompt_by_default, min(deadline, now + DEFAULT_WAIT_S)
            if not predictor.is_trial(receipt.step, 0 if starved else machine.outbox.backlog(receipt.step)):
                return None  # Nobody would wait for the copies.
        machine.outbox.awaited = receipt.step
        predictor.time(receipt, deadline)
        # If the primary cannot receive all of its ranks' pieces in time, waiting only delays the step.
        feasible = machine.connected and now + machine.intake_s < deadline
        is_likely = predictor.is_prompt or (starved and predictor.is_worth_trying(receipt.step))
        return deadline if feasible and is_likely else None

    def _await_room(self, step: int, began: float, has_room: Callable[[], bool], copy_s: float) -> None:
        """Has the workers take the earlier steps over, and waits for that while the copy has time."""
        self._shell.hurry(step - 1)
        self._shell.wait(has_room, max(0.0, began + WAIT_SHARE * self.put_timeout - copy_s - perf_counter()))

    def _catch_up_s(self, began: float) -> float:
        """Returns how long `put` may wait for the background thread to catch up.

        The first put cannot know whether the solver holds the GIL, so it waits only briefly.
        """
        is_first = self._machine.position <= self._machine.join.first_step + 1
        left_s = began + WAIT_SHARE * self.put_timeout - perf_counter()
        return max(0.0, min(left_s, FIRST_CATCH_UP_S if is_first else CATCH_UP_S))

    def _update_predictors(self) -> None:
        self._prompt_by_default.review()
        self._prompt_on_request.review()

    def _check_process(self) -> None:
        if os.getpid() != self._pid:
            raise RuntimeError("this bridge belongs to the process that made it, and not to a forked child")


def _describe(error: BaseException | None) -> str:
    """Why the simulation failed. Empty if it did not."""
    if isinstance(error, SystemExit):
        # Python exits with 1 for anything that is neither None nor an `int`, such as a NumPy zero.
        is_clean = error.code is None or (isinstance(error.code, int) and error.code == 0)
        return "" if is_clean else f"it exited with status {error.code}"
    return f"{type(error).__name__}: {error}".removesuffix(": ") if error else ""
