"""Recordings that were damaged, purged, or copied while they grew."""

import errno
import os
import pickle
import shutil
from functools import partial
from itertools import count

import numpy as np
import pytest
import xarray as xr
from numpy.testing import assert_array_equal

import tailrace
from tailrace import storage
from tailrace.dashboard.replay import RecordedResults
from tailrace.protocol.control.jobs import Steps
from tailrace.protocol.state.legs import Leg
from tailrace.protocol.state.snapshots import Segment
from tailrace.recording import datasets
from tailrace.recording.reading import read_datasets
from tailrace.recording.recorder import Reading, Recorder
from tailrace.recording.store import archive, shards
from tests.unit.campaign.test_recording import RADIUS, SAMPLES, Job, ok, record, write_sample_2

NOISE = np.random.default_rng(0).random(2000)


def value_at(step):
    return {"field": NOISE + step, "profile": NOISE[:2] + step, "count": step}


def record_until(directory, stop, start=0, batch=100):
    results = ok(map(value_at, range(start, stop)), start)
    record(directory, Job("a", {"x": results}, {"profile": RADIUS}, batch))


def true_steps(directory):
    """The steps that are `ok`, all of which must have their true values. Any other must be `missed`."""
    data = tailrace.open_results(directory)["x"]
    assert set(data.status.values) <= {"ok", "missed"} and (np.diff(data.step) > 0).all()
    assert "r" not in data.coords or list(data.r) == [0.5, 1]
    for step in (steps := data.step.values[data.status.values == "ok"].tolist()):
        row = data.sel(step=step)
        np.testing.assert_equal({name: row[name].values for name in row}, value_at(step))
        assert (row.time, row.run) == (step / 2, "a")
    return steps


def flip(path):
    stored = bytearray(path.read_bytes())
    stored[-min(len(stored) // 2, 1000)] ^= 0x10
    path.write_bytes(stored)


def cut(path):
    os.truncate(path, path.stat().st_size * 2 // 3)


@pytest.mark.parametrize("number", [4, 5])
def test_the_samples_with_checksums_open_as_a_new_recording_does(tmp_path, caplog, number):
    write_sample_2(tmp_path)
    for name, data in tailrace.open_results(tmp_path).items():
        sample = tailrace.open_results(SAMPLES / f"recording-{number}")[name]
        xr.testing.assert_identical(sample, data.assign_attrs(tailrace_format=number))
    assert not caplog.text


@pytest.mark.parametrize("damage", [flip, cut, os.unlink])
@pytest.mark.parametrize(
    "file",
    [
        "field/c.0.0",
        "profile/c.0.0",
        "count/c.0",
        "r/c.0",
        "step/c.0",
        "status/c.0",
        "time/c.0",
        "step/checksums.0",
    ],
)
def test_a_damaged_file_is_named_and_gives_no_value_and_the_recording_goes_on(tmp_path, caplog, file, damage):
    record_until(tmp_path, 4)
    damage(path := tmp_path / "x.zarr" / file)
    whole = true_steps(tmp_path)
    assert str(path.parent) in caplog.text
    record_until(tmp_path, 6, start=4)
    assert true_steps(tmp_path) == [*whole, 4, 5]


def test_a_truncated_shard_keeps_its_whole_rows_and_the_cluster_can_supply_the_others(tmp_path):
    record_until(tmp_path, 4)
    os.truncate(shard := tmp_path / "x.zarr/field/c.0.0", shard.stat().st_size - 20_000)
    assert true_steps(tmp_path) == [0, 1]
    assert list(tailrace.open_results(tmp_path)["x"]["count"]) == [0, 1, 2, 3]
    record_until(tmp_path, 5)
    assert true_steps(tmp_path) == [0, 1, 2, 3, 4]
    plain = xr.open_zarr(tmp_path / "x.zarr", chunks=None)
    assert_array_equal(plain.isel(row=~plain.superseded.values).field[:, 0], NOISE[0] + np.arange(5))


def test_a_truncated_shard_of_an_earlier_format_is_named_too(tmp_path):
    old = shutil.copytree(SAMPLES / "recording-2", tmp_path / "old")
    os.truncate(shard := next(old.glob("edge*.zarr/value/c.0*")), shard.stat().st_size - 1)
    assert list(tailrace.open_results(old)["edge::picture"].status.values) == ["ok", "skipped", "missed"]


@pytest.mark.parametrize(
    "stale", ["*/c.*", "field/c.*", "profile/*", "step/checksums.*", "s*/*", "zarr.json"]
)
def test_a_copy_from_during_a_run_has_its_whole_rows_and_can_be_added_to(tmp_path, stale):
    record_until(kept := tmp_path / "kept", 3)
    early = {path: path.read_bytes() for path in (kept / "x.zarr").glob(stale)}
    record_until(kept, 5)
    for path, contents in early.items():
        path.write_bytes(contents)
    assert true_steps(kept) == [0, 1, 2]
    record_until(kept, 6, start=4)
    assert true_steps(kept) == [0, 1, 2, 4, 5]


@pytest.mark.parametrize("name", ["field", "profile"])
def test_damage_amid_a_large_variable_raises_where_it_is_read(tmp_path, monkeypatch, name):
    monkeypatch.setattr(shards, "SHARD_ROWS", 2)
    monkeypatch.setattr(archive, "CHUNK_ROWS", 2)
    monkeypatch.setattr(datasets, "SMALL_BYTES", 0)
    record_until(tmp_path, 6)
    (tmp_path / "x.zarr" / name / "c.1.0").unlink()
    values = tailrace.open_results(tmp_path)["x"][name]
    assert_array_equal(values.sel(step=[5, 0, 4])[:, 1], NOISE[1] + np.array([5, 0, 4]))
    with pytest.raises(ValueError, match=f"{name}/c.1.0 is damaged or missing.* from 2 to 3"):
        values.load()
    shown = RecordedResults(read_datasets(tmp_path, gaps_as_nan=False)["x"], []).read(range(6), whole=True)
    assert [result.step for result, _ in shown if result.status == "ok"] == [0, 1, 4, 5]


def test_a_changed_digit_in_a_stores_description_is_named(tmp_path, caplog):
    record_until(tmp_path, 3)
    (path := tmp_path / "x.zarr/zarr.json").write_text(path.read_text().replace('"shape": [3', '"shape": [2'))
    assert not tailrace.open_results(tmp_path)
    assert f"{path} is damaged" in caplog.text


def test_a_backup_that_is_unpacked_over_a_trial_has_all_its_rows(tmp_path):
    record_until(kept := tmp_path / "kept", 4)
    backup = shutil.copytree(kept, tmp_path / "backup")
    (backup / "x.zarr/superseded/c.0").unlink(missing_ok=True)  # Up to format 3 there is no such file.
    record(kept, Job("trial", {"x": ok([value_at(9)], 2)}, {"profile": RADIUS}), first_step=2)
    shutil.copytree(backup, kept, dirs_exist_ok=True)
    assert true_steps(kept) == [0, 1, 2, 3]
    record_until(kept, 5)
    assert true_steps(kept) == [0, 1, 2, 3, 4]


def test_a_reader_finds_no_damage_between_any_two_writes(tmp_path, monkeypatch, caplog):
    """That is also what a recorder leaves if it is killed there. The second batch fills rows in."""
    replace_file, seen = storage.WriterLock.replace_file, []

    def read_after(*arguments):
        replace_file(*arguments)
        seen.append(
            shutil.copytree(kept, tmp_path / str(len(seen)), ignore=shutil.ignore_patterns("*lease*"))
        )

    record_until(kept := tmp_path / "kept", 1)
    monkeypatch.setattr(storage.WriterLock, "replace_file", read_after)
    record_until(kept, 3, start=2)
    record_until(kept, 3)
    assert {tuple(true_steps(copy)) for copy in seen} == {(0,), (0, 2), (0, 1, 2)}
    assert "damaged" not in caplog.text


@pytest.mark.parametrize("first", range(0, 48, 6))
def test_syncs_that_fail_now_and_then_cost_no_row(tmp_path, monkeypatch, caplog, first):
    calls, fsync = count(), os.fsync

    def failing(descriptor):
        if next(calls) in (first, first + 45, first + 100):
            raise OSError(errno.EIO, "Input/output error")
        fsync(descriptor)

    record_until(tmp_path, 1)
    monkeypatch.setattr(os, "fsync", failing)
    monkeypatch.setattr(storage, "RETRY_S", 0)
    record_until(tmp_path, 3, start=2)
    record_until(tmp_path, 3)
    assert true_steps(tmp_path) == [0, 1, 2]
    assert "damaged" not in caplog.text


@pytest.mark.parametrize("steps", [[4, 6, 6], [4, 4, 6], [6, 4, 6], [5, 5]])
def test_a_step_that_is_selected_twice_has_its_own_values_twice(steps, tmp_path):
    record_until(tmp_path, 8)
    selected = tailrace.open_results(tmp_path)["x"].isel(step=steps)
    assert_array_equal(selected.field, NOISE + np.array(steps)[:, None])
    assert_array_equal(selected["count"], steps)


def test_a_recording_can_be_handed_to_another_process(tmp_path):
    record_until(tmp_path, 3)
    data = tailrace.open_results(tmp_path)["x"]
    xr.testing.assert_identical(pickle.loads(pickle.dumps(data)), data)


def record_with(directory, change_before):
    """Records eight steps. `change_before` has, by step, what a user does just before its result comes."""
    job = Job("a", {"x": ok(map(value_at, range(8)))}, {"profile": RADIUS}, batch=1)
    reading = Reading(on_progress=lambda: change_before.pop(reading.next_step, lambda: None)())
    with Recorder(directory) as recorder:
        recorder.note_runs([Segment(Leg("a"), 0, 0)])
        recorder.record(job, "x", Steps(), reading)


@pytest.mark.parametrize("part", ["", "x.zarr"])
def test_a_recorder_fetches_the_rows_that_an_older_copy_of_its_directory_lacks(part, tmp_path):
    kept, copy = tmp_path / "kept", tmp_path / "copy"
    back_up = partial(shutil.copytree, kept / part, copy)
    record_with(kept, {2: back_up, 5: partial(shutil.copytree, copy, kept / part, dirs_exist_ok=True)})
    assert true_steps(kept) == [*range(8)]


def test_a_purged_list_of_runs_is_written_again(tmp_path):
    record_with(tmp_path, {3: (tmp_path / "recording.json").unlink})
    assert true_steps(tmp_path) == [*range(8)]
    (tmp_path / "recording.json").unlink()
    (tmp_path / "states").mkdir()
    record_until(tmp_path, 9)
    assert true_steps(tmp_path) == [*range(9)]


def test_rows_without_checksums_are_whole_again_once_their_file_is_restored(tmp_path):
    kept = shutil.copytree(SAMPLES / "recording-2", tmp_path / "kept")
    whole = (file := next((kept / "members.zarr/top").glob("c*"))).read_bytes()
    cut(file)
    record(kept, Job("first", {"members": []}))
    assert list(tailrace.open_results(kept)["members"].status.values) == ["missed"]
    file.write_bytes(whole)
    assert list(tailrace.open_results(kept)["members"].status.values) == ["ok"]
