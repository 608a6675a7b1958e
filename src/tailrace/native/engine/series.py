"""All that a process writes to one cluster, through any number of files and runs."""

import os
from collections.abc import Callable

from tailrace.bridge import exits
from tailrace.native.engine import openpmd, plain
from tailrace.native.engine.feed import Feed
from tailrace.native.engine.settings import Settings
from tailrace.native.engine.steps import AdiosStep, AdiosVariable, SortedStep, without_iteration


class OutputSeries:
    def __init__(self, settings: Settings, report: Callable[[str], None]) -> None:
        self.settings = settings
        """The settings of the series' latest file."""
        self.feed: Feed | None = None
        """The present run."""
        self.is_dropped = False
        """Whether an error has ended the live output for good, while the simulation goes on."""
        self._report = report
        self._file: tuple[str, str] | None = None
        self._left_over: dict[str, AdiosVariable] = {}
        """The static arrays of its last run, for a run that appends to the same file."""
        self._next_number: int | None = None
        """The step at which its last run has ended."""
        self._was_flowing = True
        """Whether the last step of that run was not skipped. Otherwise the next run waits for nothing."""
        self._uses_steps = False
        """Whether the program begins or ends steps, instead of only closing files."""
        self._blank: AdiosStep | None = None
        """A first file in which this rank has put nothing. The next one tells whether it was a step."""
        self._forget_exit: Callable[[], None] = lambda: None
        self._pid = os.getpid()

    def note_file(self, file: tuple[str, str], appends: bool) -> None:
        if not (appends and file == self._file):
            self._left_over = {}
        self._file = file

    def take(self, output: AdiosStep, is_explicit: bool) -> bool:
        """Returns whether the output was a step. An explicit one would be a step even without puts."""
        has_puts = any(variable.chunks for variable in output.variables.values())
        if not openpmd.is_openpmd(output):
            return self._take_plain(output, is_explicit, has_puts)
        step = openpmd.read_step(output, self.settings)
        # As it closes, openPMD may add a step that has only the attributes of the one before.
        if step is None or (self.feed and step.iteration == self.feed.latest_iteration and not has_puts):
            return False
        self._put(step, output)
        return True

    def fail(self, error: BaseException) -> None:
        """Aborts the run. An interrupt is always the simulation's to deal with."""
        failure = str(error) or type(error).__name__
        self.is_dropped = self.settings.on_error == "drop" and isinstance(error, Exception)
        if self.is_dropped:
            self._report(
                f"the live output ends on rank {self.settings.rank}, and the program goes on: {failure}"
            )
        self._close(failure)
        if not self.is_dropped:
            raise error

    def end_run(self, failure: str = "") -> None:
        try:
            if self.feed and not failure:
                self.feed.put_held()
        except BaseException as error:
            failure = str(error) or type(error).__name__
            raise
        finally:
            self._close(failure)

    def _take_plain(self, output: AdiosStep, is_explicit: bool, has_puts: bool) -> bool:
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
            self._put(plain.read_step(blank, settings), blank)
        self._put(step, output)
        return True

    def _pass_over_blank(self) -> None:
        if self.settings.particles and self.settings.ranks > 1 and not self._uses_steps:
            raise ValueError(
                "a rank that has only particles cannot tell an empty file from a step: "
                "call BeginStep and EndStep in the files that hold one"
            )

    def _put(self, step: SortedStep, output: AdiosStep) -> None:
        for variable, fault in output.unreadable.items():
            if (name := step.arrays.get(without_iteration(variable), "")) in step.fields | step.particles:
                step.leave_out(name, fault)
        if self.feed is None:
            number = self.settings.first_number(step.iteration, self._next_number)
            self.feed = Feed(self.settings, step, number, self._was_flowing, self._left_over, self._report)
            # In a Python program the bridge closes as Python ends. A later handler runs before that.
            self._forget_exit = exits.call_at_exit(self._put_held_at_exit)
        self.feed.put(step)

    def _put_held_at_exit(self, error: BaseException | None) -> None:
        if self.feed and not error and os.getpid() == self._pid:  # A forked child passes here too.
            try:
                self.feed.put_held()
            except Exception as own_error:
                self.fail(own_error)

    def _close(self, failure: str) -> None:
        feed, self.feed = self.feed, None
        self._forget_exit()
        if feed is None:
            return
        self._next_number, self._was_flowing = feed.bridge.position, feed.is_flowing
        self._left_over = feed.statics
        if failure:  # It stops all ranks, even those that have yet to put the step before.
            feed.bridge.wait_for_other_ranks()
        if undelivered := feed.bridge.close(failure=failure).undelivered:
            self._report(f"steps {undelivered} were not delivered in time")
