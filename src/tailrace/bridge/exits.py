"""Finds out which exception has ended the script. Python tells an exit handler nothing of a `SystemExit`."""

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


def _note(error: SystemExit) -> None:
    if threading.current_thread() is threading.main_thread():
        _exits.append(SystemExit(error.code))  # The error itself would keep the script's frames alive.


if sys.version_info >= (3, 12):

    @cache
    def watch() -> None:
        """Has Python report each frame that an exception leaves. That costs other code nothing."""

        def unwinding(code: object, offset: int, error: BaseException) -> None:
            if isinstance(error, SystemExit) and sys._getframe(1).f_back is None:
                _note(error)

        monitoring = sys.monitoring
        for tool in [each for each in _UNRESERVED_TOOLS if monitoring.get_tool(each) is None][:1]:
            monitoring.use_tool_id(tool, "tailrace")
            monitoring.register_callback(tool, monitoring.events.PY_UNWIND, unwinding)
            monitoring.set_events(tool, monitoring.events.PY_UNWIND)

else:

    class _Exit(SystemExit):
        def __getattribute__(self, name: str) -> Any:
            # The interpreter reads the status, with no frame left, only if nothing has caught the error.
            if name == "code" and sys._getframe().f_back is None:
                _note(self)
            return super().__getattribute__(name)

    @cache
    def watch() -> None:
        """Python 3.11 has no `sys.monitoring`, so only the calls of `sys.exit` from now on can be seen."""
        original = sys.exit

        @wraps(original)
        def exit_and_tell(status: Any = None, /) -> NoReturn:
            try:
                original(status)
            except SystemExit as error:
                # Another thread ends quietly only on a plain `SystemExit`.
                if threading.current_thread() is not threading.main_thread():
                    raise
                raise _Exit(*error.args) from None

        sys.exit = exit_and_tell
