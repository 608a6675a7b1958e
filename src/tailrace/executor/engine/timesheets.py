"""What each of an executor's pipelines costs, and which of them take too long to stay in an engine.

An executor works in rounds, in which each pipeline that has tasks ready gets a turn. A pipeline's wait for
the others' turns counts as a wait for a core, as it would between processes. So a worker whose engine is
always busy shows as slow, although no single pipeline takes much of it.
"""

import time
from collections import Counter, defaultdict, deque
from collections.abc import Iterable
from contextlib import suppress
from dataclasses import dataclass

from tailrace.net.activity import StepTimes
from tailrace.net.system.proc_files import ProcFile

SETTLED_STEPS = 3
COSTED_STEPS = 12
"""Steps that overlap are charged each other's time, so only the mean of several tells their cost."""
LONG_STEP_NS = 100_000_000
"""A pipeline leaves its engine if its tasks take this much CPU in two steps in a row, or ten times it in one.

Tasks run in one thread, so the others would wait for them. The scan has more threads, and does not count.
"""
CROWDED_SHARE, CROWDED_NS = 0.85, 2_000_000_000
"""An engine that works in one thread for this share of this time is near its limit, and sheds a pipeline."""
PARALLEL_CORES = 1.5
"""A scan that has used fewer counts as one thread's work. A worker with a single rank has no other kind."""
LEAST_SHED_SHARE = 1 / 16
"""A pipeline that takes less of a core is not worth a process."""


@dataclass(slots=True)
class _Spent:
    """What a pipeline has taken since its last step ended."""

    cpu_ns: int = 0
    task_cpu_ns: int = 0
    wall_ns: int = 0
    turns_ns: int = 0
    """The part of `wall_ns` in which the executor worked for this pipeline."""


class Timesheet:
    """That of one pipeline."""

    def __init__(self, account: StepTimes) -> None:
        self._account, self.spent = account, _Spent()
        self.wall_ns, self.applying_ns = Counter[int](), Counter[int]()
        """By unfinished step: the time of the rounds that worked on it, and of its calls of `apply`."""
        self.task_cpu_ns = 0
        """That of its latest step."""
        self._recent: deque[tuple[int, int, int]] = deque(maxlen=COSTED_STEPS)
        """For each of the latest steps: its CPU time, its whole time, and its wait for a core."""
        self._scheduled_ns: tuple[int, int] | None = None

    def follow_thread(self, scheduled_ns: tuple[int, int]) -> None:
        self._scheduled_ns = scheduled_ns

    def forget_steps(self) -> None:
        """A new epoch begins every unfinished step again."""
        self.wall_ns.clear()
        self.applying_ns.clear()

    def close(self, step: int, scheduled_ns: tuple[int, int]) -> bool:
        """Publishes the times of a step that has ended. Returns whether it was too long for an engine."""
        spent, self.spent = self.spent, _Spent()
        before, self._scheduled_ns = self._scheduled_ns or scheduled_ns, scheduled_ns
        ran_ns, waited_ns = scheduled_ns[0] - before[0], scheduled_ns[1] - before[1]
        took_ns = self.wall_ns.pop(step, 0)
        self._account.add_step(took_ns, took_ns - self.applying_ns.pop(step, 0))
        # The kernel does not count a task that sleeps, and the clock misses the wait for a core on waking.
        whole_ns = max(spent.wall_ns, min(ran_ns, spent.cpu_ns) + waited_ns)
        self._recent.append(
            (spent.cpu_ns, whole_ns, min(whole_ns, waited_ns + spent.wall_ns - spent.turns_ns))
        )
        if len(self._recent) >= SETTLED_STEPS:
            means_ns = [sum(column) // len(column) for column in zip(*self._recent, strict=True)]
            self._account.set_costs(*means_ns, whole_ns)
        earlier_ns, self.task_cpu_ns = self.task_cpu_ns, spent.task_cpu_ns
        return max(min(earlier_ns, spent.task_cpu_ns), spent.task_cpu_ns // 10) > LONG_STEP_NS


class Clocks:
    """Divides the time of the calling thread, and the CPU time of its process, among timesheets."""

    def __init__(self) -> None:
        self._counts = ProcFile("/proc/thread-self/schedstat")
        self._scheduled_ns: tuple[int, int] | None = None
        self._cpu_ns, self._wall_ns = time.process_time_ns(), time.monotonic_ns()
        self._round_began_ns = self._window_began_ns = self._wall_ns
        self._serial_ns = defaultdict[Timesheet, int](int)
        """The CPU time of the work in one thread, since the window began."""

    def scheduled_ns(self) -> tuple[int, int]:
        """For how long the thread has had a core, and waited for one. Both are 0 unless the kernel counts."""
        if self._scheduled_ns is None:
            self._scheduled_ns = 0, 0
            with suppress(OSError):
                ran_ns, waited_ns, *_ = self._counts.numbers()
                self._scheduled_ns = ran_ns, waited_ns
        return self._scheduled_ns

    def begin_round(self, sheets: list[Timesheet]) -> None:
        """The round's pipelines share the cost of what came before it: mostly taking their inputs."""
        cpu_ns, _ = self._lap()
        self._round_began_ns, self._scheduled_ns = self._wall_ns, None
        for sheet in sheets:
            sheet.spent.cpu_ns += cpu_ns // len(sheets)

    def end_turn(self, sheet: Timesheet) -> None:
        cpu_ns, wall_ns = self._lap()
        sheet.spent.cpu_ns += cpu_ns
        sheet.spent.task_cpu_ns += cpu_ns
        sheet.spent.turns_ns += wall_ns
        self._serial_ns[sheet] += cpu_ns

    def end_scan(self, shares: Iterable[tuple[Timesheet, float]]) -> None:
        cpu_ns, wall_ns = self._lap()
        for sheet, share in shares:
            sheet.spent.cpu_ns += int(share * cpu_ns)
            sheet.spent.turns_ns += int(share * wall_ns)
            if cpu_ns < PARALLEL_CORES * wall_ns:
                self._serial_ns[sheet] += int(share * cpu_ns)

    def charge(self, sheet: Timesheet, cpu_ns: int, step: int | None = None, wall_ns: int = 0) -> None:
        """For work between rounds that is one pipeline's, and that one of its steps may have waited for."""
        self._cpu_ns += cpu_ns
        sheet.spent.cpu_ns += cpu_ns
        if step is not None:
            sheet.spent.turns_ns += min(cpu_ns, wall_ns)
            sheet.spent.wall_ns += wall_ns
            sheet.wall_ns[step] += wall_ns

    def leave_round(self, sheet: Timesheet, step: int) -> None:
        """The pipeline has done all that it can in this round."""
        sheet.spent.wall_ns += (wall_ns := self._wall_ns - self._round_began_ns)
        sheet.wall_ns[step] += wall_ns

    def crowding(self) -> Iterable[Timesheet]:
        """The costliest pipeline, once a window has ended in which that work has nearly filled a core."""
        if (window_ns := self._wall_ns - self._window_began_ns) < CROWDED_NS:
            return ()
        by_sheet, self._serial_ns, self._window_began_ns = (
            self._serial_ns,
            defaultdict(int),
            self._wall_ns,
        )
        if sum(by_sheet.values()) < CROWDED_SHARE * window_ns:
            return ()
        costliest = max(by_sheet, key=by_sheet.__getitem__)
        return [costliest] * (by_sheet[costliest] >= LEAST_SHED_SHARE * window_ns)

    def _lap(self) -> tuple[int, int]:
        before = self._cpu_ns, self._wall_ns
        self._cpu_ns, self._wall_ns = time.process_time_ns(), time.monotonic_ns()
        return self._cpu_ns - before[0], self._wall_ns - before[1]
