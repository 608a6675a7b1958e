"""Words an exception for the analyst whose task raised it."""

import errno
import linecache
import sys
import threading
import traceback

from tailrace.executor import children

_LIBRARIES = {"cloudpickle", "dask", "numpy", "scipy", "tailrace", "toolz", *sys.stdlib_module_names}
"""A failure is reported at the innermost line of code that lies outside these packages."""
MOST_CHARACTERS = 1000
"""The longest reason. Every failed step keeps one, and readers are sent hundreds in a message."""

shortage = threading.Event()
"""Set once a task has run out of memory, threads or files. A leak would then fail every later step too."""


class ClockError(ValueError):
    """The step's time lies before the latest that the state has taken in, and its watermark did not know.

    A state of format 1 has no time, and nor has one whose last step was a warm-up without a finite one.
    """

    def __init__(self, time: float, latest: float) -> None:
        super().__init__(time, latest)
        self.time, self.latest = time, latest

    def __str__(self) -> str:
        return f"the time {self.time:g} follows {self.latest:g}, so a new average begins with the next step"


def explain(error: BaseException) -> str:
    """Describes an exception in text that any message can carry.

    Surrogates, as in a file name that is not UTF-8, are escaped. Every exception that comes out of an
    analyst's code passes through here, so this is also where a forked child ends and a shortage is noted.
    """
    children.end_if_forked(error)
    if _is_shortage(error):
        shortage.set()
    text, half = _describe(error), MOST_CHARACTERS // 2
    if len(text) > MOST_CHARACTERS:  # The end names the line.
        text = f"{text[:half]} [{len(text) - 2 * half:,} characters left out] {text[-half:]}"
    return text.encode(errors="backslashreplace").decode()


def _is_shortage(error: BaseException) -> bool:
    """Whether it is one of Python's three ways to say so, or was raised while one was being handled."""
    seen: list[BaseException] = []
    cause: BaseException | None = error
    while cause is not None and all(cause is not earlier for earlier in seen):
        seen.append(cause)
        cause = cause.__context__
    return any(
        isinstance(cause, MemoryError)
        or (isinstance(cause, OSError) and cause.errno in (errno.ENOMEM, errno.EMFILE))
        or (type(cause) is RuntimeError and "can't start new thread" in str(cause))
        for cause in seen
    )


def _describe(error: BaseException) -> str:
    if isinstance(error, ModuleNotFoundError) and error.name:
        return f"module {error.name!r} is missing on the workers: install it, or put it on their PYTHONPATH"
    try:
        reason = f"{type(error).__name__}: {error}".removesuffix(": ")
    except Exception:  # An analyst's own exception can have a faulty `__str__`.
        reason = type(error).__name__
    for frame, number in reversed(list(traceback.walk_tb(error.__traceback__))):
        if frame.f_globals.get("__name__", "").partition(".")[0] not in _LIBRARIES:
            # The code of a function that was pickled by value no longer names its file.
            file, function = frame.f_globals.get("__file__", frame.f_code.co_filename), frame.f_code.co_name
            place = f"{file}, line {number}, in {function}: {linecache.getline(file, number).strip()}"
            return f"{reason} ({place.removesuffix(': ')})"
    return reason
