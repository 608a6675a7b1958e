"""The analyst's modules that workers import for a transcript's calls, as they were when the job began.

Each leg has new executors, which would import whatever the files hold by then. So the texts go with the
transcript. All else that an import reads stays on the disk, and `protocol.restarts.import_pins` pins it.
"""

from collections.abc import Mapping
from os.path import realpath

from tailrace.campaign.identity import sources
from tailrace.executor import own_modules


def install(texts: Mapping[str, own_modules.ModuleText]) -> None:
    """Makes this process import the texts in place of their files."""
    if own := {name: text for name, text in texts.items() if _comes_from(name, text.file)}:
        own_modules.install(own)


def _comes_from(module: str, file: str) -> bool:
    """A worker takes a module from the analyst's folder only if its own path has none of that name."""
    spec = sources.spec_of(module)
    return spec is None or realpath(spec.origin or "") == realpath(file)
