"""The analyst's modules that workers import for a transcript's calls, as they were when the job began.

Each leg has new executors, which would import whatever the files hold by then. So the texts go with the
transcript. Of compiled modules only a digest goes, by which a change is noticed.
"""

import hashlib
from collections.abc import Iterable, Iterator
from contextlib import suppress
from importlib.machinery import EXTENSION_SUFFIXES
from os.path import realpath

from tailrace.campaign.identity import sources
from tailrace.executor import own_modules
from tailrace.executor.copies.ownership import is_library


class ImportedFiles:
    def __init__(self, names: Iterable[str]) -> None:
        self._texts: dict[str, own_modules.Text] = {}
        self._behind: dict[str, list[str]] = {}
        """For each of the names: the analyst's modules that its import may run."""
        files: dict[str, str] = {}
        for name in sorted(names):
            texts = sources.own_texts([name])
            found = {module: text.file for module, text in texts.items()} | dict(_compiled(name, texts))
            self._behind[name] = sorted(found)
            self._texts |= texts
            files |= found
        self._digests = {
            name: (file, _digest(file)) for name, file in files.items() if name not in self._texts
        }

    def install(self) -> None:
        """Makes this process import the texts in place of their files."""
        if texts := {name: text for name, text in self._texts.items() if _comes_from(name, text.file)}:
            own_modules.install(texts)

    def changed(self) -> dict[str, str]:
        """For each name whose import would now give something else: what has changed, in words."""
        changed = {
            module
            for module, (file, digest) in self._digests.items()
            if _comes_from(module, file) and _digest(file) != digest
        }
        causes = {}
        for name, behind in self._behind.items():
            if modules := changed.intersection(behind):
                causes[name] = f"the module {max(modules)}, whose file has changed"
        return causes


def _compiled(name: str, texts: dict[str, own_modules.Text]) -> Iterator[tuple[str, str]]:
    """The names and files of the analyst's compiled modules, among that one and what the texts import."""
    names = {name}
    for module, text in texts.items():
        package = module if text.is_package(module) else module.rpartition(".")[0]
        names.update(sources.imported_by(text.source, package))
    for module in names:
        file = (spec := sources.spec_of(module)) and spec.origin
        if file and file.endswith(tuple(EXTENSION_SUFFIXES)) and not is_library(file):
            yield module, file


def _comes_from(module: str, file: str) -> bool:
    """A worker takes a module from the analyst's folder only if its own path has none of that name."""
    spec = sources.spec_of(module)
    return spec is None or realpath(spec.origin or "") == realpath(file)


def _digest(file: str) -> str:
    with suppress(OSError), open(file, "rb") as opened:
        return hashlib.file_digest(opened, "sha256").hexdigest()
    return ""
