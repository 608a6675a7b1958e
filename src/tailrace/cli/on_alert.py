"""Which results begin an alert, and the command that `tailrace watch --on-alert` runs for them."""

import subprocess
import sys
from collections.abc import Hashable, Iterable
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any

from tailrace.analyses.values import alerts_in
from tailrace.cli.json_lines import to_json
from tailrace.cli.text import note
from tailrace.client import Result
from tailrace.protocol.state import legs

COMMANDS_AT_ONCE = 8


class Firings:
    """Notices when an alert goes from quiet to fired."""

    def __init__(self) -> None:
        self._firing: dict[str, dict[Hashable, tuple[int, set[tuple[Any, ...]]]]] = {}
        """The latest step with a value, and what fired on it, by analysis, and by job and run.

        A replaced job's last results may come among its successor's first.
        """

    def begins(self, source: Hashable, analysis: str, result: Result) -> bool:
        """A step without a value neither begins an alert nor ends one.

        The `source` is the job, or whatever else gives its steps in order.
        """
        if result.status != "ok":
            return False
        firing = {path for path, alert in alerts_in(result.value).items() if alert.fired}
        latest, series = self._firing.setdefault(analysis, {}), (source, legs.whole_run(result.run))
        # A replacement or a restart goes on from earlier alerts only if those are known for the step before.
        earlier = (seen for seen in reversed(latest.values()) if seen[0] == result.step - 1)
        _, before = latest.get(series) or next(earlier, (0, set()))
        latest[series] = result.step, firing
        return bool(firing - before)


class AlertCommand:
    """A shell command that runs in the background for each alert that begins."""

    def __init__(self, command: str, analyses: Iterable[str]) -> None:
        self._command, self._may_alert = command, set(analyses)
        self._pool = ThreadPoolExecutor(COMMANDS_AT_ONCE)
        self._runs: list[Future[bool]] = []

    def see(self, analysis: str, result: Result, has_fired: bool, details: object) -> None:
        if has_fired:
            self._runs.append(self._pool.submit(self._run, b"".join([*to_json(details), b"\n"])))
        if result.status == "ok" and analysis in self._may_alert and not alerts_in(result.value):
            self._may_alert.remove(analysis)
            if not self._may_alert:
                note("None of these analyses is a tailrace.alert, so the --on-alert command will not run.")

    def finish(self) -> int:
        """Waits for the commands, and returns how many of them failed."""
        return sum(not run.result() for run in self._runs)

    def _run(self, details: bytes) -> bool:
        """The command's output goes to standard error, which leaves standard output to the results."""
        code = subprocess.run(self._command, shell=True, input=details, stdout=sys.stderr).returncode
        if code:
            note(f"The --on-alert command ended with exit code {code}.")
        return code == 0
