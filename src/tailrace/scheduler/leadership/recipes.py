"""The recipes of a cluster, kept in a file beside its log for the cluster that may replace it.

The file has what the analysts submitted, and no state or result. Each scheduler writes a file of its own, and
then removes those of earlier ones. So one that wakes from a pause cannot overwrite its successor's.

Every call here may block for as long as the file system stalls.
"""

import logging
import os
import stat
import tempfile
from collections.abc import Mapping
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import msgspec

from tailrace import __version__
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
        self._written = b""

    def read(self) -> KeptRecipes:
        """What the latest scheduler of the same cluster has kept."""
        try:
            for path in self._earlier()[-1:]:
                with path.open("rb") as file:
                    heading = msgspec.json.decode(file.readline(), type=_Heading)
                    if heading.cluster != self._cluster:
                        break
                    found = os.fstat(file.fileno())
                    if found.st_uid != os.getuid() or found.st_mode & (stat.S_IWGRP | stat.S_IWOTH):
                        raise ValueError("another user may have written them, and they would run as code")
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
        """Writes them, unless the folder has them already. Raises OSError."""
        own, earlier = self._folder / f"{PREFIX}{self._epoch}", self._earlier()
        records = msgspec.msgpack.encode(kept.records) if kept.records else b""
        if records and not (records == self._written and own.exists()):
            sizes = {name: len(document) for name, document in kept.documents.items()}
            heading = _Heading(__version__, self._cluster, len(records), sizes)
            with tempfile.TemporaryDirectory(dir=self._folder, prefix="draft-") as drafts:
                with open(
                    os.open(draft := Path(drafts, own.name), os.O_CREAT | os.O_WRONLY, 0o600), "wb"
                ) as file:
                    file.writelines([msgspec.json.encode(heading), b"\n", records, *kept.documents.values()])
                    file.flush()
                    os.fsync(file.fileno())
                draft.replace(own)
        for path in [*earlier, own] if self._written and not records else earlier:
            path.unlink(missing_ok=True)
        self._written = records

    def _earlier(self) -> list[Path]:
        """The files of earlier schedulers, oldest first."""
        with suppress(FileNotFoundError):
            names = (
                name.removeprefix(PREFIX) for name in os.listdir(self._folder) if name.startswith(PREFIX)
            )
            epochs = sorted(int(name) for name in names if name.isdecimal())
            return [self._folder / f"{PREFIX}{epoch}" for epoch in epochs if epoch < self._epoch]
        return []
