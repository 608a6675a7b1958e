"""`tailrace demo`: starts everything, shows the run in the terminal, and stops everything."""

import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager

from rich.console import Console
from rich.live import Live

from tailrace.cli import demo_view
from tailrace.cli.text import duration, note, say
from tailrace.client import Client
from tailrace.dashboard.monitor import Monitor
from tailrace.dashboard.server import link, serving
from tailrace.dashboard.views.snapshots import BoardSnapshot
from tailrace.demo import analyses
from tailrace.demo.simulation import Simulation
from tailrace.local import LocalCluster

REFRESH_S = 0.2
FAREWELL_S = 5.0
"""The longest that the server outlives the run, so that an open page learns that the run has ended."""


class CountedPages:
    """The source of the dashboard's pages, which counts how often they ask."""

    def __init__(self, monitor: Monitor) -> None:
        self._monitor, self._requests = monitor, 0
        self.sheet = monitor.sheet

    def snapshot(self) -> BoardSnapshot:
        self._requests += 1
        return self._monitor.snapshot()

    def wait_until_shown(self) -> None:
        """If a page has been open, waits until it has had the time to fetch and draw the present state."""
        enough, give_up_at = self._requests + 3, time.monotonic() + FAREWELL_S
        while 0 < self._requests < enough and time.monotonic() < give_up_at:
            time.sleep(REFRESH_S / 4)


def run(ranks: int, workers: int, steps: int, port: int) -> None:
    with ExitStack() as stack:
        cluster = stack.enter_context(LocalCluster(workers=workers))
        client = stack.enter_context(Client(cluster.address))
        monitor = stack.enter_context(Monitor(client))
        url = stack.enter_context(serving(pages := CountedPages(monitor), monitor.token, "127.0.0.1", port))
        say(f"Cluster: {cluster.address}")
        say(f"Dashboard: {link(url, cluster.token)}")
        note(f"Waiting for {ranks} rank{'s' * (ranks > 1)} of a Hasegawa-Wakatani turbulence solver")
        simulation = stack.enter_context(Simulation(cluster.address, ranks, steps))
        job = analyses.submit(client)
        simulation.begin()
        print(job.contract, flush=True)
        with _display() as show:
            while simulation.running:
                show(monitor)
                time.sleep(REFRESH_S)
            reports = simulation.finish()
            while not monitor.finished:
                time.sleep(REFRESH_S / 4)
            show(monitor)
        median_s = max(report.median_stall_s for report in reports)
        worst_s = max(report.worst_stall_s for report in reports)
        say(
            f"Done: {reports[0].accepted} steps accepted, {reports[0].skipped} skipped. "
            f"The slowest rank's put took a median of {duration(median_s)}, and {duration(worst_s)} at worst."
        )
        pages.wait_until_shown()


@contextmanager
def _display() -> Iterator[Callable[[Monitor], None]]:
    console = Console()
    if console.is_terminal and not console.is_dumb_terminal:
        with Live(console=console, auto_refresh=False) as live:
            yield lambda monitor: live.update(demo_view.screen(monitor), refresh=True)
    else:
        yield demo_view.PlainView().show
