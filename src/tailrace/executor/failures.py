"""Words an exception for the analyst whose task raised it."""

import linecache
import sys
import traceback

from tailrace.protocol.control import clocks

_LIBRARIES = {"cloudpickle", "dask", "numpy", "scipy", "tailrace", "toolz", *sys.stdlib_module_names}
"""A failure is reported at the innermost line of code that lies outside these packages."""


class ClockError(ValueError):
    """The step's time lies before the latest that the state has taken in, and its watermark did not know."""

    def __init__(self, time: float, latest: float) -> None:
        super().__init__(time, latest)
        self.time, self.latest = time, latest

    def __str__(self) -> str:
        return clocks.went_back(self.time, self.latest)


def explain(error: BaseException) -> str:
    """Describes an exception in text that any message can carry.

    Surrogates, as in a file name that is not UTF-8, are escaped.
    """
    return _describe(error).encode(errors="backslashreplace").decode()


def _describe(error: BaseException) -> str:
    if isinstance(error, ModuleNotFoundError) and error.name:
        return (
            f"module {error.name!r} is missing on the workers: install it there, or send it with the job by "
            "calling cloudpickle.register_pickle_by_value(module) before submitting"
        )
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
