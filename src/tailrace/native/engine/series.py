"""All that a process writes to one cluster, through any number of files and runs."""

import os
from collections.abc import Callable

from tailrace.bridge import exits
from tailrace.native.engine import iterations, openpmd, plain
from tailrace.native.engine.feed import Feed
from tailrace.native.engine.settings import Settings
from tailrace.native.engine.steps import Output, Step


class Series:
    def __init__(self, settings: Settings, report: Callable[[str], None]) -> None:
        self.settings = settings
        """Those of its latest file."""
        self.feed: Feed | None = None
        """The present run."""
        self._report = report
        self._next_number: int | None = None
        """The step at which its last run has ended."""
        self._was_flowing = True
        """Whether the last step of that run was not skipped. Otherwise the next run waits for nothing."""
        self._uses_steps = False
        """Whether the program begins or ends steps, instead of only closing files."""
        self._blank: Output | None = None
        """A first file in which this rank has put nothing. The next one tells whether it was a step."""
        self._first_outputs: dict[int, Step] = {}
        """By iteration: those of a run that do not yet show which are regular."""
        self._forget_exit: Callable[[], None] = lambda: None
        self._pid = os.getpid()

    @property
    def holds_values(self) -> bool:
        """Whether it needs the values of the latest output even after the next has been put."""
        return bool(self._first_outputs)

    def take(self, output: Output, is_explicit: bool) -> bool:
        """Returns whether the output was a step. It is explicit unless only its file's end has ended it."""
        has_puts = any(variable.chunks for variable in output.variables.values())
        if not openpmd.is_openpmd(output):
            return self._take_plain(output, is_explicit, has_puts)
        step = openpmd.read_step(output, self.settings)
        latest = self.feed.latest_iteration if self.feed else max(self._first_outputs, default=None)
        # As it closes, openPMD may add a step that has only the attributes of the one before.
        if step is None or (step.iteration == latest and not has_puts):
            return False
        self._put(step)
        return True

    def end_run(self, failure: str = "") -> None:
        try:
            if not failure:
                self._put_held()
        except BaseException as error:
            failure = str(error) or type(error).__name__
            raise
        finally:
            self._close(failure)

    def _take_plain(self, output: Output, is_explicit: bool, has_puts: bool) -> bool:
        """A file without a step or a put is no step, unless other ranks may have put something into it."""
        settings, is_blank = self.settings, not (is_explicit or has_puts)
        self._uses_steps |= is_explicit
        if is_blank and (self._uses_steps or (self.feed and self.feed.has_fields)):
            self._pass_over_blank()
            return False
        if is_blank and self.feed is None and self._blank is None:
            self._blank = output
            return False
        step, blank, self._blank = plain.read_step(output, settings), self._blank, None
        if blank and (self._uses_steps or step.fields):
            self._pass_over_blank()
        elif blank:
            self._put(plain.read_step(blank, settings))
        self._put(step)
        return True

    def _pass_over_blank(self) -> None:
        if self.settings.particles and self.settings.ranks > 1 and not self._uses_steps:
            raise ValueError(
                "a rank that has only particles cannot tell an empty file from a step: "
                "call BeginStep and EndStep in the files that hold one"
            )

    def _put(self, step: Step) -> None:
        interval = self.settings.interval
        if self.feed:
            self.feed.put(step)
        elif step.iteration is None or interval is None:
            self._begin_run([step])
        else:
            self._first_outputs[step.iteration] = step
            self._put_held_at_exit()
            if (place := iterations.first_regular([*self._first_outputs], interval)) is not None:
                self._begin_run([*self._first_outputs.values()][place:])

    def _begin_run(self, steps: list[Step]) -> None:
        self._first_outputs = {}
        number = self.settings.first_number(steps[0].iteration, self._next_number)
        self.feed = Feed(self.settings, steps[0], number, self._was_flowing, self._report)
        self._put_held_at_exit()
        for step in steps:
            self.feed.put(step, is_first=True)

    def _put_held(self) -> None:
        if self._first_outputs:
            self._begin_run([*self._first_outputs.values()])
        if self.feed:
            self.feed.put_last()

    def _put_held_at_exit(self) -> None:
        """A program in Python closes its bridges as Python ends. The latest handler runs before theirs."""
        self._forget_exit()
        self._forget_exit = exits.call_at_exit(self._leave_at_exit)

    def _leave_at_exit(self, error: BaseException | None) -> None:
        if os.getpid() != self._pid:  # A forked child passes here too, on its way out.
            return
        self._put_held()
        if self.feed:
            self.feed.bridge._leave_at_exit(error)

    def _close(self, failure: str) -> None:
        feed, self.feed, self._first_outputs = self.feed, None, {}
        self._forget_exit()
        if feed is None:
            return
        self._next_number, self._was_flowing = feed.bridge.position, feed.is_flowing
        if failure:  # It stops all ranks, even those that have yet to put the step before.
            feed.bridge.wait_for_other_ranks()
        if undelivered := feed.bridge.close(failure=failure).undelivered:
            self._report(f"steps {undelivered} were not delivered in time")
