"""`tailrace dashboard`."""

import secrets
import sys
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from tempfile import NamedTemporaryFile

from tailrace.cli.text import note
from tailrace.client import Client
from tailrace.dashboard.monitor import Monitor
from tailrace.dashboard.readers import POLL_S
from tailrace.dashboard.server import PageSource, ScanSource, link, serving, viewing_token
from tailrace.net import contact
from tailrace.recording.manifest import require_tables


@contextmanager
def of_cluster(client: Client, host: str, port: int) -> Iterator[tuple[str, Path]]:
    """Serves the page. Yields the link to print, and a private file with the viewing token."""
    with Monitor(client) as monitor, _served(monitor, monitor.token, host, port) as access:
        yield access


@contextmanager
def of_directory(directory: Path, host: str, port: int) -> Iterator[tuple[str, Path]]:
    """As `of_cluster`, for a directory of `--keep` or a pool's folder."""
    require_tables("showing a recording")
    from tailrace.dashboard.recorded import Recording
    from tailrace.dashboard.scan import RecordedScan, is_scan

    token = contact.chosen_token() or secrets.token_hex()
    source = RecordedScan(directory) if is_scan(directory) else Recording(directory)
    with source, _served(source, lambda: token, host, port) as access:
        yield access


@contextmanager
def _served(
    source: PageSource | ScanSource, token: Callable[[], str], host: str, port: int
) -> Iterator[tuple[str, Path]]:
    """Only a terminal gets the token in its link, since others can often read a log."""

    def follow_token(shown: str) -> None:
        """A new cluster may bring another."""
        while not is_closed.wait(POLL_S):
            if shown != (shown := token()):
                file.seek(0)
                print(viewing_token(shown), file=file, flush=True)
                where = link(url, shown) if sys.stdout.isatty() else f"it is in the file {file.name}"
                note(f"The cluster has a new token, and so has the page: {where}")

    is_closed = threading.Event()
    with (
        serving(source, token, host, port) as url,
        NamedTemporaryFile("w", prefix="tailrace-", suffix=".token") as file,
    ):
        print(viewing_token(first := token()), file=file, flush=True)
        (follower := threading.Thread(target=follow_token, args=[first], daemon=True)).start()
        try:
            yield link(url, first) if sys.stdout.isatty() else url, Path(file.name)
        finally:
            is_closed.set()
            follower.join()
