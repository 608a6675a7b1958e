"""Recordings, written from made-up jobs. `tests/cluster/cli/test_submit.py` records real ones."""

import errno
import os
import re
import shutil
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from itertools import count, product
from pathlib import Path

import numpy as np
import pandas as pd
import pytest
import xarray as xr
from numpy.testing import assert_array_equal
from zarr.buffer.cpu import Buffer

import tailrace
from tailrace import Result, ResultsMissed, storage
from tailrace.analyses.values import Alert
from tailrace.client.tables import to_xarray
from tailrace.dashboard.views.values import summary
from tailrace.protocol.arrays.labels import Labels
from tailrace.protocol.control.jobs import Steps
from tailrace.protocol.state.legs import Leg
from tailrace.protocol.state.schemas import ResultSchema
from tailrace.protocol.state.snapshots import Segment
from tailrace.recording.recorder import LOCK, Reading, Recorder, RowSource
from tailrace.recording.store import archive, shards

SAMPLES = Path(__file__).parents[1] / "samples"
RADIUS = Labels(("r",), {"r": (0.5, 1.0)}, "V", {"r": "m"})


class Stream:
    def __init__(self, items, batch):
        self.items, self.batch = items, batch

    def __next__(self):
        if not self.items:
            raise StopIteration
        if isinstance(item := self.items.pop(0), Exception):
            raise item
        return item

    def so_far(self):
        return (next(self) for _ in range(min(self.batch - 1, len(self.items))))


class Job:
    def __init__(self, run, analyses, labels=None, batch=100, definition="", origin=()):
        self.run, self.analyses, self.batch, self._labels = run, analyses, batch, labels or {}
        self.definition, self._origin = lambda analysis: definition, origin

    def labels(self, analysis):
        return self._labels

    def schema(self, analysis):
        return ResultSchema(self._labels, self._origin)

    def results(self, analysis, start, timeout=None):
        items = [
            item if isinstance(item, Exception) else replace(item, run=self.run)
            for item in self.analyses[analysis]
            if getattr(item, "step", start) >= start
        ]
        return Stream(items, self.batch)


def ok(values, first=0):
    return [Result(step, step / 2, "ok", value) for step, value in enumerate(values, first)]


def record(directory, job, first_step=0, follows="", asked={}, simulation=""):  # noqa: B006
    with Recorder(directory) as recorder:
        if not recorder.has_runs([run := Leg.named(job.run)]):
            recorder.note_runs(
                [Segment(run, first_step, first_step, Leg.named(follows), simulation=simulation)]
            )
        for name in job.analyses:
            recorder.record(job, name, asked.get(name, Steps()), Reading())


def write_sample(directory):
    first = [
        *ok([[1.0, 2.0], [3.0, 4.0]]),
        Result(2, None, "skipped", reason="overload"),
        *ok([[5.0, 6.0]], 3),
    ]
    record(directory, Job("first", {"profile": first}, {"": RADIUS}))
    record(directory, Job("second", {"profile": ok([[7.0, 8.0]], 3)}, {"": RADIUS}), first_step=3)


def write_sample_2(directory):
    first = [replace(result, since=0) for result in ok([np.full((40, 40), 1.0), np.full((40, 40), 2.0)])]
    labels = {"": Labels(("r/a", "z"), {"r/a": tuple(range(40))})}
    results = [first[0], Result(1, None, "skipped", reason="overload"), replace(first[1], step=2)]
    members = ok([{"top": 3.0, "ends": (1.0, 2.0)}])
    analyses, origin = {"edge::picture": results, "members": members}, ((0, 0, 40, 1), (1, 48, 88, 1))
    record(directory, Job("first", analyses, labels, definition="0123", origin=origin))


def test_the_sample_of_format_2_opens_as_a_new_recording_does(tmp_path):
    write_sample_2(tmp_path)
    data = tailrace.open_results(SAMPLES / "recording-2")["edge::picture"]
    xr.testing.assert_identical(
        data.assign_attrs(tailrace_format=5), tailrace.open_results(tmp_path)["edge::picture"]
    )
    assert_array_equal(data.value.sel({"r/a": 39}).mean("z"), [1, np.nan, 2])
    assert_array_equal(data.since, [0, np.nan, 0])
    assert set(data.definition.values) == {"0123"}


def test_the_names_that_format_1_mangled_or_did_not_reserve_open_and_take_more_rows(tmp_path):
    old = shutil.copytree(SAMPLES / "recording-1-names", tmp_path / "old")
    (old / "x.zarr").rename(old / "edge::x.zarr")  # Not every file system could hold the sample under it.
    labels = {"a/b": Labels(("r/a",), {"r/a": (0.5, 1.0)}, "V", {"r/a": "m"})}
    values = [
        {"a/b": np.array([s, s + 1.0]), "since": s, "picture": np.full((200, 200), s, float)}
        for s in range(4)
    ]
    for rows in (2, 3, 4):
        data = tailrace.open_results(old)["edge::x"]
        assert set(data) == {"a/b", "value.since", "picture"}
        for column in data["a/b"].sel({"r/a": 0.5}), data["value.since"], data.picture[:, 0, 0]:
            assert_array_equal(column, range(rows))
        assert (data["r/a"].units, list(data.definition.values)) == ("m", ["", "", "new", "new"][:rows])
        assert data.since.isnull().all() and set(data.reason.values) == {""}
        record(old, Job("first", {"edge::x": ok(values[: rows + 1])}, labels, definition="new"))


def test_the_sample_of_format_1_opens_and_takes_more_rows(tmp_path):
    write_sample(tmp_path / "new")
    old = shutil.copytree(SAMPLES / "recording-1", tmp_path / "old")
    data = tailrace.open_results(old)["profile"]
    new = tailrace.open_results(tmp_path / "new")["profile"]
    xr.testing.assert_identical(data.assign_attrs(tailrace_format=5), new)
    assert_array_equal(data.value, [[1, 2], [3, 4], [np.nan, np.nan], [7, 8]])
    assert list(data.run.values) == ["first"] * 3 + ["second"]
    assert (data.value.sel(step=1, r=1.0), data.value.units, data.r.units) == (4, "V", "m")
    record(old, Job("second", {"profile": ok([[7.0, 8.0], [9.0, 10.0]], 3)}, {"": RADIUS}))
    assert_array_equal(tailrace.open_results(old)["profile"].value.sel(r=0.5), [1, 3, np.nan, 7, 9])


def test_plain_xarray_opens_it(tmp_path):
    alerts = [Result(0, 0.0, "warmup"), *ok([Alert(True, 3, 2.5, (4, 5))], 1)]
    record(tmp_path, Job("a", {"blobs": alerts}, batch=1))
    data = xr.open_zarr(tmp_path / "blobs.zarr")
    assert set(data.coords) == {
        "step",
        "time",
        "status",
        "reason",
        "run",
        "since",
        "definition",
        "superseded",
    }
    assert list(data.status.values) == ["warmup", "ok"]
    assert_array_equal(data.fired, [False, True])
    assert_array_equal(data["index"], [[np.nan, np.nan], [4, 5]])


def test_later_runs_hide_the_steps_that_they_go_back_over_and_delete_none(tmp_path):
    def history(analysis, **options):
        return list(tailrace.open_results(tmp_path, **options)[analysis].value.values)

    record(tmp_path, Job("a", {"x": ok([0, 1, 2, 3]), "dropped": ok([0, 1, 2, 3])}))
    record(tmp_path, Job("b", {"x": ok([13, 14], 3)}), first_step=3)
    assert (history("x"), history("dropped")) == ([0, 1, 2, 13, 14], [0, 1, 2])
    record(tmp_path, Job("c", {"x": []}), first_step=2)
    record(tmp_path, Job("a", {"x": ok([0, 1, 2, 3])}))
    assert history("x") == [0, 1, 2, 13, 14]
    record(tmp_path, Job("c", {"x": ok([22], 2)}))
    assert history("x") == [0, 1, 22]
    record(tmp_path, Job("forgot first_step", {"x": ok([20])}))
    assert (history("x"), history("x", superseded=True)) == ([20], [0, 1, 2, 3, 13, 14, 22, 20])


@pytest.mark.parametrize(("first_step", "steps"), [(0, [0, 1, 2]), (2, [0, 1, 2]), (3, [0, 1, 2, 3])])
def test_a_run_without_a_result_hides_none(tmp_path, first_step, steps):
    record(tmp_path, Job("a", {"x": ok([0, 1, 2])}))
    record(tmp_path, Job("b", {"x": [Result(first_step, None, "skipped")]}), first_step, "a")
    data = tailrace.open_results(tmp_path)["x"]
    assert (list(data.step), list(data.value[:3])) == (steps, [0, 1, 2])
    assert int((~xr.open_zarr(tmp_path / "x.zarr").superseded).sum()) == len(steps)


def test_simulations_of_different_names_hide_none_of_each_others_rows(tmp_path):
    def shown(**options):
        data = tailrace.open_results(tmp_path, **options)["x"]
        return list(data.value.values), "".join(data.coords.get("simulation", xr.DataArray([])).values)

    record(tmp_path, Job("a", {"x": ok([0, 1, 2])}), simulation="A")
    record(tmp_path, Job("b", {"x": ok([10, 11])}), simulation="B")
    assert shown() == ([0, 1, 2, 10, 11], "AAABB")
    record(tmp_path, Job("a2", {"x": ok([22], 2)}), 2, "a", simulation="A")
    assert shown() == ([10, 11, 0, 1, 22], "BBAAA")
    assert not xr.open_zarr(tmp_path / "x.zarr").superseded.values[[0, 1, 3, 4, 5]].any()
    record(tmp_path, Job("c", {"x": ok([31], 1)}), 1, "b", simulation="C")
    assert shown() == ([0, 1, 22, 10, 31], "AAACC")
    assert shown(simulation="B") == ([10, 11], "")
    with pytest.raises(KeyError, match="no simulation 'D'"):
        shown(simulation="D")


class Killed(Exception):
    pass


@pytest.mark.parametrize("writes", range(1, 44, 3))
def test_a_recorder_that_dies_at_any_write_leaves_a_readable_store_and_no_gap(tmp_path, monkeypatch, writes):
    results = [Result(0, 0.0, "warmup"), Result(1, 0.5, "warmup"), *ok([[2.0, 2.0], [3.0, 3.0]], 2)]
    job = Job("a", {"x": results}, {"": RADIUS}, batch=2)
    replace_file, written = storage.WriterLock.replace_file, count()

    def die(*arguments):
        if next(written) >= writes:
            raise Killed
        replace_file(*arguments)

    with monkeypatch.context() as patch, pytest.raises(Killed):
        patch.setattr(storage.WriterLock, "replace_file", die)
        record(tmp_path, job)
    assert [list(dataset.step) for dataset in tailrace.open_results(tmp_path).values()] in (
        [],
        [[]],
        [[0, 1]],
    )
    record(tmp_path, job)
    data = tailrace.open_results(tmp_path)["x"]
    assert list(data.step) == [0, 1, 2, 3]
    assert_array_equal(data.value.sel(r=1.0), [np.nan, np.nan, 2, 3])


def test_missed_steps_get_rows_that_take_no_room(tmp_path):
    picture = np.ones((1000, 1000))
    record(tmp_path, Job("a", {"x": [ResultsMissed("x", range(3000)), *ok([picture], 3000)]}))
    data = tailrace.open_results(tmp_path)["x"]
    assert list(data.status.values) == ["missed"] * 3000 + ["ok"]
    assert_array_equal(data.value[-1], picture)
    assert data.value[0].isnull().all()


def test_any_name_and_any_value_is_recorded(tmp_path):
    value = {
        "../a": 1j,
        "row": np.uint8(255),
        "zarr.json": "=text",
        "step": {1},
        "..": np.zeros(0),
        "f": np.float16(2),
    }
    record(tmp_path / "kept", Job("a", {"../é %2F": ok([value])}))
    assert [path.name for path in tmp_path.iterdir()] == ["kept"]
    data = tailrace.open_results(tmp_path / "kept")["../é %2F"].sel(step=0)
    assert {name: variable.values.tolist() for name, variable in data.items()} == {
        "value.../a": 1j,
        "value.row": 255,
        "value.zarr.json": "=text",
        "value.step": "{1}",
        "value...": [],
        "f": 2,
    }


@pytest.mark.parametrize(
    "name", ["r/a", "a::b", "s3://x", "..", "__x", "zarr.json", "c", "a b%20", "\n", "é" * 500]
)
def test_any_name_of_a_directory_an_analysis_a_field_or_an_axis_comes_back(tmp_path, name):
    directory, labels = tmp_path / "run::1", {f"f{name}": Labels((name,), {name: (0.5, 1.0)})}
    for step in range(2):
        results = ok([{f"f{name}": np.array([0.0, step])}], step)
        record(directory, Job(f"run {step}", {name: results, f"{name}.": []}, labels), step)
    found = tailrace.open_results(directory)
    assert set(found) == {name, f"{name}."}
    assert_array_equal(found[name][f"f{name}"].sel({name: 1.0}), [0, 1])


def test_each_row_has_its_definition_and_a_change_is_pointed_out(tmp_path, caplog):
    record(tmp_path, Job("a", {"x": ok([1.0, 2.0])}, definition="mean"))
    tailrace.open_results(tmp_path)
    assert not caplog.text
    later = [Result(2, 1.0, "warmup"), *ok([7.0, 8.0], 3)]
    record(tmp_path, Job("b", {"x": later}, batch=1, definition="max"), first_step=2)
    data = tailrace.open_results(tmp_path)["x"]
    assert list(data.definition.values) == ["mean"] * 2 + ["max"] * 3
    assert list(data.reason.values) == ["", "", "", archive.REDEFINED, ""]
    assert "The definition of 'x' changed at step 3." in caplog.text


@pytest.mark.parametrize("dtype", ["f8", ">f4", "c8", "i2", "?"])
def test_large_rows_share_files_that_plain_xarray_reads(tmp_path, monkeypatch, dtype):
    monkeypatch.setattr(shards, "SHARD_ROWS", 8)
    pictures = np.random.default_rng(0).integers(0, 2, (20, 100, 100)).astype(dtype)
    results = ok([picture.T for picture in pictures])
    results[9] = Result(9, None, "skipped")
    record(tmp_path, Job("a", {"x": results}, batch=3))
    values = xr.open_zarr(tmp_path / "x.zarr").value.values
    assert_array_equal(np.delete(values, 9, 0), np.delete(pictures, 9, 0).swapaxes(1, 2))
    assert not values[9].any() if dtype == "?" else np.isnan(values[9]).all()
    assert len(list((tmp_path / "x.zarr" / "value").rglob("*"))) == 1 + 3


@pytest.mark.parametrize(
    ("file", "failing"),
    [
        ("recording.json", 0),
        ("x.schemas.json", 0),
        ("value/c.0.0", 0),
        *product(["editing", "x.zarr/zarr.json", "value/zarr.json", "step/c.0"], [0, 1]),
    ],
)
def test_a_disk_that_is_full_for_a_while_costs_no_row(tmp_path, monkeypatch, file, failing):
    """Two writes of one file fail. `editing` is a shard's draft, and `x.zarr/zarr.json` commits the rows."""
    replace_file, written = storage.WriterLock.replace_file, count()

    def fail_twice(lock, path, contents):
        if path.match(file) and next(written) in (failing, failing + 1):
            raise OSError(errno.ENOSPC, "No space left on device")
        replace_file(lock, path, contents)

    monkeypatch.setattr(storage.WriterLock, "replace_file", fail_twice)
    monkeypatch.setattr(storage, "RETRY_S", 0.01)
    record(tmp_path, Job("a", {"x": ok([np.full(2000, step, float) for step in range(6)])}, batch=2))
    assert next(written) > failing + 1
    assert_array_equal(tailrace.open_results(tmp_path)["x"].value.mean(axis=1), range(6))
    record(tmp_path / "unbroken", Job("a", {"x": ok([np.full(2000, step, float) for step in range(6)])}))
    shard = "x.zarr/value/c.0.0"
    assert (tmp_path / shard).read_bytes() == (tmp_path / "unbroken" / shard).read_bytes()


@pytest.mark.parametrize(
    "paused_in",
    [
        (shards, "Zstd"),
        (archive.Archive, "_grow"),
        (archive.Archive, "_write"),
        (archive.Archive, "_write_description"),
    ],
)
def test_a_recorder_that_wakes_after_it_was_replaced_changes_no_row(tmp_path, monkeypatch, paused_in):
    def rows(first, stop, offset=0):
        return {"x": ok([np.full(2000, offset + step, float) for step in range(first, stop)], first)}

    def pause(*arguments, **options):
        monkeypatch.undo()
        (tmp_path / LOCK).unlink()  # This is what the lease's expiry leads to.
        record(tmp_path, Job("b", rows(2, 6, offset=10)), first_step=2)
        monkeypatch.setattr(storage, "RETRY_S", 0.01)
        return getattr(*paused_in)(*arguments, **options)

    record(tmp_path, Job("a", rows(0, 2)))
    monkeypatch.setattr(*paused_in, pause)
    record(tmp_path, Job("a", rows(0, 4)))
    data = tailrace.open_results(tmp_path)["x"]
    assert_array_equal(data.value.mean(axis=1), [0, 1, 12, 13, 14, 15])
    assert list(data.run.values) == list("aabbbb")


def test_a_dataset_with_a_text_can_be_masked(tmp_path):
    record(tmp_path, Job("a", {"x": [Result(0, 0.0, "warmup"), *ok([{"method": "full", "n": 3}], 1)]}))
    data = tailrace.open_results(tmp_path)["x"]
    assert data.where(data.status == "ok", drop=True).method.values.tolist() == ["full"]


def test_a_store_that_cannot_be_seen_is_not_replaced(tmp_path, monkeypatch):
    record(tmp_path, Job("a", {"x": ok([0, 1])}))
    with monkeypatch.context() as patch, pytest.raises(OSError, match="not empty"):
        patch.setattr("tailrace.recording.stores.paths", lambda directory: [])
        record(tmp_path, Job("a", {"x": ok([0, 1, 2])}))
    assert_array_equal(tailrace.open_results(tmp_path)["x"].value, [0, 1])


def test_the_steps_of_a_replaced_job_that_the_cluster_has_dropped_are_marked(tmp_path):
    record(tmp_path, Job("a", {"x": ok([0, 1])}))
    record(tmp_path, Job("a", {"x": ok([4], 4)}))
    assert list(tailrace.open_results(tmp_path)["x"].status.values) == ["ok", "ok", "missed", "missed", "ok"]


def test_a_value_that_changes_its_shape_type_or_coordinates_gets_another_variable(tmp_path, monkeypatch):
    monkeypatch.setattr(archive, "MOST_FORMS", 3)
    record(tmp_path, Job("a", {"x": ok([[1, 2], [0.5, 1.5], [3, 4]])}, {"": RADIUS}))
    moved = Labels(("r",), {"r": (2.0, 3.0)})
    record(tmp_path, Job("b", {"x": ok([[5, 6], 7], 3)}, {"": moved}), first_step=3)
    data = tailrace.open_results(tmp_path)["x"]
    assert [list(data[name].dropna("step").step) for name in sorted(data)] == [
        [0, 2],
        [1],
        [3],
        list(range(5)),
    ]
    assert list(data["value#3_r"]) == [2, 3]
    assert list(data["value#4"].values) == ["", "", "", "", "7"]


def test_to_xarray_labels_the_axes_and_keeps_different_coordinates_apart():
    labels = {"inner": RADIUS, "outer": Labels(("r",), {"r": (2.0, 3.0)}), "trace": Labels(("time",))}
    data = to_xarray(ok([{"inner": np.ones(2), "outer": np.arange(2), "trace": np.ones(3)}]), {"": labels})
    assert [data[name].dims[1] for name in labels] == ["r", "outer_r", "trace_time"]
    assert (data.outer.sel(step=0, outer_r=3.0), data.inner.units, data.r.units) == (1, "V", "m")


def test_what_is_not_this_recorders_is_refused(tmp_path, monkeypatch):
    monkeypatch.setattr(storage, "LEASE_S", 1.0)
    monkeypatch.setattr(storage, "RENEWAL_S", 0.1)
    with pytest.raises(FileNotFoundError, match="--keep"):
        tailrace.open_results(tmp_path)
    with Recorder(tmp_path / "busy"), pytest.raises(OSError, match="another recorder"):
        Recorder(tmp_path / "busy")
    (tmp_path / "theirs.zarr").mkdir()
    with pytest.raises(ValueError, match=r"has theirs\.zarr"):
        Recorder(tmp_path)
    (tmp_path / "recording.json").write_text('{"format": 6, "runs": 0}')
    with pytest.raises(ValueError, match="has format 6"):
        tailrace.open_results(tmp_path)


def test_steps_that_a_killed_recorder_left_out_before_a_restart_are_marked(tmp_path):
    record(tmp_path, Job("a", {"x": ok([0, 1]), "rare": ok([0])}))
    for _ in range(2):
        second = Job("b", {"x": ok([5], 5), "rare": ok([6], 6), "added": ok([5], 5)})
        record(tmp_path, second, 5, "a", {"rare": Steps(stride=3)})
    found = {
        name: dict(zip(data.step.values.tolist(), data.status.values.tolist(), strict=True))
        for name, data in tailrace.open_results(tmp_path).items()
    }
    assert found["x"] == {0: "ok", 1: "ok", 2: "missed", 3: "missed", 4: "missed", 5: "ok"}
    assert (found["rare"], found["added"]) == ({0: "ok", 3: "missed", 6: "ok"}, {5: "ok"})
    assert len(tailrace.open_results(tmp_path, superseded=True)["x"].row) == 6


class Unprintable:
    def __str__(self):
        raise RuntimeError("no text")


@pytest.mark.parametrize(
    ("value", "expected"),
    [
        (b"\x89PNG\0", {"value": repr(b"\x89PNG\0")}),
        ((2, [np.ones(1), np.ones(2)]), {"0": 2, "1.0": [1], "1.1": [1, 1]}),
        (np.array([(12, 7)], [("cell", "i8"), ("size", "i4")]), {"value": ["(12, 7)"]}),
        ({"\udc80": ["\udc80"]}, {"\udc80": "['\\udc80']"}),
        ("\udc80", {"value": "\\udc80"}),
        (np.ma.masked_array([1.5, -999], [False, True]), {"value": [1.5, np.nan]}),
        (np.ma.masked_array([1, -999], [False, True]), {"value": [1, np.nan]}),
        (np.ma.masked, {"value": np.nan}),
        (np.int64(2**53 + 1), {"value": 2**53 + 1}),
        (np.array([1, 2**64 - 2], "u8"), {"value": [1, 2**64 - 2]}),
        (-(2**63), {"value": str(-(2**63))}),
        ({1: 11.0, "1": 22.0}, {"value[1]": 11, "value['1']": 22}),
        ({"a.b": 11.0, "a": {"b": 22.0}}, {"value['a.b']": 11, "value['a']['b']": 22}),
        ({"row": 11.0, "value": {"row": 22.0}}, {"value.row": 11, "value.row#2": 22}),
        (Unprintable(), {}),
    ],
    ids=lambda value: type(value).__name__,
)
def test_an_odd_value_is_read_back_as_it_was_and_costs_no_other(tmp_path, value, expected):
    record(tmp_path, Job("a", {"x": ok([value, {"plain": 1.0}])}))
    data = tailrace.open_results(tmp_path)["x"]
    found = {name: variable.values[:1].tolist()[0] for name, variable in data.items() if name != "plain"}
    np.testing.assert_equal(found, expected)
    assert (data.plain[1], "no text" in data.reason.values[0]) == (1, not expected)


def test_a_large_integer_is_not_put_among_floats(tmp_path):
    record(tmp_path, Job("a", {"x": ok([0.5, 2, 2**53 + 1])}))
    data = tailrace.open_results(tmp_path)["x"]
    assert (data.value.values[1], data["value#2"].values.tolist()[2]) == (2, 2**53 + 1)


@pytest.fixture(params=["recorded", "in a table"])
def gapped(request, tmp_path):
    """Flags, of which the first is missing."""
    results = [Result(0, 0.0, "warmup"), *ok([False, True, True], 1)]
    record(tmp_path, Job("a", {"x": results}))
    return tailrace.open_results(tmp_path)["x"] if request.param == "recorded" else to_xarray(results)


def test_a_step_without_a_value_has_a_flag_that_is_neither_true_nor_false(gapped):
    flags = gapped.value
    assert flags.values.tolist() == [flags.sel(step=n).item() for n in range(4)] == [None, False, True, True]
    assert (flags.count().item(), flags.sum().item(), flags[:2].any().item()) == (3, 2, False)
    assert gapped.step[flags == 0].values.tolist() == [1]
    assert np.flatnonzero(flags).tolist() == gapped.where(flags, drop=True).step.values.tolist() == [2, 3]


def test_the_flags_of_the_steps_that_have_values_are_ordinary_masks(gapped):
    known = gapped.sel(step=gapped.status == "ok")
    assert known.value.dtype == bool
    assert known.step[~known.value].values.tolist() == [1]
    objects = gapped.value.values[1:]
    assert ((~objects).tolist(), objects.sum()) == ([True, False, False], 2)


def test_numbers_that_are_computed_from_flags_with_gaps_stay_numbers(gapped):
    scaled = gapped.value.astype(float) * gapped.step
    assert_array_equal([scaled.sel(step=step) for step in range(4)], [np.nan, 0, 2, 3])
    assert_array_equal(scaled[:3], [np.nan, 0, 2])


def test_flags_with_gaps_can_be_saved(gapped, tmp_path):
    gapped.reset_coords(drop=True).to_netcdf(tmp_path / "flags.nc")
    assert_array_equal(xr.load_dataset(tmp_path / "flags.nc").value, [np.nan, 0, 1, 1])


def test_large_recorded_masks_are_read_where_they_are_indexed(tmp_path, monkeypatch):
    monkeypatch.setattr("tailrace.recording.gaps.MOST_READ_AT_ONCE", 0)
    record(tmp_path, Job("a", {"x": [Result(0, 0.0, "warmup"), *ok([np.eye(2, dtype=bool)], 1)]}))
    masks = tailrace.open_results(tmp_path)["x"].value
    assert masks.sel(step=0).isnull().all()
    assert_array_equal(~masks.sel(step=1), [[False, True], [True, False]])


def test_a_table_keeps_keys_apart_that_are_the_same_as_text():
    data = to_xarray(ok([{1: 11.0, "1": 22.0, "time": 3.0, "value": {"time": 4.0}}]))
    assert sorted(variable.item() for variable in data.values()) == [3, 4, 11, 22]


def test_units_with_since_open_in_plain_xarray_and_come_back(tmp_path):
    units = "ms since ignition"
    labels = {"": Labels(("t",), {"t": (0.5, 1.0)}, units, {"t": units})}
    for steps in 1, 2:
        record(tmp_path, Job("a", {"x": ok([np.ones(2)] * steps)}, labels))
    assert_array_equal(xr.open_zarr(tmp_path / "x.zarr").value.sel(t=0.5), [1, 1])
    data = tailrace.open_results(tmp_path)["x"]
    assert (data.value.units, data.t.units) == (units, units)


@pytest.mark.parametrize("size", [2, 2000])
def test_the_results_of_a_hung_analysis_fill_their_rows_in_after_the_next_runs(tmp_path, size):
    values = [np.full(size, float(step)) for step in range(6)]
    record(tmp_path, Job("a", {"x": ok(values[:1])}))
    record(tmp_path, Job("b", {"x": ok(values[3:5], 3)}), first_step=3)
    assert list(tailrace.open_results(tmp_path)["x"].status.values) == ["ok", "missed", "missed", "ok", "ok"]
    record(tmp_path, Job("a", {"x": ok([*values[:3], -values[3]])}))
    record(tmp_path, Job("b", {"x": ok(values[3:], 3)}))
    data = tailrace.open_results(tmp_path)["x"]
    assert_array_equal(data.value, values)
    assert (set(data.status.values), set(data.reason.values)) == ({"ok"}, {""})


def test_the_backlog_of_a_job_that_a_thinned_one_has_replaced_gets_its_rows(tmp_path):
    def thinned(*steps):
        results = [Result(step, 0.0, "ok", step) for step in steps]
        record(tmp_path, Job("a", {"x": results}, definition="new"), asked={"x": Steps(stride=4)})

    record(tmp_path, Job("a", {"x": ok(range(2))}, definition="old"))
    thinned(8)
    for stop in 5, 7:  # The recorder is killed and run again in between.
        record(tmp_path, Job("a", {"x": ok(range(stop))}, definition="old"))
    thinned(12)
    data = tailrace.open_results(tmp_path)["x"]
    assert list(data.step) == list(data.value) == [*range(7), 8, 12]
    assert list(data.step[data.reason != ""]) == [8]


def test_a_leg_whose_first_result_comes_after_the_next_legs_gets_its_rows(tmp_path):
    record(tmp_path, Job("a", {}))
    record(tmp_path, Job("a+1", {"x": ok([2, 3], 2)}), first_step=2)
    record(tmp_path, Job("a", {"x": ok([0, 1])}))
    assert list(tailrace.open_results(tmp_path)["x"].value) == [0, 1, 2, 3]


def test_a_step_that_was_missed_in_an_earlier_leg_is_not_put_down_to_a_restart(tmp_path):
    record(tmp_path, Job("a", {"x": ok([0])}))
    record(tmp_path, Job("a+1", {"x": ok([2], 2)}), first_step=2, follows="a")
    missed = tailrace.open_results(tmp_path)["x"].sel(step=1)
    assert missed.reason.item() == "its run or leg ended before this result was recorded"


def test_an_analysis_that_hangs_at_its_first_step_has_missed_rows(tmp_path):
    with Recorder(tmp_path) as recorder:
        recorder.note_runs([Segment(Leg("a"), 0, 2), Segment(Leg("b"), 2, 2, Leg("a"))])
        for job in Job("a", {"x": []}), Job("b", {"x": ok([2], 2)}):
            recorder.record(job, "x", Steps(), Reading())
    assert list(tailrace.open_results(tmp_path)["x"].status.values) == ["missed", "missed", "ok"]


def test_the_steps_before_a_late_job_have_rows(tmp_path):
    record(tmp_path, Job("a", {"x": ok([0])}))
    record(tmp_path, Job("b", {"x": ok([3], 3)}), first_step=1)
    assert list(tailrace.open_results(tmp_path)["x"].status.values) == ["ok", "missed", "missed", "ok"]


def test_no_file_takes_its_place_or_is_committed_before_it_is_on_disk(tmp_path, monkeypatch):
    synced, unsynced_folders, commits, fsync, rename = set(), set(), [], os.fsync, Path.replace

    def noting_sync(descriptor):
        fsync(descriptor)
        synced.add(path := Path(os.readlink(f"/proc/self/fd/{descriptor}")))
        unsynced_folders.discard(path)

    def checking_rename(draft, path):
        assert draft in synced
        if path == tmp_path / "x.zarr/zarr.json":
            commits.append(set(unsynced_folders))
        unsynced_folders.add(path.parent)
        return rename(draft, path)

    monkeypatch.setattr(os, "fsync", noting_sync)
    monkeypatch.setattr(Path, "replace", checking_rename)
    record(tmp_path, Job("a", {"x": ok([np.ones(2000)] * 2)}, batch=1))
    assert (commits, unsynced_folders) == ([set(), set()], set())
    assert tmp_path / "x.zarr/value/c.0.0" in synced


@pytest.mark.parametrize(
    "file", ["x.zarr/zarr.json", "x.zarr/step/c.0", "x.zarr/value/c.0", "x.schemas.json", "recording.json"]
)
def test_a_damaged_file_is_named_and_stops_no_later_recorder(tmp_path, caplog, file):
    record(tmp_path, Job("a", {"x": ok([0.0, 1.0]), "y": ok([0.0, 1.0])}))
    (tmp_path / file).write_bytes((tmp_path / file).read_bytes()[:12])
    with Recorder(tmp_path) as recorder:
        recorder.note_runs([Segment(Leg("a"), 0, 2)])
    record(tmp_path, Job("b", {"x": ok([2.0], 2), "y": ok([2.0], 2)}), first_step=2)
    found = tailrace.open_results(tmp_path)
    assert (list(found["y"].value), found["x"].value.sel(step=2)) == ([0, 1, 2], 2)
    assert re.search(f"{tmp_path / file.partition('/')[0]}.* is damaged", caplog.text)


def test_a_directory_that_is_moved_away_is_begun_again_as_a_recording(tmp_path):
    with Recorder(kept := tmp_path / "kept") as recorder:
        recorder.note_runs([Segment(Leg("a"), 0, 0)])
        recorder.record(Job("a", {"x": ok([0])}), "x", Steps(), Reading())
        kept.rename(tmp_path / "moved")
        recorder.record(Job("a", {"x": ok([0, 1])}), "x", Steps(), Reading())
    assert [list(tailrace.open_results(tmp_path / name)["x"].value) for name in ("moved", "kept")] == [
        [0],
        [0, 1],
    ]


def test_the_check_for_lost_rows_does_not_wait_for_an_append(tmp_path, monkeypatch):
    reading, answers, fsync = Reading(), [], os.fsync

    def sync_after_a_check(descriptor):
        answers.append(saver.submit(recorder.has_lost_rows, "x", "a", reading).result(timeout=20))
        fsync(descriptor)

    with ThreadPoolExecutor(1) as saver, Recorder(kept := tmp_path / "kept") as recorder:
        recorder.note_runs([Segment(Leg("a"), 0, 0)])
        recorder.record(Job("a", {"x": ok([0])}), "x", Steps(), reading)
        older = shutil.copytree(kept / "x.zarr", tmp_path / "older")
        with monkeypatch.context() as patch:
            patch.setattr(os, "fsync", sync_after_a_check)
            recorder.record(Job("a", {"x": ok([0, 1])}), "x", Steps(), reading)
        assert set(answers) == {False}
        shutil.rmtree(kept / "x.zarr")
        older.rename(kept / "x.zarr")
        assert recorder.has_lost_rows("x", "a", reading)


def test_a_masked_element_is_no_number_in_a_table_or_a_summary():
    value = np.ma.masked_array([1.0, -999], [False, True])
    assert_array_equal(to_xarray(ok([value])).value, [[1, np.nan]])
    assert summary(value) == "2 float64, 1 not finite, from 1 to 1"


def test_a_users_own_store_and_a_copy_in_the_directory_are_left_alone(tmp_path):
    def contents():
        return {path: path.read_bytes() for path in tmp_path.glob("x_*.zarr/**/*") if path.is_file()}

    record(tmp_path, Job("a", {"x": ok([0.0, 1.0])}))
    shutil.copytree(tmp_path / "x.zarr", tmp_path / "x_backup.zarr")
    xr.Dataset({"growth": ("t", [1.0])}).to_zarr(tmp_path / "x_summary.zarr", consolidated=False)
    before = contents()
    record(tmp_path, Job("b", {"x": ok([2.0], 1)}), first_step=1)
    assert {name: list(data.value) for name, data in tailrace.open_results(tmp_path).items()} == {"x": [0, 2]}
    assert contents() == before


def test_the_labels_of_a_series_a_frame_and_a_data_array_are_fields(tmp_path):
    def value(names):
        series = pd.Series([7, 1], names)
        return {"s": series, "f": series.to_frame().T, "a": xr.DataArray([7, 1], {"regime": names})}

    results = ok([value(["cold", "hot"]), value(["hot", "cold"])])
    record(tmp_path, Job("a", {"x": results}))
    for data in tailrace.open_results(tmp_path)["x"], to_xarray(results):
        assert set(data) == {"s", "s.index", "f", "f.columns", "a", "a.regime"}
        for name in "s.index", "f.columns", "a.regime":
            assert data[name].values.tolist() == [["cold", "hot"], ["hot", "cold"]]


@pytest.mark.parametrize("change", ["set_sync", "delete_sync"])
def test_zarrs_synchronous_writes_are_fenced_too(tmp_path, change):
    (file := tmp_path / "chunk").write_bytes(b"committed")
    with storage.WriterLock(tmp_path / LOCK, wait=False) as lock:
        store = archive._FencedStore(lock, tmp_path)
    with pytest.raises(OSError):
        getattr(store, change)("chunk", *[Buffer.from_bytes(b"stale")] * (change == "set_sync"))
    assert file.read_bytes() == b"committed"


def backlog(recorder, legs):
    """Notes a run with legs of three steps, records the first, and returns the sources of the others."""
    names = [str(Leg("a", number)) for number in range(legs)]
    recorder.note_runs(
        [Segment(Leg("a", n), 3 * n, 3 * n, Leg("a", n - 1) if n else Leg("")) for n in range(legs)]
    )
    jobs = [Job(name, {"x": ok(range(3 * n, 3 * n + 3), 3 * n)}) for n, name in enumerate(names)]
    recorder.record(jobs[0], "x", Steps(), Reading())
    return [RowSource(job, "x", Steps(), Reading(), job.run) for job in jobs[1:]]


def test_a_backlog_of_many_legs_takes_as_few_writes_as_one_leg(tmp_path, monkeypatch):
    syncs, fsync, counts = [], os.fsync, []
    monkeypatch.setattr(os, "fsync", lambda descriptor: syncs.append(fsync(descriptor)))
    for legs in (2, 30):
        with Recorder(kept := tmp_path / str(legs)) as recorder:
            sources = backlog(recorder, legs)
            syncs.clear()
            assert recorder.catch_up(sources) == sources
            counts.append(len(syncs))
        data = tailrace.open_results(kept)["x"]
        assert data.step.values.tolist() == data.value.values.tolist() == list(range(3 * legs))
        assert [source.reading.next_step for source in sources] == list(range(6, 3 * legs + 1, 3))
    assert counts[0] == counts[1]


@pytest.mark.parametrize("error", [tailrace.ClusterError("away"), TimeoutError()])
def test_a_leg_that_cannot_be_read_holds_up_no_earlier_one_and_loses_no_row(tmp_path, error):
    with Recorder(tmp_path) as recorder:
        sources = backlog(recorder, 5)
        sources[2].job.analyses["x"].insert(1, error)
        assert recorder.catch_up(sources) == sources[:2]
        assert sources[2].reading.next_step == 0
        sources[2].job.analyses["x"].remove(error)
        assert recorder.catch_up(sources[2:]) == sources[2:]
    assert tailrace.open_results(tmp_path)["x"].value.values.tolist() == list(range(15))
