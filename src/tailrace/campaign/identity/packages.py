"""The installed packages that may be an analyst's own work, and so may change under one version."""

import hashlib
import re
import sys
from collections.abc import Iterable, Iterator
from contextlib import suppress
from functools import cache
from importlib.metadata import Distribution, distribution, distributions, packages_distributions
from importlib.util import find_spec

from tailrace.campaign.identity.digests import digest
from tailrace.campaign.identity.sources import SourceFile
from tailrace.executor.copies.ownership import files_of_small_package, is_library
from tailrace.protocol.state.snapshots import FROM_NO_INDEX

_BUILT_BY_SITES = {"matplotlib", "numba", "numpy", "pandas", "scipy", "skimage", "sklearn", "tailrace"}
"""Sites build these for each of their processors. Any other package from no index may be an analyst's."""
_CODE, _DATA = "recorded", "data"
"""The two parts of an installer's record. A step's reads inside a package are not observed, so a table there
counts by this record."""
_distributions = cache(packages_distributions)


def describe(modules: Iterable[str]) -> tuple[tuple[str, str, str], ...]:
    """The name, the version and digests of the contents of each such package that those modules lie in."""
    tops = {name.partition(".")[0] for name in modules} - {"tailrace"} - sys.stdlib_module_names
    code = (entry for name in sorted(tops) for entry in [*_entries(name)] or _recorded([name], _CODE))
    entries = *code, *_recorded(tops, _DATA)
    own = sorted(filter(_is_from_no_index, {name for name, _, _ in entries}))
    return *entries, *((name, FROM_NO_INDEX, "") for name in own)


def _is_from_no_index(name: str) -> bool:
    """Whether it was built from a folder or a repository, or put in its place with no installer."""
    installed = map(distribution, _distributions().get(name, ()))
    return any(_is_built_here(package) or not package.read_text("INSTALLER") for package in installed)


def _is_built_here(package: Distribution) -> bool:
    """Conda's packages come from an index, though they name the folder in which they were built."""
    return bool(package.read_text("direct_url.json")) and "conda" not in (
        package.read_text("INSTALLER") or ""
    )


def built_from_source(modules: Iterable[str]) -> list[tuple[str, str, str]]:
    """As `describe`, for packages of any size that came from no index, by the hashes of their code."""
    return _recorded(modules, _CODE)


def _recorded(modules: Iterable[str], part: str) -> list[tuple[str, str, str]]:
    tops = {name.partition(".")[0] for name in modules} - _BUILT_BY_SITES
    records = sorted(_source_records()[part].items())
    return [(top, f"{version} {part}", digest(*files)) for (top, version), files in records if top in tops]


@cache
def _source_records() -> dict[str, dict[tuple[str, str], list[str]]]:
    """By part, package and version: the installer's lines with the names and hashes of the files."""
    records: dict[str, dict[tuple[str, str], list[str]]] = {_CODE: {}, _DATA: {}}
    for package in distributions():
        if not _is_built_here(package):
            continue
        version = package.version
        for line in sorted((package.read_text("RECORD") or "").splitlines()):
            if "__pycache__/" not in line:
                part = _CODE if re.search(r"\.(py|so[.\d]*),", line) else _DATA
                records[part].setdefault((re.split("[/.]", line)[0], version), []).append(line)
    return records


def _entries(name: str) -> Iterator[tuple[str, str, str]]:
    spec = None
    with suppress(ImportError, ValueError):  # A function may import it only when it runs.
        spec = find_spec(name)
    if spec and spec.has_location and spec.origin and is_library(spec.origin):
        yield from _entries_at(name, spec.origin)


@cache
def _entries_at(name: str, origin: str) -> list[tuple[str, str, str]]:
    if (files := files_of_small_package(origin)) is None:
        return []
    texts = [text and text.digest for text in (SourceFile(str(file)).text() for file in files)]
    installed = [*map(distribution, _distributions().get(name, ()))]
    version = " ".join(sorted(package.version for package in installed))
    entries = [(name, version, hashlib.sha256(repr(texts).encode()).hexdigest()[:32])]
    # An index may hold several builds of one version, so machine code counts only if it came from elsewhere.
    own_files = (file for own in installed if own.read_text("direct_url.json") for file in own.files or ())
    if compiled := [file.hash.value for file in own_files if file.suffix == ".so" and file.hash]:
        entries.append((name, f"{version} compiled", digest(*sorted(compiled))))
    return entries
