"""One archive of all that a C or Fortran rank loads, to be unpacked on each node's own storage.

Without it every rank makes about 1,800 look-ups in a Python environment that all nodes share. The archive
mirrors that environment's folders. It has a copy of each file that a rank loads as it starts, and a link to
the original of every other. So a module or a library that is loaded only later is still found.
"""

import hashlib
import json
import os
import subprocess
import sys
import tarfile
from collections.abc import Collection, Iterator
from io import BytesIO
from pathlib import Path

MIRROR = "mirror"
"""The folder of the archive that stands for the root of the file system."""
_LIST_LOADED = """
import json, sys, tailrace.native.embedded, tailrace.native.calls
modules = [vars(module) for module in sys.modules.values() if module]
files = [module.get(name) for module in modules for name in ("__file__", "__cached__")]
libraries = [line.split(maxsplit=5)[-1].strip() for line in open("/proc/self/maps") if ".so" in line]
print(json.dumps([sys.path, [*filter(None, files), *libraries]]))
"""


def entry_name() -> str:
    """The archive's folder by which a rank finds the rest. Another environment's has another name."""
    return hashlib.sha256(os.fsencode(sys.prefix)).hexdigest()[:16]


def write(path: Path, libpython: Path) -> None:
    listing = subprocess.check_output([sys.executable, "-P", "-c", _LIST_LOADED])
    search_path, loaded = json.loads(listing.splitlines()[-1])
    # An editable install may be found by a hook, which the bundle's interpreter does not set up.
    folders = [Path(folder).resolve() for folder in (*search_path, Path(__file__).parents[2])]
    copied = {file.parent.resolve() / file.name for file in (libpython, *map(Path, loaded)) if file.is_file()}
    home = Path(sys.base_prefix).resolve()
    with tarfile.open(path, "w", dereference=True, format=tarfile.GNU_FORMAT) as archive:
        for file in sorted(copied):
            archive.add(file, f"{MIRROR}{file}")
        for other in _others_beside(copied, [home, *folders]):
            # A library is often loaded by the name of a link to it.
            real = Path(os.path.realpath(other))
            _add_link(
                archive, f"{MIRROR}{other}", os.path.relpath(real, other.parent) if real in copied else other
            )
        text = os.fsencode("\n".join(f"/{MIRROR}{folder}" for folder in dict.fromkeys(folders)))
        paths = tarfile.TarInfo(f"{entry_name()}/paths")
        paths.size = len(text)
        archive.addfile(paths, BytesIO(text))
        _add_link(archive, f"{entry_name()}/lib", f"../{MIRROR}{libpython.parent.resolve()}")
        # A rank looks for this link, so it comes last, and a half-unpacked archive is not used.
        _add_link(archive, f"{entry_name()}/home", f"../{MIRROR}{home}")


def _others_beside(copied: Collection[Path], roots: Collection[Path]) -> Iterator[Path]:
    """What else lies in the folders that lead from the roots to the copied files."""
    mirrored = {folder for file in copied for folder in file.parents}
    for folder in sorted(mirrored):
        if any(map(folder.is_relative_to, roots)):
            yield from (entry for entry in folder.iterdir() if entry not in copied and entry not in mirrored)


def _add_link(archive: tarfile.TarFile, name: str, target: Path | str) -> None:
    link = tarfile.TarInfo(name)
    link.type, link.linkname = tarfile.SYMTYPE, str(target)
    archive.addfile(link)
