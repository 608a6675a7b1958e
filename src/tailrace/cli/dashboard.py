"""`tailrace dashboard`."""

import os
import secrets
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from importlib.util import find_spec
from pathlib import Path
from tempfile import NamedTemporaryFile

from tailrace.client import Client
from tailrace.dashboard.monitor import Monitor
from tailrace.dashboard.server import link, serving, viewing_token
from tailrace.net import contact


@contextmanager
def of_cluster(client: Client, host: str, port: int) -> Iterator[str]:
    """Serves the page, and yields the link to print."""
    with Monitor(client) as monitor, serving(monitor, monitor.token, host, port) as url:
        yield _printable(url, monitor.token())


@contextmanager
def of_recording(directory: Path, host: str, port: int) -> Iterator[tuple[str, Path]]:
    """Serves the page. Yields the link to print, and a private file with the token, as a contact file has."""
    if not (find_spec("xarray") and find_spec("zarr")):
        raise ValueError("showing a recording needs xarray and zarr: install tailrace[tables]")
    from tailrace.dashboard.recorded import Recording

    token = os.environ.get(contact.TOKEN_VARIABLE) or secrets.token_hex()
    with (
        Recording(directory) as recording,
        serving(recording, lambda: token, host, port) as url,
        NamedTemporaryFile("w", prefix="tailrace-", suffix=".token") as file,
    ):
        print(viewing_token(token), file=file, flush=True)
        yield _printable(url, token), Path(file.name)


def _printable(url: str, token: str) -> str:
    """Only a terminal gets the token, since others can often read a log."""
    return link(url, token) if sys.stdout.isatty() else url
