"""All imports of a module in one run must read the same contents, on whichever worker they happen."""

import importlib
import os
import sys
import threading
from functools import partial

import psutil
import pytest

import tailrace
from tailrace.executor.copies.ownership import IMPORTED_ON_WORKERS
from tests.cluster.client.test_legs import Rank, gate, no_job_is_left, rank
from tests.system import eventually

__all__ = ["gate", "no_job_is_left", "rank"]

MODEL = """
import os, pathlib, numpy
TABLE = pathlib.Path(bytes.fromhex({table!r}).decode())
{code}

def heat(u):
    return numpy.array([{gain}, os.getpid()])
"""
"""Nothing in the text shows which file it reads."""
READ = "GAIN = int(TABLE.read_text())"


@pytest.fixture
def table(tmp_path):
    (path := tmp_path / "far/away/table").parent.mkdir(parents=True)
    path.write_text("1")
    return path


@pytest.fixture
def model(tmp_path, table, monkeypatch, request):
    def imported(code=READ, gain="GAIN"):
        (source := tmp_path / "code/pinned_model.py").parent.mkdir()
        source.write_text(MODEL.format(table=bytes(table).hex(), code=code, gain=gain))
        monkeypatch.syspath_prepend(source.parent)
        tailrace.import_on_workers(module := importlib.import_module(source.stem))
        request.addfinalizer(lambda: (IMPORTED_ON_WORKERS.remove(source.stem), sys.modules.pop(source.stem)))
        return module

    return imported


def through_crashes(client, rank, heat, *changes, is_dict=True):
    """The sum of the gains after each step. Each change comes before a step, and with it a new executor."""

    def analyses(arrays):
        return {
            "sum": tailrace.scan(
                lambda total, now: (total + now[0], (total + now[0], now[1])),
                0,
                arrays["u"].apply(heat, shape=(2,), dtype=int),
            )
        }

    job = client.submit(analyses(client.arrays()) if is_dict else analyses)
    results, sums = job.results("sum", timeout=60), []
    for change in *changes, None:
        rank.put()
        result = next(results)
        sums.append(result.value[0] if result.status == "ok" else result.reason)
        if change:
            change()
        if change and result.status == "ok":
            psutil.Process(int(result.value[1])).kill()
    return sums


@pytest.mark.parametrize("is_dict", [True, False])
def test_an_edit_fails_the_steps_of_a_new_executor_until_it_is_undone(client, rank, model, table, is_dict):
    edit, restore = (partial(table.write_text, text) for text in ("100", "1"))
    sums = through_crashes(
        client, rank, model().heat, partial(table.chmod, 0o600), edit, table.touch, restore, is_dict=is_dict
    )
    assert sums[:2] + sums[4:] == [1, 2, 3]
    assert sums[2] == sums[3]
    assert f"reads the file {str(table)!r}, with other contents" in sums[2]


def test_so_does_one_of_a_file_that_a_later_import_inside_a_function_reads(client, rank, model, table):
    module = model(gain="__import__('pinned_' + 'table').GAIN", code="")
    table.parents[2].joinpath("code/pinned_table.py").write_text(f"GAIN = int(open({str(table)!r}).read())")
    sums = through_crashes(client, rank, module.heat, *(partial(table.write_text, n) for n in ("100", "1")))
    assert sums[::2] == [1, 2]
    assert str(table) in sums[1]


def test_a_leg_that_has_yet_to_commit_a_step_pins_its_imports_for_the_next(client, rank, model, table, gate):
    heat, passed, u = model().heat, gate.passage(), client.array("u")
    gains = u.apply(lambda step: heat(step if step[0] else passed(step))[0], shape=(), dtype=int)
    job = client.submit({"gains": gains, "other": u[:, 0]})
    gate.shut()
    rank.put()
    eventually(gate.is_reached)
    table.write_text("100")
    rank.redistribute(client)
    rank.put()
    assert next(job.runs()[-1].results("other", timeout=60)).step == 1
    gate.open()
    results = job.results("gains", timeout=60)
    assert next(results).value == 1
    assert str(table) in next(results).reason
    table.write_text("1")
    eventually(lambda: rank.put() or next(results).value == 1)


MAPPED_AND_CLOSED = """None
import ctypes
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.POINTER(ctypes.c_char)
with open(TABLE, "rb") as file:
    FIRST = libc.mmap(None, 1, 1, 1, file.fileno(), 0)
del file
"""


@pytest.mark.parametrize("code", ["numpy.memmap(TABLE, mode='r')", "open(TABLE, 'rb', 0)", MAPPED_AND_CLOSED])
def test_no_step_sees_an_edit_through_a_file_that_the_import_has_kept_open(client, rank, model, table, code):
    gain = "int(bytes(KEPT))" if "memmap" in code else "int(KEPT.seek(0) or KEPT.read())"
    module = model(f"KEPT = {code}", "int(FIRST[0])" if code is MAPPED_AND_CLOSED else gain)
    gains = client.array("u").apply(module.heat, shape=(2,), dtype=int)[:, 0]
    results = client.submit({"gains": gains}).results("gains", timeout=60)
    getattr(module.KEPT, "close", tuple)()

    def after(change):
        change()
        rank.put()
        return result.value if (result := next(results)).status == "ok" else result.reason

    assert [after(tuple), after(table.touch)] == [1, 1]
    assert str(table) in str(after(partial(table.write_text, "7")))
    assert str(table) in str(after(tuple))
    assert after(partial(table.write_text, "1")) == 1


def values_and_reasons(client, rank, heat, *changes):
    """Each change comes before a step, and is given the id of the process that made the last value."""
    results = client.submit({"gains": client.array("u").apply(heat, shape=(2,), dtype=int)}).results(
        "gains", timeout=60
    )
    found = []
    for change in *changes, None:
        rank.put()
        found.append(next(results))
        if change:
            change(int(found[-1].value[1]))
    return [result.value[0] for result in found], [result.reason for result in found]


def test_an_edit_of_a_file_that_the_import_keeps_open_for_writing_is_named(client, rank, model, table):
    heat = model("KEPT = numpy.memmap(TABLE)", "int(bytes(KEPT))").heat
    changes = (lambda _: table.touch()), (lambda _: table.write_text("7")), int
    values, reasons = values_and_reasons(client, rank, heat, *changes)
    assert values == [1, 1, 7, 7]
    assert [*map(bool, reasons)] == [False, False, True, False] and str(table) in reasons[2]


def test_so_is_a_variable_that_a_new_import_finds_changed(client, rank, model, monkeypatch):
    """The module stands in for a launcher, which would give a new worker another value."""
    monkeypatch.setenv("GAIN", "1")
    code = "os.environ['GAIN'] = str(os.getpid())\nGAIN = int(os.environ['GAIN'])"
    values, reasons = values_and_reasons(
        client, rank, model(code).heat, int, lambda pid: psutil.Process(pid).kill()
    )
    assert values[0] == values[1] != values[2]
    assert reasons[:2] == ["", ""] and "the environment variable 'GAIN'" in reasons[2]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 8017")
def test_an_edit_of_a_file_that_the_import_keeps_open_for_writing_changes_no_value(
    client, rank, model, table
):
    heat = model("KEPT = numpy.memmap(TABLE)", "int(bytes(KEPT))").heat
    job = client.submit({"gains": client.array("u").apply(heat, shape=(2,), dtype=int)})
    results = job.results("gains", timeout=60)
    rank.put()
    before = next(results)
    table.write_text("7")
    rank.put()
    after = next(results)
    assert after.status == "failed" or after.value[0] == before.value[0]


def test_a_log_and_the_environment_are_not_pinned(client, rank, model, table):
    code = "with open(TABLE, 'a+') as log:\n    log.write(str(os.getpid()) + os.environ['PATH'])"
    assert through_crashes(client, rank, model(code, gain=1).heat, tuple, tuple) == [1, 2, 3]


def test_a_file_that_is_written_during_an_import_is_not_taken_for_what_that_has_read(
    client, rank, model, table
):
    pipe = table.with_name("pipe")
    module = model(f"{READ}\nif GAIN == 2:\n    pathlib.Path({str(pipe)!r}).read_text()")
    os.mkfifo(pipe)
    table.write_text("2")

    def edit_during_the_import():
        with pipe.open("w"):
            table.write_text("100")

    (editor := threading.Thread(target=edit_during_the_import, daemon=True)).start()
    sums = through_crashes(client, rank, module.heat, tuple, tuple)
    editor.join()
    assert f"{str(table)!r} was written while" in sums[0]
    assert sums[1:] == [100, 200]


@pytest.mark.parametrize("has_pins", [True, False])
def test_two_workers_that_disagree_give_no_value(cluster, client, model, table, has_pins):
    module = model(
        f"{READ}\nwith open(TABLE.with_name('importers'), 'a') as log: print(os.getpid(), file=log)"
    )
    ranks = [Rank(cluster, n, 2) for n in range(2)]
    with ranks[0].bridge, ranks[1].bridge:
        u = client.array("u", timeout=60)
        gains = u.map_blocks(lambda block: module.heat(block)[:1], chunks=(1,), dtype=int)
        results = client.submit({"gains": gains + 0}).results("gains", timeout=60)

        def step():
            for own in ranks:
                own.put()
            return next(results)

        if has_pins:
            assert step().value.tolist() == [1, 1]
        _, *executors = table.with_name("importers").read_text().split()
        assert len(executors) == 2
        table.write_text("100")
        psutil.Process(int(executors[0])).kill()
        assert str(table) in step().reason
        if has_pins:
            table.write_text("1")
            assert step().value.tolist() == [1, 1]
