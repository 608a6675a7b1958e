"""A digest of all that a recipe takes from outside while it runs, whichever analysis that may reach.

Equal inputs prove that a recipe is unchanged. Unequal ones prove nothing, so this errs towards counting much.
"""

import os
import sys
from collections.abc import Iterator
from contextlib import suppress
from functools import partial

from tailrace.campaign.identity import packages, sources
from tailrace.campaign.identity.digests import digest
from tailrace.executor.reads.fingerprints import HASHED_BYTES, locate
from tailrace.executor.reads.subjects import Observed, may_be_analysts
from tailrace.executor.reads.watcher import Watcher
from tailrace.protocol.restarts.reads import Subject


class RecipeInputs:
    """Adds up what the code in its watcher's `with` blocks reads and imports."""

    def __init__(self) -> None:
        self.watcher, self._modules_before = Watcher(is_in_run=False), set(sys.modules)
        self._subjects: set[Subject] = set()
        self._start, self._is_complete = os.getcwd(), True

    def take(self) -> Observed | None:
        """What has been observed since the last call."""
        if observed := self.watcher.take():
            self._subjects |= observed.subjects | observed.incidental
            self._is_complete &= observed.is_complete
        return observed

    def imported(self) -> set[str]:
        """`importlib_metadata` loads more of itself when Tailrace looks a version up, so that is left out."""
        new = sys.modules.keys() - self._modules_before
        return {name for name in new if not name.startswith("importlib_metadata.")}

    def digest(self) -> str:
        """The digest of all inputs. It is empty if the code may have read what cannot be observed."""
        self.take()
        with suppress(OSError):
            return digest(*self._parts()) if self._is_complete else ""
        return ""

    def _parts(self) -> Iterator[object]:
        yield self._start
        # A large file's date counts here, so it need not be read whole.
        fingerprint = partial(self.watcher.fingerprints.of, is_sampled=True)
        texts = sources.own_texts(imported := self.imported())
        with_text = {os.path.abspath(text.file) for text in texts.values()}
        for subject in sorted(self._subjects):
            # An imported module counts by its text. One that was loaded by its path is only seen here.
            if subject.kind != "module" or os.path.abspath(locate(subject.name)) not in with_text:
                yield subject, fingerprint(subject), _status(subject)
        yield sorted((name, text.source) for name, text in texts.items())
        yield packages.built_from_source(imported)
        for name in sorted(imported - texts.keys()):
            file = getattr(sys.modules.get(name), "__dict__", {}).get("__file__")
            if isinstance(file, str) and may_be_analysts(file):
                yield name, fingerprint(Subject("file", file))


def _status(subject: Subject) -> tuple[int, int] | None:
    """The size and the date of a file that the code has asked about, or whose fingerprint has only parts."""
    with suppress(OSError):
        status = os.stat(locate(subject.name))
        if subject.kind == "presence" or (subject.kind == "file" and status.st_size > HASHED_BYTES):
            return status.st_size, status.st_mtime_ns
    return None
