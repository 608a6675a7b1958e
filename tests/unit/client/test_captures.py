"""Captures without a cluster: their arguments, their quota and their saved format."""

import errno
import os
import shutil
from functools import partial
from pathlib import Path

import numpy as np
import pytest
import xarray as xr
from hypothesis import given
from hypothesis import strategies as st

import tailrace
from tailrace.client.captures import files
from tailrace.formats.captures import FORMAT
from tailrace.protocol.state.captures import CaptureIndex, ShardPlan, count_steps

SAMPLE = Path(__file__).parents[1] / "samples" / f"capture-{FORMAT}"
PHI = xr.DataArray(
    np.arange(48, dtype=np.float32).reshape(8, 3, 2),
    {"time": np.arange(8) / 2, "r": ("r", [0.1, 0.2, 0.3], {"units": "m"})},
    ("time", "r", "theta"),
    attrs={"units": "V"},
)


def captures(make, phi=PHI):
    results = tailrace.evaluate(lambda arrays: {"event": make(arrays["phi"])}, {"phi": phi})["event"]
    assert {result.status for result in results} <= {"ok", "warmup"}
    return [result.value for result in results if result.value is not None]


def sample():
    (capture,) = captures(lambda phi: tailrace.capture(phi, when=phi[:, 0, 0] > 20, before=2, after=1))
    return capture


def test_a_saved_capture_opens_in_plain_xarray_as_the_sample_does(tmp_path):
    sample().save(tmp_path / "new" / "event")
    saved = xr.open_zarr(tmp_path / "new" / "event")
    xr.testing.assert_identical(saved, xr.open_zarr(SAMPLE))
    np.testing.assert_array_equal(saved["value"], PHI[2:6])
    assert saved.attrs == {"tailrace_capture_format": FORMAT, "event_step": 4}
    assert (saved["value"].dims, saved["value"].units, saved["r"].units) == (("step", "r", "theta"), "V", "m")
    assert (saved["step"].values.tolist(), saved["time"].values.tolist()) == ([2, 3, 4, 5], [1, 1.5, 2, 2.5])
    assert [path.name for path in (tmp_path / "new").iterdir()] == ["event"]


@pytest.mark.parametrize("number", [1, 4])
def test_captures_of_every_format_open_whole(number):
    xr.testing.assert_equal(
        tailrace.open_capture(SAMPLE), tailrace.open_capture(SAMPLE.with_name(f"capture-{number}"))
    )


@pytest.mark.parametrize("file", ["value/c.0.0.0", "value/checksums.json"])
def test_a_capture_of_format_4_is_still_checked(tmp_path, file):
    store = shutil.copytree(SAMPLE.with_name("capture-4"), tmp_path / "event")
    (store / file).unlink()
    with pytest.raises(ValueError, match=f"{file} is missing"):
        tailrace.open_capture(store)


@pytest.mark.parametrize("axis", ["position/z", "a%2Fb", "é" * 200])
def test_an_axis_of_any_name_keeps_its_coordinates(tmp_path, axis):
    (capture,) = captures(lambda phi: tailrace.capture(phi, when=phi[:, 0, 0] > 20), PHI.rename(r=axis))
    capture.save(tmp_path / "event")
    values = tailrace.open_capture(tmp_path / "event")["value"]
    np.testing.assert_array_equal(values.sel({axis: 0.2, "step": 4}), PHI[4, 1])
    assert values[axis].attrs == {"units": "m"}


def test_a_failure_of_the_clean_up_does_not_hide_a_full_disk(tmp_path, monkeypatch):
    def fail(number, *arguments, **options):
        raise OSError(number, os.strerror(number))

    capture = sample()
    with monkeypatch.context() as patch, pytest.raises(OSError, match="No space left"):
        patch.setattr(files, "place", partial(fail, errno.ENOSPC))
        patch.setattr(os, "rmdir", partial(fail, errno.ENOTEMPTY))
        capture.save(tmp_path / "event")


def test_a_damaged_or_missing_file_of_a_capture_is_named(tmp_path):
    sample().save(store := tmp_path / "event")
    for path in [path for path in store.rglob("*") if path.is_file()]:
        intact = path.read_bytes()
        path.write_bytes(intact[:5] + bytes([intact[5] ^ 4]) + intact[6:])
        with pytest.raises(ValueError, match=f"{path} is damaged"):
            tailrace.open_capture(store)
        if path.suffix != ".json":
            with pytest.raises(ValueError, match="checksum"):
                xr.open_zarr(store).load()
        path.unlink()
        with pytest.raises(ValueError, match=f"{path} is missing"):
            tailrace.open_capture(store)
        path.write_bytes(intact)
    np.testing.assert_array_equal(tailrace.open_capture(store)["value"], PHI[2:6])


def test_a_save_whose_draft_was_swept_away_leaves_no_store(tmp_path, monkeypatch):
    def sweep_and_place(*arguments, place=files.place):
        for draft in tmp_path.iterdir():
            shutil.rmtree(draft)
        place(*arguments)

    monkeypatch.setattr(files, "place", sweep_and_place)
    with pytest.raises(OSError):
        sample().save(tmp_path / "event")
    assert not list(tmp_path.iterdir())


def test_saving_replaces_nothing(tmp_path):
    (tmp_path / "notes").write_text("mine")
    for path in (tmp_path, tmp_path / "notes"):
        with pytest.raises(FileExistsError, match="another name"):
            sample().save(path)
    assert (tmp_path / "notes").read_text() == "mine"


@pytest.mark.parametrize("dtype", [bool, np.int16, np.float16, np.complex64])
@pytest.mark.parametrize("index", [(), (0,), (0, 1)])
def test_any_type_and_number_of_axes_is_saved_as_it_is(tmp_path, dtype, index):
    phi = (PHI.values % 5).astype(dtype)
    (capture,) = captures(lambda phi: tailrace.capture(phi[:, *index], when=phi.time > 5, before=9), phi)
    capture.save(tmp_path / "event")
    for values in (capture.read(), xr.open_zarr(tmp_path / "event")["value"].values):
        np.testing.assert_array_equal(values, phi[:7, *index], strict=True)


def test_a_capture_counts_only_the_steps_at_which_its_array_has_a_value():
    (capture,) = captures(
        lambda phi: tailrace.capture(phi.window(2, hop=2), when=phi.time > 2, before=1, after=1)
    )
    assert capture.steps == [3, 5, 7]
    np.testing.assert_array_equal(capture.read(), PHI.values[2:].reshape(3, 2, 3, 2))


def test_evaluate_keeps_every_capture():
    phi = np.arange(100.0)
    found = captures(lambda phi: tailrace.capture(phi, when=phi % 2 == 1, before=1, after=2), phi)
    assert [capture.read().tolist() for capture in found] == [
        phi[n - 1 : n + 3].tolist() for n in range(1, 100, 2)
    ]


@given(st.lists(st.booleans(), max_size=40), st.integers(0, 3), st.integers(0, 6), st.integers(1, 3))
def test_only_whole_captures_are_dropped_and_the_quota_holds(conditions, before, after, room):
    shards, index = ShardPlan(before, after, (), {}, (), {0: 1}), CaptureIndex()
    for step, is_true in enumerate(conditions):
        earlier, index = index, index.advanced(step, is_true, shards).within(room * shards.length, 2)
        assert count_steps(index.events) <= room * shards.length
        assert all(index.event_at(event.step) for event in earlier.events if event.owed)
        assert sum(event.steps[-1] < step for event in index.events) <= 2


def test_captures_that_overlap_share_their_part_of_the_quota():
    shards, capture_index = ShardPlan(1, 1, (), {}, (), {0: 1}), CaptureIndex()
    for step in range(10):
        capture_index = capture_index.advanced(step, step in (1, 3, 8), shards)
        capture_index = capture_index.within(6) if capture_index.event_at(step) else capture_index
        assert step != 7 or [event.steps for event in capture_index.events] == [(0, 1, 2), (2, 3, 4)]
    assert [(event.steps, event.dropped) for event in capture_index.events] == [
        ((2, 3, 4), ()),
        ((7, 8, 9), (1,)),
    ]


@pytest.mark.parametrize(
    ("make", "error", "words"),
    [
        (lambda phi: tailrace.capture(phi, when=phi > 1), TypeError, "one boolean for each step"),
        (lambda phi: tailrace.capture(phi, when=phi[:, 0, 0]), TypeError, "one boolean for each step"),
        (lambda phi: tailrace.capture(phi, when=True), TypeError, "takes a virtual array"),
        (lambda phi: tailrace.capture(phi, when=tailrace.alert(phi)), TypeError, "fired"),
        (lambda phi: tailrace.capture(phi, when=phi.time > 1, before=-1), ValueError, "0 or more"),
        (lambda phi: tailrace.capture(phi, when=phi.time > 1, after=2000), ValueError, "1,024 steps"),
        (lambda phi: tailrace.capture(phi[::2], when=phi.time > 1), ValueError, "time axes alike"),
    ],
)
def test_a_wrong_argument_is_named(make, error, words):
    with pytest.raises(error, match=words):
        captures(make)
