"""Finds out which exception has ended the script. Python tells an exit handler nothing of a `SystemExit`."""

import atexit
import gc
import multiprocessing.util
import sys
import threading
from collections.abc import Callable
from functools import cache, wraps
from multiprocessing.process import BaseProcess
from typing import Any, NoReturn

_UNRESERVED_TOOLS = (4, 3)
"""The ids of `sys.monitoring` that are not meant for debuggers, profilers and the like."""
_CHILDS_START = vars(BaseProcess)["_bootstrap"].__code__
"""The code that calls `run` in a child of `multiprocessing`, and catches whatever that raises."""
_exits: list[BaseException] = []
"""The `SystemExit` that has ended the script, or any error that has ended a child of `multiprocessing`."""


def call_at_exit(handler: Callable[[], None]) -> Callable[[], None]:
    """Returns a function that takes the handler back."""
    _watch()
    atexit.register(handler)
    is_child = multiprocessing.parent_process() is not None
    finalizer = (
        multiprocessing.util.Finalize(None, _end_child, [handler], exitpriority=0) if is_child else None
    )

    def take_back() -> None:
        atexit.unregister(handler)
        if finalizer:
            finalizer.cancel()

    return take_back


def _end_child(handler: Callable[[], None]) -> None:
    """A child of `multiprocessing` runs this as its target ends, maybe while an error is on the way out."""
    error = sys.exception()
    if error and error.__traceback__ and error.__traceback__.tb_frame.f_code is _CHILDS_START:
        _note(error)
    if multiprocessing.get_start_method() != "spawn":  # A forked one may run no `atexit` handler.
        vars(threading)["_shutdown"]()  # It waits for the solver's threads, as the child is about to.
        handler()


def fatal_error() -> BaseException | None:
    """For an exit handler. At an interactive prompt the last exception did not end the process."""
    if _exits:
        return _exits[0]
    return None if hasattr(sys, "ps1") else getattr(sys, "last_value", None)


def _note(error: BaseException) -> None:
    if threading.current_thread() is threading.main_thread():
        _exits.append(error)


if sys.version_info >= (3, 12):

    @cache
    def _watch() -> None:
        """Has Python report each frame that an exception leaves. That costs other code nothing."""

        def unwinding(code: Any, offset: int, error: BaseException) -> None:
            caller = sys._getframe(1).f_back
            if isinstance(error, SystemExit) and caller is None:
                _note(SystemExit(error.code))  # The error itself would keep the script's frames alive.
            elif caller and caller.f_code is _CHILDS_START and code.co_name == "run":
                _note(error)

        monitoring = sys.monitoring
        for tool in [each for each in _UNRESERVED_TOOLS if monitoring.get_tool(each) is None][:1]:
            monitoring.use_tool_id(tool, "tailrace")
            monitoring.register_callback(tool, monitoring.events.PY_UNWIND, unwinding)
            monitoring.set_events(tool, monitoring.events.PY_UNWIND)

else:

    @cache
    def _watch() -> None:
        """Python 3.11 has no `sys.monitoring`, so this watches for the interpreter's reading of the status.

        The interpreter reads `SystemExit.code` with no frame left only if nothing has caught the error.
        """
        slot = vars(SystemExit)["code"]

        def read(error: SystemExit) -> object:
            code = slot.__get__(error)
            if sys._getframe().f_back is None:
                _note(SystemExit(code))
            return code

        # A built-in class refuses `setattr`, so its dictionary is changed directly.
        gc.get_referents(vars(SystemExit))[0]["code"] = property(read, slot.__set__, slot.__delete__)
        sys._clear_type_cache()

        # The built-in `sys.exit` leaves a bare status, and makes no error unless something catches it.
        original = sys.exit

        @wraps(original)
        def exit_with_error(status: Any = None, /) -> NoReturn:
            try:
                original(status)
            except SystemExit:
                raise  # Catching the status has turned it into an error.

        sys.exit = exit_with_error
