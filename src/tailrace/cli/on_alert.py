"""Which results begin an alert, and the command that `tailrace watch --on-alert` runs for them."""

import subprocess
import sys
import threading
from collections.abc import Iterable
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any, TypeAlias

from tailrace.analyses.values import alerts_in
from tailrace.cli.json_lines import to_json
from tailrace.cli.text import note
from tailrace.client import Result
from tailrace.protocol.state import legs

AlertPaths: TypeAlias = frozenset[tuple[Any, ...]]
"""Some of the alerts in one analysis' value, each by the keys that lead to it."""

COMMANDS_AT_ONCE = 8
RETRY_S = 1.0


class Firings:
    """Notices when an alert goes from quiet to fired. Each step is judged against the step before it."""

    def __init__(self) -> None:
        self._firing: dict[tuple[str, int], dict[str, AlertPaths]] = {}
        """By analysis, step and run: what was firing after the last step of each unbroken stretch."""

    def begun(self, analysis: str, result: Result, previous_step: int) -> AlertPaths:
        """The alerts that begin with this result. A step without a value neither begins one nor ends one.

        A restart goes on from the run that ended with the step before. If that step is unknown, as after a
        hung or a replaced analysis that is still behind, whatever fires is news.
        """
        run, by_run = legs.whole_run(result.run), self._firing.get((analysis, previous_step), {})
        firing = before = by_run.pop(run) if run in by_run else next(reversed(by_run.values()), frozenset())
        if not by_run:
            self._firing.pop((analysis, previous_step), None)
        if result.status == "ok":
            firing = frozenset(path for path, alert in alerts_in(result.value).items() if alert.fired)
        self._firing.setdefault((analysis, result.step), {})[run] = firing
        return firing - before


class AlertCommand:
    """A shell command that runs in the background for each alert that begins."""

    def __init__(self, command: str, analyses: Iterable[str]) -> None:
        self._command, self._may_alert = command, set(analyses)
        self._pool = ThreadPoolExecutor(COMMANDS_AT_ONCE)
        self._runs: list[Future[bool]] = []
        self._is_finishing = threading.Event()

    def see(self, analysis: str, result: Result, has_fired: bool, details: object) -> None:
        if has_fired:
            self._runs.append(self._pool.submit(self._run, b"".join([*to_json(details), b"\n"])))
        if result.status == "ok" and analysis in self._may_alert and not alerts_in(result.value):
            self._may_alert.remove(analysis)
            if not self._may_alert:
                note("None of these analyses is a tailrace.alert, so the --on-alert command will not run.")

    def finish(self) -> int:
        """Waits for the commands, and returns how many of them failed."""
        self._is_finishing.set()
        return sum(not run.result() for run in self._runs)

    def _run(self, details: bytes) -> bool:
        """The command's output goes to standard error, which leaves standard output to the results."""
        while True:
            try:
                code = subprocess.run(self._command, shell=True, input=details, stdout=sys.stderr).returncode
                break
            except OSError as error:
                note(f"The --on-alert command could not be started: {error}")
                if self._is_finishing.is_set() or not threading.main_thread().is_alive():
                    return False
                self._is_finishing.wait(RETRY_S)
        if code:
            note(f"The --on-alert command ended with exit code {code}.")
        return code == 0
