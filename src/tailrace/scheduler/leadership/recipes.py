"""The recipes of a cluster, kept in a file beside its log for the cluster that may replace it.

The file has what the analysts submitted, and no state or result. Each scheduler writes a file of its own, and
then removes those of earlier ones. So one that wakes from a pause cannot overwrite its successor's.
Once the recipes are gone, a file without any says so, since a mere absence would not outrank that one's.

Every call here may block for as long as the file system stalls.
"""

import logging
import os
from collections.abc import Mapping
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import msgspec

from tailrace import __version__, storage
from tailrace.errors import ClusterError
from tailrace.net import contact
from tailrace.protocol.control.job_records import JobRecord
from tailrace.protocol.state_machine import Payload
from tailrace.scheduler.leadership.entries import Entry

logger = logging.getLogger("tailrace")

PREFIX = "recipes-"


class KeptRecipes(NamedTuple):
    records: list[JobRecord] = []
    """As `JobRecord.for_next_cluster` gives them."""
    documents: Mapping[str, Payload] = {}


class _Heading(msgspec.Struct):
    """The file's first line. The packed records follow it, and then the documents."""

    release: str
    cluster: str
    records_bytes: int = 0
    sizes: dict[str, int] = {}


class RecipeFiles:
    def __init__(self, contact_file: Path, claim: Entry) -> None:
        self._folder, self._cluster, self._epoch = (
            contact.log_folder(contact_file),
            claim.cluster,
            claim.epoch,
        )
        self._written: bytes | None = None

    def read(self) -> KeptRecipes:
        """What the latest scheduler of the same cluster has kept."""
        try:
            for path in self._files_before(self._epoch)[-1:]:
                with path.open("rb") as file:
                    heading = msgspec.json.decode(file.readline(), type=_Heading)
                    if heading.cluster != self._cluster or not heading.records_bytes:
                        break
                    storage.check_private(file)
                    if heading.release != __version__:
                        raise ValueError(f"Tailrace {heading.release} has written them")
                    records = msgspec.msgpack.decode(file.read(heading.records_bytes), type=list[JobRecord])
                    documents = {name: file.read(size) for name, size in heading.sizes.items()}
                    if sum(map(len, documents.values())) < sum(heading.sizes.values()):
                        raise ValueError("the file is cut short")
                    return KeptRecipes(records, documents)
        except FileNotFoundError:  # Only a scheduler whose workers have the recipes can have removed it.
            pass
        except OSError as error:
            raise ClusterError(f"the recipes in {self._folder} cannot be read: {error.strerror}") from None
        except ValueError as error:
            logger.warning("the recipes in %s are left out, so submit them again: %s", self._folder, error)
        return KeptRecipes()

    def keep(self, kept: KeptRecipes) -> None:
        """Writes them, unless the folder has them already, or has never had any. Raises OSError."""
        if kept.records or self._written is not None or self._files_before(self._epoch):
            self._write(kept)

    def keep_none(self) -> None:
        """For a cluster that is stopped. On a full disk it removes the files instead. Raises OSError."""
        try:
            self._write(KeptRecipes())
        except OSError:
            self._remove_before(self._epoch + 1)

    def _write(self, kept: KeptRecipes) -> None:
        own = self._folder / f"{PREFIX}{self._epoch}"
        records = msgspec.msgpack.encode(kept.records) if kept.records else b""
        if not (records == self._written and own.exists()):
            sizes = {name: len(document) for name, document in kept.documents.items()}
            heading = _Heading(__version__, self._cluster, len(records), sizes)
            contents = [msgspec.json.encode(heading), b"\n", records, *kept.documents.values()]
            storage.write_whole(own, b"".join(contents), storage.PRIVATE_MODE)
        self._remove_before(self._epoch)
        self._written = records

    def _remove_before(self, epoch: int) -> None:
        for path in self._files_before(epoch):
            path.unlink(missing_ok=True)

    def _files_before(self, end: int) -> list[Path]:
        """The files of the schedulers before that epoch, oldest first."""
        with suppress(FileNotFoundError):
            names = (
                name.removeprefix(PREFIX) for name in os.listdir(self._folder) if name.startswith(PREFIX)
            )
            epochs = sorted(int(name) for name in names if name.isdecimal())
            return [self._folder / f"{PREFIX}{epoch}" for epoch in epochs if epoch < end]
        return []
