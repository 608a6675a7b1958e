"""Saved states: a directory with `states.json`, and a folder for each state.

A folder has `parts.json` and one `.npz` file from each worker, and never changes once `states.json` names it.
A state with many chunks lists them in the pages of `pages.zip`, of which a worker reads only a few.
`states.json` is made before any folder and replaced last, so a failed save leaves the one before it whole.
A folder is removed only if a save has noted it in `states.unsettled`, so one that is merely unknown stays.
Every file has checksums, and reading a damaged one raises `DamagedError` with its path.
"""

import errno
import io
import math
import mmap
import os
import pickle
import re
import shutil
import struct
import zipfile
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path
from typing import IO, Any, NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray
from xxhash import xxh3_64_hexdigest

import tailrace
from tailrace import storage
from tailrace.campaign import excerpts
from tailrace.formats import state_files, versioned
from tailrace.formats.state_files import StateParts
from tailrace.protocol import paths, pythons
from tailrace.protocol.control.jobs import StateMap, StateSlots
from tailrace.protocol.restarts import adoption
from tailrace.protocol.state.snapshots import History, Snapshot

MANIFEST = "states.json"
UNSETTLED = "states.unsettled"
PARTS = "parts.json"
PAGES = "pages.zip"
PAGE_CHUNKS = 64
READ_BYTES = 1 << 20
_MEMBER_HEADER = struct.Struct("<26xHH")
"""In a zip file. It ends with the lengths of the two fields that lie between it and the member's bytes."""
_FOLDER = re.compile(r"step-\d+-[0-9a-f]{12}")


def has_history(directory: Path) -> bool:
    """Whether anything has been saved in a directory. It raises if that cannot be told for certain."""
    if storage.exists(directory / MANIFEST):
        return True
    if storage.exists(directory) and _folders(directory):
        raise FileNotFoundError(
            f"{directory} has saved states but no {MANIFEST}: restore that file, or use another directory"
        )
    return False


def read_history(directory: Path) -> History:
    """Returns the history that is saved in a directory. It is empty if nothing has been saved there."""
    path = directory / MANIFEST
    if not has_history(directory):
        return History()
    return state_files.decode_history(path.read_bytes(), path, read_parts)


def await_history(directory: Path, patience_s: float = math.inf) -> History:
    """As `read_history`, for a caller that has no second try of its own if the disk fails."""
    read = partial(read_history, directory)
    return storage.despite_disk_faults(read, f"{directory} cannot be read", patience_s)


def check_guarded(directory: Path, patience_s: float = math.inf) -> None:
    """Raises ValueError if everybody may write to the directory, or to any state in it."""

    def check() -> None:
        storage.check_guarded(directory, directory / MANIFEST)
        for name in _folders(directory) if storage.exists(directory) else ():
            with suppress(FileNotFoundError, NotADirectoryError):  # A save may have dropped it meanwhile.
                storage.check_guarded(directory / name, *(directory / name).iterdir())

    storage.despite_disk_faults(check, f"{directory} cannot be read", patience_s)


def find_state(path: Path, patience_s: float) -> Snapshot | None:
    """The state that is saved in that folder, if its directory lists one."""
    return adoption.find(await_history(path.parent, patience_s).snapshots, path.name)


def write_history(lock: storage.WriterLock, history: History) -> None:
    """Replaces the directory's manifest in one step."""
    draft = lock.new_draft()
    with storage.durable(draft) as file:
        file.write(state_files.encode_history(history))
    storage.sync(lock.directory)  # The folders that it names must not vanish in a loss of power.
    draft.replace(lock.directory / MANIFEST)
    storage.sync(lock.directory)


def note_unsettled(lock: storage.WriterLock, folders: Iterable[str]) -> None:
    """Notes the folders that a save is about to make or to drop. The manifest decides whether they stay."""
    with (lock.directory / UNSETTLED).open("ab") as file:
        file.write("".join(f"\n{paths.path_of(folder).name}" for folder in folders).encode())


def settle_folders(lock: storage.WriterLock) -> None:
    """Removes replaced states and failed saves. Unless the manifest can be read, it removes nothing."""
    with suppress(OSError, ValueError):
        unsettled = set((lock.directory / UNSETTLED).read_text("ascii", "replace").split())
        named = {paths.path_of(state.folder).name for state in read_history(lock.directory).snapshots}
        for name in (unsettled & _folders(lock.directory)) - named:
            lock.remove(lock.directory / name)
        lock.remove(lock.directory / UNSETTLED)


def leads_to(saved: str, directory: Path) -> bool:
    """Whether a path that the cluster knows is this directory, which may have moved and left a link."""
    try:
        return bool(saved) and (paths.path_of(saved) == directory or paths.path_of(saved).samefile(directory))
    except OSError:
        return False


def _folders(directory: Path) -> set[str]:
    return set(filter(_FOLDER.fullmatch, os.listdir(directory)))


def size_of(folder: Path) -> int:
    """The bytes in a folder's files, or 0 if the folder is gone."""
    return sum(file.stat().st_size for file in folder.iterdir()) if storage.exists(folder) else 0


def has_its_size(state: Snapshot) -> bool:
    """A quick check that no file of a saved state is gone or cut short. Format 1 has no sizes."""
    return size_of(paths.path_of(state.folder)) >= max(1, state.size_bytes)


def why_damaged(folder: Path) -> str:
    """Reads all files of a saved state, and names one that is damaged or missing, if there is any."""
    try:
        for name in set(read_parts(folder).files.values()):
            with _opened(folder / name) as archive:
                for member_name in archive.namelist():
                    with archive.open(member_name) as member:
                        while member.read(READ_BYTES):
                            pass
    except FileNotFoundError as error:
        return f"{error.filename} is missing"
    except versioned.DamagedError as error:
        return str(error)
    return ""


def copy_state(source: Path, folder: Path) -> None:
    """Returns once the copy is on disk."""
    folder.mkdir(storage.FOLDER_MODE)
    for path in source.iterdir():
        with path.open("rb") as original, storage.durable(folder / path.name) as copy:
            shutil.copyfileobj(original, copy)
    storage.sync(folder)


def read_parts(folder: Path) -> StateParts:
    index = _read_index(folder)
    return _with_pages(folder, index, range(len(index.pages)))


class Excerpt(NamedTuple):
    outline: StateMap
    near: StateParts
    """It may lack the chunks that are far from the reader's own."""


def read_parts_near(folder: Path, own: StateMap) -> Excerpt:
    storage.check_guarded(folder.parent, folder, folder / PARTS, folder / PAGES)
    index = _read_index(folder)
    numbers = excerpts.hulls_near(index.pages, own) if index.pages else []
    return Excerpt(excerpts.outline(index.map), _with_pages(folder, index, numbers))


def write_parts(folder: Path, parts: StateParts) -> None:
    def listing(states: StateMap) -> StateParts:
        partitions = sorted({slot.partition for slot in (*states.slots, *states.history)})
        return StateParts(states, {partition: parts.files[partition] for partition in partitions})

    if len(pages := list(excerpts.pages(parts.map, PAGE_CHUNKS))) > 1:
        with writing(folder / PAGES) as archive:
            for number, (_, page) in enumerate(pages):
                archive.writestr(
                    f"{number}.json", state_files.encode_parts(listing(page)), zipfile.ZIP_DEFLATED
                )
        parts = listing(excerpts.outline(parts.map))._replace(pages=[hull for hull, _ in pages])
    with storage.durable(folder / PARTS) as file:
        file.write(state_files.encode_parts(parts))
    storage.sync(folder)


def _read_index(folder: Path) -> StateParts:
    return state_files.decode_parts((folder / PARTS).read_bytes(), folder / PARTS)


def _with_pages(folder: Path, index: StateParts, numbers: Iterable[int]) -> StateParts:
    """Replaces the index's outline by the chunks of these pages. An index without pages lists all itself."""
    if not index.pages:
        return index
    texts = _read_checked(folder / PAGES, numbers).values()
    pages = [state_files.decode_parts(text, folder / PAGES) for text in texts]
    slots = StateSlots.of(slot for page in pages for slot in page.map.slots)
    history = StateSlots.of(slot for page in pages for slot in page.map.history)
    names = {partition: name for page in (index, *pages) for partition, name in page.files.items()}
    return StateParts(replace(index.map, slots=slots, history=history), names)


@contextmanager
def writing(path: Path) -> Iterator[zipfile.ZipFile]:
    with storage.durable(path) as file, zipfile.ZipFile(file, "w") as archive:
        yield archive
        archive.comment = _checksum_of_names(archive)


def _checksum_of_names(archive: zipfile.ZipFile) -> bytes:
    """A zip file has a checksum of each member, but none that would show a member to be missing."""
    return xxh3_64_hexdigest(" ".join(archive.namelist()).encode()).encode()


def write_slot(archive: zipfile.ZipFile, number: int, value: Any, is_object: bool = False) -> None:
    """Arrays are written as NumPy does it, and only other objects are pickled.

    A NumPy number comes back as an array, so one that `is_object` to its scan is pickled too.
    """
    from tailrace.campaign.stored_values import is_plain
    from tailrace.executor import bytecode

    is_array = (
        is_plain(value) and not value.dtype.hasobject and not (is_object and isinstance(value, np.generic))
    )
    with archive.open(f"{number}.npy" if is_array else f"{number}.pickle", "w", force_zip64=True) as member:
        if is_array:
            np.save(member, np.asarray(value), allow_pickle=False)
        else:
            bytecode.Pickler(member, 5).dump(value)


def read_slots(path: Path, numbers: Iterable[int], room_bytes: float = math.inf) -> dict[int, Any]:
    """Returns those of the slots that the file holds.

    Arrays that do not fit in `room_bytes` are mapped, so that only the elements which are used take memory.
    """
    storage.check_guarded(path.parent.parent, path.parent, path)
    slots = _read_checked(path, numbers, room_bytes)
    for number, stored in slots.items():
        if isinstance(stored, bytes):
            slots[number] = _Unpickler(io.BytesIO(stored)).load()
    return slots


@contextmanager
def _opened(path: Path) -> Iterator[zipfile.ZipFile]:
    """Raises DamagedError if the file, or a member that is read from it, does not match its checksum."""
    try:
        with zipfile.ZipFile(path) as archive:
            if archive.comment not in (b"", _checksum_of_names(archive)):  # Up to format 3 there is none.
                raise zipfile.BadZipFile("its list of members has changed")
            yield archive
    except Exception as error:  # Damage can make `zipfile` and NumPy raise almost anything.
        # `BadZipFile` is also raised for a read that has failed, and may yet succeed.
        for cause in (error, error.__context__):
            if isinstance(cause, OSError) and cause.errno not in (None, errno.EINVAL):
                raise cause from None
        raise error if isinstance(error, MemoryError) else versioned.damaged(path, error) from None


def _read_checked(path: Path, numbers: Iterable[int], room_bytes: float = math.inf) -> dict[int, Any]:
    """Returns the slots as arrays, or as pickles, which must not run before they have been checked."""
    slots: dict[int, Any] = {}
    with _opened(path) as archive:
        members = {int(Path(name).stem): name for name in archive.namelist()}
        for number in members.keys() & set(numbers):
            with archive.open(name := members[number]) as member:
                try:
                    if not name.endswith(".npy"):
                        slots[number] = member.read()
                    elif (entry := archive.getinfo(name)).compress_type or entry.file_size <= max(
                        room_bytes, READ_BYTES
                    ):
                        slots[number] = np.lib.format.read_array(member)
                        room_bytes -= entry.file_size
                    else:
                        slots[number] = _mapped(path, entry, member)
                finally:  # The checksum is compared at the end, and a damaged array may stop short of that.
                    while member.read(READ_BYTES):
                        pass
    return slots


def _mapped(path: Path, entry: zipfile.ZipInfo, member: IO[bytes]) -> NDArray[Any]:
    """A read-only array that lies in the file, uncompressed."""
    is_first_version = np.lib.format.read_magic(member) == (1, 0)
    read_header = (
        np.lib.format.read_array_header_1_0 if is_first_version else np.lib.format.read_array_header_2_0
    )
    shape, is_fortran, dtype = read_header(member)
    if dtype.hasobject:
        raise ValueError("it has an array that Tailrace cannot have written")
    with path.open("rb") as file:
        whole = mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ)
    start = (
        entry.header_offset
        + _MEMBER_HEADER.size
        + sum(_MEMBER_HEADER.unpack_from(whole, entry.header_offset))
    )
    return np.ndarray(shape, dtype, whole, start + member.tell(), order="F" if is_fortran else "C")


class _Unpickler(pickle.Unpickler):
    """Finds what an analyst's object may hold of Tailrace by its name, wherever that used to lie."""

    def find_class(self, module: str, name: str) -> Any:
        from tailrace.analyses import PCA, Alert

        ours = {"PCA": PCA, "Alert": Alert, "load_code": pythons.load_code}
        if module.partition(".")[0] == "tailrace" and (name in ours or name in tailrace.__all__):
            return ours.get(name) or getattr(tailrace, name)
        return super().find_class(module, name)
