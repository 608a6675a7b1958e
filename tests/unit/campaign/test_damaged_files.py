"""Whichever byte of a saved state is damaged, reading it gives the right value or an error with its path."""

import shutil
import tracemalloc
from pathlib import Path

import numpy as np
import pytest

from tailrace.campaign import files, stored_values
from tailrace.formats import state_files
from tailrace.formats.versioned import DamagedError

SAMPLES = Path(__file__).parents[1] / "samples"
SLOTS = {1: np.arange(3000.0), 2: {"count": 7}, 10: np.float32([[1, 2], [3, 4]])}


def with_each_bit_flipped(path, offsets=None):
    intact = path.read_bytes()
    with path.open("r+b", buffering=0) as file:
        for offset in offsets or range(len(intact)):
            for mask in (*(1 << bit for bit in range(8)), 0):
                file.seek(offset)
                file.write(bytes([intact[offset] ^ mask]))
                if mask:
                    yield


@pytest.mark.parametrize("name", [files.MANIFEST, files.PARTS])
def test_any_flipped_bit_of_a_description_is_named(tmp_path, name):
    directory = shutil.copytree(SAMPLES / "states-1", tmp_path / "states")
    history = files.read_history(directory)
    (directory / files.MANIFEST).write_bytes(state_files.encode_history(history))
    files.write_parts(folder := Path(history.snapshots[0].folder), parts := files.read_parts(folder))
    place, read = (directory, files.read_history) if name == files.MANIFEST else (folder, files.read_parts)
    for _ in with_each_bit_flipped(place / name):
        with pytest.raises(DamagedError, match=str(place / name)):
            read(place)
    assert (files.read_history(directory), files.read_parts(folder)) == (history, parts)


def test_no_flipped_bit_of_the_values_changes_or_hides_one(tmp_path):
    with files.writing(path := tmp_path / "worker.npz") as archive:
        for number, value in SLOTS.items():
            files.write_slot(archive, number, value)
    size_bytes, refusals = path.stat().st_size, 0
    for _ in with_each_bit_flipped(path, [*range(250), *range(size_bytes - 600, size_bytes)]):
        try:
            np.testing.assert_equal(files.read_slots(path, SLOTS), SLOTS)  # A zip file has unused fields.
        except DamagedError as error:
            refusals += str(path) in str(error)
    assert refusals > 4000


def test_a_damaged_shape_is_noticed_although_the_array_then_ends_before_its_checksum(tmp_path):
    np.savez(path := tmp_path / "worker.npz", **{"1": SLOTS[1]})  # Formats 1 to 3 are like this.
    path.write_bytes(path.read_bytes().replace(b"(3000,)", b"(1000,)"))
    with pytest.raises(DamagedError, match=str(path)):
        files.read_slots(path, [1])


@pytest.mark.parametrize("form", ["C", "F", "record"])
def test_a_chunk_that_exceeds_the_room_is_checked_and_read_without_taking_memory(tmp_path, form):
    values = np.arange(2_000_000.0).reshape(1000, -1)
    record = np.array((7, values), [("last", "i8"), ("values", "f8", values.shape)])
    with files.writing(path := tmp_path / "worker.npz") as archive:
        files.write_slot(archive, 0, SLOTS[1])
        files.write_slot(archive, 1, chunk := record if form == "record" else values.copy(form))
    tracemalloc.start()
    found, (_, peak_bytes) = files.read_slots(path, [0, 1], room_bytes=0), tracemalloc.get_traced_memory()
    tracemalloc.stop()
    assert (found[1] == chunk).all() and peak_bytes < values.nbytes / 3
    assert stored_values.in_memory(found[1]).flags.writeable
    for _ in with_each_bit_flipped(path, [values.nbytes]):
        with pytest.raises(DamagedError, match=str(path)):
            files.read_slots(path, [1], room_bytes=0)
