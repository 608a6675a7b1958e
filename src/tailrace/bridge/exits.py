"""Finds out which exception has ended the script. Python tells an exit handler nothing of a `SystemExit`."""

import gc
import sys
import threading
from functools import cache, wraps
from typing import Any, NoReturn

_UNRESERVED_TOOLS = (4, 3)
"""The ids of `sys.monitoring` that are not meant for debuggers, profilers and the like."""
_exits: list[SystemExit] = []
"""The `SystemExit` that has left the main thread's outermost frame, once one has."""


def fatal_error() -> BaseException | None:
    """For an exit handler. At an interactive prompt the last exception did not end the process."""
    if _exits:
        return _exits[0]
    return None if hasattr(sys, "ps1") else getattr(sys, "last_value", None)


def _note(code: object) -> None:
    if threading.current_thread() is threading.main_thread():
        _exits.append(SystemExit(code))  # The error itself would keep the script's frames alive.


if sys.version_info >= (3, 12):

    @cache
    def watch() -> None:
        """Has Python report each frame that an exception leaves. That costs other code nothing."""

        def unwinding(code: object, offset: int, error: BaseException) -> None:
            if isinstance(error, SystemExit) and sys._getframe(1).f_back is None:
                _note(error.code)

        monitoring = sys.monitoring
        for tool in [each for each in _UNRESERVED_TOOLS if monitoring.get_tool(each) is None][:1]:
            monitoring.use_tool_id(tool, "tailrace")
            monitoring.register_callback(tool, monitoring.events.PY_UNWIND, unwinding)
            monitoring.set_events(tool, monitoring.events.PY_UNWIND)

else:

    @cache
    def watch() -> None:
        """Python 3.11 has no `sys.monitoring`, so this watches for the interpreter's reading of the status.

        The interpreter reads `SystemExit.code` with no frame left only if nothing has caught the error.
        """
        slot = vars(SystemExit)["code"]

        def read(error: SystemExit) -> object:
            code = slot.__get__(error)
            if sys._getframe().f_back is None:
                _note(code)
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
