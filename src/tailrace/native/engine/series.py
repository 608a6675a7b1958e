"""All that a process writes to one cluster, through any number of files and runs."""

import os
import secrets
from collections.abc import Callable
from math import nan
from typing import NamedTuple

from tailrace.bridge import exits
from tailrace.native.engine import endings, openpmd, plain
from tailrace.native.engine.feed import Feed
from tailrace.native.engine.files import FileSequence
from tailrace.native.engine.settings import Settings
from tailrace.native.engine.steps import AdiosStep, AdiosVariable, SortedStep, without_iteration


class StepSource(NamedTuple):
    """Where a step comes from."""

    output: str
    """The parameter `Output`, or else the name of the IO."""
    engine: int


class OutputSeries:
    def __init__(self, settings: Settings, report: Callable[[str], None]) -> None:
        self.settings = settings
        """The settings of the series' latest file."""
        self.feed: Feed | None = None
        """The present run."""
        self.source: StepSource | None = None
        """That of the latest step. It is None for openPMD, whose iterations show what belongs together."""
        self.is_dropped = False
        """Whether an error has ended the live output for good, while the simulation goes on."""
        self._report = report
        self._file, self._appends = "", False
        self._files = FileSequence()
        self._left_over: dict[str, AdiosVariable] = {}
        """The static arrays of its last run, for a run that appends to the same file."""
        self._next_number: int | None = None
        """The step at which its last run has ended, if the next goes on from there."""
        self._has_stopped = False
        """Whether a run that the next goes on from has sent `StopSignal`."""
        self._listener = ""
        """As in `Join`. Runs that go on from each other have the same."""
        self._ending: tuple[Feed, endings.BackgroundEnding] | None = None
        """Its last run, if that ends in the background."""
        self._was_flowing = True
        """Whether the last step of that run was not skipped. Otherwise the next run waits for nothing."""
        self._has_clock: bool | None = None
        """Whether any step has had a time. Until then their numbers stand in. It is None before the first."""
        self._uses_steps = False
        """Whether the program begins steps, instead of only closing files."""
        self._blank: AdiosStep | None = None
        """A first file in which this rank has put nothing. The next one tells whether it was a step."""
        self._unsure_files = 0
        """As in `Join`."""
        self._forget_exit: Callable[[], None] = lambda: None
        self._pid = os.getpid()

    def goes_on_with(self, settings: Settings) -> bool:
        """Whether a file with these settings has the next step, and states no other."""
        return settings.first_step in (None, self.settings.first_step, self._position)

    @property
    def _position(self) -> int | None:
        return self.feed.bridge.position if self.feed else self._next_number

    def note_file(self, settings: Settings, path: str, appends: bool) -> None:
        """Says which file the next output belongs to. The path is empty if it is unknown."""
        if not self.goes_on_with(settings):
            self._files.has_jumped |= self._position is not None
            self.end_run()
            self._next_number = None
        if not (appends and path and path == self._file):
            self._left_over = {}
        self.settings, self._file, self._appends = settings, path, appends

    def take(self, output: AdiosStep, source: StepSource, is_begun: bool, is_blank: bool) -> bool:
        """Returns whether the output was a step. A blank one is a file without a step or a put."""
        if not openpmd.is_openpmd(output):
            return self._take_plain(output, source, is_begun, is_blank)
        has_puts, self.source = any(variable.chunks for variable in output.variables.values()), None
        step = openpmd.read_step(output, self.settings)
        # As it closes, openPMD may add a step that has only the attributes of the one before.
        if step is None or (self.feed and step.iteration == self.feed.latest_iteration and not has_puts):
            return False
        self._put(step, output)
        return True

    def fail(self, error: BaseException, is_exiting: bool = False) -> None:
        """Aborts the run. An interrupt is always the simulation's to deal with."""
        failure = str(error) or type(error).__name__
        self.is_dropped = self.settings.on_error == "drop" and isinstance(error, Exception)
        if self.is_dropped:
            self._report(
                f"the live output ends on rank {self.settings.rank}, and the program goes on: {failure}"
            )
        self._close(failure, in_background=self.is_dropped and not is_exiting)
        if not self.is_dropped:
            raise error

    def end_run(self, failure: str = "", is_exiting: bool = False) -> None:
        """If it raises, the run is still open, and the caller must `fail` it."""
        if self.feed and not failure:
            self.feed.put_held()
        # The value of `stop` for the last steps is still to come, and the next run may be long in coming.
        listens = bool(self.feed and self.feed.awaits_stop and not (failure or is_exiting))
        if self.feed and listens:
            self.feed.bridge.hand_over()
        self._close(failure, in_background=listens)
        if is_exiting:
            self._finish_ending()

    def _take_plain(self, output: AdiosStep, source: StepSource, is_begun: bool, is_blank: bool) -> bool:
        """A blank file is no step for a rank that has fields, nor in a program that begins its steps.

        Without `BeginStep`, a rank cannot tell whether other ranks have put something into the file. So it
        counts each blank file that it passes over, and each step that the program has not begun as usual.
        The ranks' counts must agree.
        """
        settings = self.settings
        self._uses_steps |= is_begun
        if is_blank and self._uses_steps:
            return False
        if is_blank and self.feed and self.feed.has_fields:
            self._unsure_files += 1
            return False
        if is_blank and self.feed is None and self._blank is None:
            self._blank = output
            return False
        if self.source and self.source.output != source.output:
            self._next_number, self._files = None, FileSequence()
        self._files.add_step(settings, self._file, self._appends, settings.first_number(None, self._position))
        self.source = source
        step, blank, self._blank = plain.read_step(output, settings), self._blank, None
        passes_over = bool(blank and (self._uses_steps or step.fields))
        if blank and not passes_over:
            self._put(plain.read_step(blank, settings), blank)
        self._unsure_files += passes_over or (self._uses_steps and not is_begun)
        self._put(step, output)
        return True

    def _put(self, step: SortedStep, output: AdiosStep) -> None:
        for variable, fault in output.unreadable.items():
            if (name := step.arrays.get(without_iteration(variable), "")) in step.fields | step.particles:
                step.leave_out(name, fault)
        step.unsure_files = self._unsure_files if self.settings.ranks > 1 else 0
        if self.feed is None:
            number = self.settings.first_number(step.iteration, self._next_number)
            self._finish_ending()
            if self._next_number is None:
                self._has_stopped, self._listener, self._has_clock = False, secrets.token_hex(8), None
            earlier = self._was_flowing, self._left_over, self._listener
            self.feed = Feed(self.settings, step, number, *earlier, self._report)
            if not self._has_stopped:
                self.feed.heed_stop()
            # In a Python program the bridge closes as Python ends. A later handler runs before that.
            self._forget_exit = exits.call_at_exit(self._put_held_at_exit)
        self._keep_to_one_clock(step, self.feed)
        self.feed.put(step)

    def _keep_to_one_clock(self, step: SortedStep, feed: Feed) -> None:
        """No interval may reach from a step's number to a true time."""
        if self._has_clock and step.time is None:
            step.time = nan
        elif self._has_clock is None and step.time is None:
            feed.bridge.begin_numbering()
        elif self._has_clock is False and step.time is not None:
            self._report("the first steps had no time, so derivatives and time averages begin again here")
            feed.bridge.begin_clock()
        self._has_clock = step.time is not None

    def _put_held_at_exit(self, error: BaseException | None) -> None:
        if self.feed and not error and os.getpid() == self._pid:  # A forked child passes here too.
            try:
                self.feed.put_held()
            except Exception as own_error:
                self.fail(own_error, is_exiting=True)

    def _close(self, failure: str, in_background: bool) -> None:
        feed, self.feed = self.feed, None
        self._forget_exit()
        if feed is None:
            return
        self._next_number, self._was_flowing = feed.bridge.position, feed.is_flowing
        self._left_over = feed.statics
        if in_background:
            self._ending = feed, endings.BackgroundEnding(feed.bridge, failure, self._report)
        else:
            endings.close(feed.bridge, failure, self._report)
            self._has_stopped |= feed.has_stopped

    def _finish_ending(self) -> None:
        if self._ending:
            (feed, ending), self._ending = self._ending, None
            ending.finish()
            self._has_stopped |= feed.has_stopped
