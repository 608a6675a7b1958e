"""The source of a recipe's file, and the folder of a recording that keeps each one that it has had."""

import hashlib
from contextlib import suppress
from pathlib import Path

import msgspec
from msgspec import Struct

from tailrace import storage


class RecipeText(Struct, frozen=True):
    source: bytes
    modules: dict[str, tuple[str, bytes]]
    """By name: the file and the source of each of the analyst's own modules that it imports."""
    repeatable_inputs: str = ""
    """A digest of inputs with which two runs of the file have given the same."""
    text_in_0_6: str = ""
    """The digest of the last text that 0.6.0 submitted for this recording. Each text hands it on."""

    @property
    def digest(self) -> str:
        sources = [self.source, *(source for _, (_, source) in sorted(self.modules.items()))]
        return hashlib.sha256(repr(sources).encode()).hexdigest()


def read(folder: Path, digest: str) -> RecipeText | None:
    """None if it is gone or damaged. An edit is then judged by the states' digests alone."""
    with suppress(OSError, msgspec.DecodeError):
        storage.check_guarded(folder.parent, folder, path := folder / f"{digest}.json")
        return msgspec.json.decode(path.read_bytes(), type=RecipeText)
    return None


def write(folder: Path, text: RecipeText) -> None:
    if read(folder, text.digest) != text:
        folder.mkdir(storage.FOLDER_MODE, exist_ok=True)
        with storage.durable(folder / f"{text.digest}.json") as file:
            file.write(msgspec.json.encode(text))
