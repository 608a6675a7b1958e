"""Copies of an analyst's own modules, which travel with a recipe and with its programs.

A process that has opened them imports those modules from the copies, and not from its disk. So all executors
run the very text that was digested, even if a file is edited during the run, or a worker lacks it.
"""

import linecache
import os
import sys
from collections.abc import Callable, Iterator, Mapping
from contextlib import AbstractContextManager, contextmanager
from contextvars import ContextVar
from importlib.abc import MetaPathFinder, SourceLoader
from importlib.machinery import ModuleSpec, SourceFileLoader
from importlib.util import decode_source, spec_from_file_location
from pathlib import Path
from typing import Any

from tailrace.protocol.scopes import setting


class ModuleText(SourceLoader):
    """One module's source, and the loader that runs it."""

    def __init__(self, file: str, source: bytes) -> None:
        """A folder without an `__init__.py` has an empty one here."""
        self.file, self.source = file, source

    def get_filename(self, fullname: str) -> str:
        return self.file

    def get_resource_reader(self, fullname: str) -> Any:
        """A package's data files stay on the disk, where `importlib.resources` finds them."""
        return SourceFileLoader(fullname, self.file).get_resource_reader(fullname)

    def get_data(self, path: str) -> bytes:
        if path == self.file:
            return self.source
        with open(path, "rb") as file:  # `pkgutil.get_data` reads a package's other files in this way.
            return file.read()


class OwnModules(MetaPathFinder):
    """Unpickling it makes the process import these modules from it."""

    def __init__(self, texts: Mapping[str, ModuleText]) -> None:
        self.texts = texts

    def __reduce__(self) -> tuple[Any, ...]:
        return install, (self.texts,)

    def find_spec(self, fullname: str, path: object, target: object = None) -> ModuleSpec | None:
        if (text := self.texts.get(fullname)) is None:
            return None
        folders = [os.path.dirname(text.file)] if text.is_package(fullname) else None
        return spec_from_file_location(fullname, text.file, loader=text, submodule_search_locations=folders)


def with_modules(modules: OwnModules, recipe: Callable[[Any], Any], arrays: Any) -> Any:
    """Calls a recipe. A `partial` of this carries the modules in its pickle."""
    return recipe(arrays)


_SENT: ContextVar[OwnModules | None] = ContextVar("sent", default=None)


def sent_along(modules: OwnModules) -> AbstractContextManager[object]:
    """The programs that are compiled in this block carry these modules."""
    return setting(_SENT, modules if modules.texts else None)


def to_send() -> OwnModules | None:
    return _SENT.get()


def decoded(source: bytes) -> str:
    """Python imports a file that has any bytes in its comments, though its own `decode_source` refuses it."""
    try:
        return decode_source(source)
    except (SyntaxError, UnicodeDecodeError):
        return decode_source(source.decode(errors="replace").encode())


def source_of(file: str) -> bytes:
    """What an import of that file runs."""
    copies = [finder.texts for finder in sys.meta_path if isinstance(finder, OwnModules)]
    sent = [
        text.source for texts in copies for text in texts.values() if Path(text.file) == Path(file).absolute()
    ]
    return sent[0] if sent else Path(file).read_bytes()


@contextmanager
def uninstalled_afterwards() -> Iterator[None]:
    """Texts that are installed in this block are gone after it, and so are the modules that they made."""
    finders, lines = [*sys.meta_path], linecache.cache.copy()
    try:
        yield
    finally:
        for finder in [x for x in sys.meta_path if isinstance(x, OwnModules) and x not in finders]:
            sys.meta_path.remove(finder)
            for name, text in finder.texts.items():
                linecache.cache.pop(text.file, None)
                if getattr(sys.modules.get(name), "__loader__", None) is text:
                    del sys.modules[name]
        linecache.cache.update(lines)


def install(texts: Mapping[str, ModuleText]) -> OwnModules:
    for text in texts.values():
        # Tracebacks and digests read the text from this cache, which keeps an entry that has no date.
        lines = decoded(text.source).splitlines(keepends=True)
        linecache.cache[text.file] = (len(text.source), None, lines, text.file)
    sys.meta_path.insert(0, modules := OwnModules(texts))
    return modules
