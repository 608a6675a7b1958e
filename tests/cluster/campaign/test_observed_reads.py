"""A state starts afresh if something that its code has read has changed, and not for anything else."""

import functools
import os
import shutil
import sqlite3
import subprocess
from contextlib import ExitStack

import h5py
import numpy as np
import pytest
import xarray as xr

import tailrace
from tests.cluster.batch_jobs import bridge_at, put, simulate
from tests.cluster.own_code_samples import batch_job
from tests.reasons import without_parent

RECIPE = """import configparser, ctypes, functools, glob, os, sqlite3, subprocess, tempfile, warnings
from pathlib import Path
import h5py, numpy as np, tailrace, xarray as xr

%s

def mean(x):
    return tailrace.time_average(x)

def each_step(u, function):
    return u.apply(lambda x: float(function(x)), shape=(), dtype=float)

def analyses(arrays):
    u = arrays["u"]
    return {name: mean(each_step(u, function)) for name, function in FUNCTIONS.items()} | others(u)
"""
INPUTS = """
AT_THE_TOP = h5py.File("changing.h5")["gain"][()]
OPENED = xr.open_dataset("changing.nc")
import zarr
STORED = zarr.open_array("changing.zarr/gain", mode="r")
IN_ZARR = xr.open_zarr("changing.zarr", consolidated=False)
remembered = functools.cache(lambda: np.loadtxt("changing.txt"))

def variable(name):
    return os.getenv(name.upper())

def parsed(x):
    (parser := configparser.ConfigParser()).read("changing.ini")
    return parser["physics"]["gain"]

def optional(x):
    try:
        return float(open("appearing.txt").read())
    except FileNotFoundError:
        return 1

FUNCTIONS = {
    "file": lambda x: np.loadtxt("changing.txt"),
    "beside_the_recipe": lambda x: Path(__file__).with_name("changing.txt").read_text(),
    "computed_name": lambda x: np.loadtxt(f"tables/table_{len(x)}.txt"),
    "parsed": parsed,
    "remembered": lambda x: remembered(),
    "hdf5": lambda x: h5py.File("changing.h5")["gain"][()],
    "hdf5_at_the_top": lambda x: AT_THE_TOP,
    "opened_dataset": lambda x: OPENED.gain,
    "zarr_array": lambda x: STORED[()],
    "opened_zarr": lambda x: IN_ZARR.gain,
    "zarr_folder": lambda x: xr.open_zarr("changing.zarr", consolidated=False).gain,
    "database": lambda x: sqlite3.connect("changing.db").execute("pragma user_version").fetchone()[0],
    "listed": lambda x: len([np.loadtxt(entry.path) for entry in os.scandir("growing")]),
    "pattern": lambda x: len(glob.glob("growing/*.txt")),
    "failed_open": optional,
    "presence": lambda x: 1 + Path("appearing.txt").exists(),
    "variable": lambda x: variable("test_gain"),
}

def others(u):
    np.save("derived.npy", np.loadtxt("changing.txt"))
    return {
        "saved_for_the_steps": mean(u[:, 0].map_blocks(lambda x: 0 * x + np.load("derived.npy"))),
        "in_the_recipe": mean(0 * u[:, 0] + np.loadtxt("changing.txt")),
        "in_map": mean(u[:, 0].map(lambda x: 0 * x + np.loadtxt("changing.txt"))),
        "by_a_program": mean(0 * u[:, 0] + float(subprocess.check_output(["cat", "changing.txt"]))),
    }
"""
NO_INPUTS = """
OPENED = xr.open_dataset("fixed.nc")
CHUNKED = xr.open_dataset("fixed.nc", chunks={})
PATHS = {"gain": "fixed.txt", "log": "changing.txt"}

def cached(x):
    if not os.path.exists("cache.npy"):
        np.save("cache", 1)
    return np.load("cache.npy")

def logged(x):
    os.makedirs("plots", exist_ok=True)
    with open("plots/log.txt", "a") as log, h5py.File("log.h5", "a") as file:
        print(x, file=log)
        file[str(x[0])] = x
    return 1

def temporary(x):
    with tempfile.TemporaryDirectory() as folder:
        np.save(f"{folder}/x", 1)
        return np.load(f"{folder}/x.npy")

FUNCTIONS = {
    "fixed": lambda x: np.loadtxt("fixed.txt"),
    "named_only": lambda x: np.loadtxt(PATHS["gain"]),
    "opened_dataset": lambda x: OPENED.gain,
    "chunked_dataset": lambda x: CHUNKED.gain,
    "opened_in_each_step": lambda x: xr.load_dataset("fixed.nc").gain,
    "pattern": lambda x: sum(map(np.loadtxt, glob.glob("fixed*.txt"))),
    "chosen": lambda x: sum(np.loadtxt(path) for path in Path("mixed").iterdir() if path.suffix != ".log"),
    "own_cache": cached,
    "own_log": logged,
    "temporary": temporary,
    "warning": lambda x: warnings.warn("Python reads the recipe's file to show this line") or 1,
}

def others(u):
    changing = lambda x: 0 * np.loadtxt("changing.txt") + 1
    return {
        "after_the_state": each_step(mean(u), changing),
        "version": tailrace.time_average(each_step(u, changing), version=1),
    }
"""


def prepare(folder, head, number):
    """Writes the recipe and the files of the first or the second batch job."""
    (folder / "edge.py").write_text(f"{RECIPE % head}# Batch job {number}")
    texts = dict.fromkeys(["changing.txt", "tables/table_4.txt", f"mixed/{number}.log"], number)
    texts |= dict.fromkeys(["fixed.txt", "mixed/table.txt", f"growing/{number}.txt", f"tmp{number}/_"], 1)
    texts |= {"changing.ini": f"[physics]\ngain = {number}"} | ({"appearing.txt": 2} if number == 2 else {})
    for name, text in texts.items():
        (folder / name).parent.mkdir(exist_ok=True)
        (folder / name).write_text(str(text))
    with h5py.File(folder / "changing.h5", "w") as file:
        file["gain"] = number
    dataset = xr.Dataset({"gain": float(number)})
    dataset.to_zarr(folder / "changing.zarr", mode="w", consolidated=False)
    for name in ["changing.nc", "fixed.nc"][: 3 - number]:
        dataset.to_netcdf(folder / name)
    sqlite3.connect(folder / "changing.db").execute(f"pragma user_version = {number}").connection.close()


def two_batch_jobs(folder, head, workers=1):
    for number in 1, 2:
        prepare(folder, head, number)
        variables = {"TEST_GAIN": str(number), "TEMP": str(folder / f"tmp{number}")}
        yield batch_job(folder, range(2 * number - 2, 2 * number), workers, **variables)


def summary(rows):
    return rows.value.values.tolist(), int(rows.since[-1])


@pytest.mark.slow
def test_a_state_starts_afresh_however_its_code_has_read_what_has_changed(tmp_path):
    _, second = two_batch_jobs(tmp_path, INPUTS)
    assert len(second) == 21
    assert {name: summary(rows) for name, rows in second.items()} == dict.fromkeys(second, ([2, 2], 2))
    assert "it reads the file 'changing.h5', which has changed" in second["hdf5"].reason[0].item()
    assert "the environment variable 'TEST_GAIN'" in second["variable"].reason[0].item()


@pytest.mark.slow
def test_a_state_goes_on_whatever_else_has_changed(tmp_path):
    for job in two_batch_jobs(tmp_path, NO_INPUTS):
        found = {
            name: (*summary(rows), without_parent("".join(rows.reason.values))) for name, rows in job.items()
        }
        assert len(job) == 13
        assert found == dict.fromkeys(job, ([1, 1], 0, ""))


FOUND_LATE = """
import importlib, pickle, dispatching

def optional(x):
    try:
        from local_settings import GAIN
    except ImportError:
        return 2
    return GAIN

FUNCTIONS = {
    "imported": lambda x: importlib.import_module(f"model_{len(x)}").gain(),
    "unpickled": lambda x: pickle.loads(b"cmodel_4\\ngain\\n.")(),
    "looked_up": lambda x: dispatching.by_name("gain"),
    "removed": optional,
    "commented": lambda x: importlib.import_module(f"commented_{len(x)}").GAIN,
}
others = lambda u: {}
"""


@pytest.mark.slow
def test_own_code_counts_that_a_step_finds_by_a_name_that_it_works_out(tmp_path, monkeypatch):
    monkeypatch.syspath_prepend(tmp_path)
    jobs = two_batch_jobs(tmp_path, FOUND_LATE)
    (tmp_path / "local_settings.py").write_text("GAIN = 1")
    for number in 1, 2:
        gain = f"def gain(): return {number}\n"
        (tmp_path / "model_4.py").write_text(gain)
        (tmp_path / "dispatching.py").write_text(f"{gain}def by_name(name): return globals()[name]()")
        (tmp_path / "commented_4.py").write_text(f"GAIN = 2  # Batch job {number}")
        found = {name: summary(rows) for name, rows in next(jobs).items()}
        (tmp_path / "local_settings.py").unlink(missing_ok=True)
    afresh = dict.fromkeys(["imported", "unpickled", "looked_up", "removed"], ([2, 2], 2))
    assert found == afresh | {"commented": ([2, 2], 0)}


FACTORISED = """import numpy as np, scipy.sparse.linalg
LU = scipy.sparse.linalg.splu(scipy.sparse.csc_array([[1 / %s]]))
def solve(x): return LU.solve(np.ones(1))[0]
"""
UNCOPIED = """
import edited, reading, same
for module in edited, reading, same:
    tailrace.import_on_workers(module)
FUNCTIONS = {module.__name__: module.solve for module in (edited, reading, same)}
others = lambda u: {}
"""


@pytest.mark.slow
def test_what_each_worker_makes_for_itself_counts_by_the_import_that_makes_it(tmp_path):
    jobs = two_batch_jobs(tmp_path, UNCOPIED)
    for number in 1, 2:
        for name, gain in {"edited": number, "reading": "np.loadtxt('changing.txt')", "same": 2}.items():
            (tmp_path / f"{name}.py").write_text(FACTORISED % gain)
        found = {name: summary(rows) for name, rows in next(jobs).items()}
    assert found == {"edited": ([2, 2], 2), "reading": ([2, 2], 2), "same": ([2, 2], 0)}


ONLY_INPUTS = {
    "a module loaded by its path": """import importlib.util
spec = importlib.util.spec_from_file_location("settings", "settings.py")
spec.loader.exec_module(settings := importlib.util.module_from_spec(spec))
GAIN = settings.GAIN""",
    "a large package": "import sys; sys.path.append('site'); from group import GAIN",
    "a symbolic link": "GAIN = int(Path('shot').resolve().name)",
}


def install_from_source(site, text, table="", parts=120):
    """Leaves what `pip install .` would of the package `group`, by default too large to pass for a helper."""
    files = {"group/__init__.py": text, "group/table.txt": table}
    files |= {f"group/part_{number}.py": "" for number in range(parts)}
    record = "".join(f"{name},{hash(source)},{len(source)}\n" for name, source in files.items())
    files |= {"group-1.dist-info/RECORD": record, "group-1.dist-info/direct_url.json": "{}"}
    files["group-1.dist-info/METADATA"] = "Name: group\nVersion: 1\n"
    for name, source in files.items():
        (site / name).parent.mkdir(parents=True, exist_ok=True)
        (site / name).write_text(source)


@pytest.mark.parametrize("kind", ONLY_INPUTS)
def test_a_change_is_noticed_though_no_other_input_has_changed(tmp_path, kind):
    head = f"{ONLY_INPUTS[kind]}\nFUNCTIONS, others = dict(mean=lambda x: GAIN), lambda u: dict()"
    (tmp_path / "edge.py").write_text(RECIPE % head)
    for number in 1, 2:
        (tmp_path / "settings.py").write_text(f"GAIN = {number}")
        install_from_source(tmp_path / "site", f"GAIN = {number}")
        (tmp_path / "shot").unlink(missing_ok=True)
        (tmp_path / "shot").symlink_to(str(number))
        rows = batch_job(tmp_path, range(2 * number - 2, 2 * number))
    assert summary(rows["mean"]) == ([2, 2], 2)


PATHS = """
LOADED, OPENED = xr.load_dataset("fixed.nc"), xr.open_dataset("fixed.nc")

def scratch(path):
    np.save(path, 1)
    return np.load(path)

FUNCTIONS = {
    "in_the_folder": lambda x: np.loadtxt("fixed.txt"),
    "loaded_dataset": lambda x: LOADED.gain,
    "opened_dataset": lambda x: OPENED.gain,
    "opened_in_each_step": lambda x: xr.load_dataset("fixed.nc").gain,
    "scratch": lambda x: scratch(os.environ["TMPDIR"] + "/scratch.npy"),
    "changed": lambda x: np.loadtxt("changing.txt"),
    "left_behind": lambda x: 2 - Path("growing/1.txt").exists(),
}

def others(u):
    path = Path(os.environ["TMPDIR"], "held.npy")
    return {"held_scratch": mean(each_step(u, lambda x: scratch(path)))}
"""


@pytest.mark.slow
@pytest.mark.parametrize("recipe", ["edge.py", "../job1/edge.py"])
def test_each_batch_job_may_have_its_own_folders(tmp_path, recipe):
    (tmp_path / "kept").mkdir()
    for number in 1, 2:
        (folder := tmp_path / f"job{number}").mkdir()
        (folder / "kept").symlink_to("../kept")
        prepare(folder, PATHS, number)
        (folder / "fixed.nc").write_bytes((tmp_path / "job1/fixed.nc").read_bytes())
        job = batch_job(folder, range(2 * number - 2, 2 * number), recipe=recipe)
    expected = dict.fromkeys(job, ([1, 1], 0)) | dict.fromkeys(["changed", "left_behind"], ([2, 2], 2))
    assert len(job) == 8 and {name: summary(rows) for name, rows in job.items()} == expected


def batch_jobs_in(tmp_path, folders, head):
    """Runs one recipe from each folder in turn, and yields the summaries."""
    (tmp_path / "kept").mkdir()
    (recipe := tmp_path / "edge.py").write_text(RECIPE % f"{head}\nothers = lambda u: dict()")
    for number, name in enumerate(folders):
        (folder := tmp_path / name).mkdir(parents=True, exist_ok=True)
        if folder != tmp_path:
            (folder / "kept").symlink_to(tmp_path / "kept")
        job = batch_job(folder, range(2 * number, 2 * number + 2), recipe=str(recipe))
        yield {name: summary(rows) for name, rows in job.items()}


@pytest.mark.slow
def test_an_old_copy_in_the_new_folder_hides_no_change_of_the_file_that_is_read(tmp_path):
    head = "FUNCTIONS = dict(mean=lambda x: np.loadtxt(Path(__file__).with_name('gain')))"
    jobs = batch_jobs_in(tmp_path, [".", "next"], head)
    (gain := tmp_path / "gain").write_text("1")
    next(jobs)
    (tmp_path / "next").mkdir()
    shutil.copy(gain, tmp_path / "next")
    gain.write_text("2")
    assert next(jobs) == {"mean": ([2, 2], 2)}


FROM_THE_FOLDER = """
from os import getcwd
START = Path.cwd()
FUNCTIONS = {
    "held": lambda x: START.name,
    "asked": lambda x: getcwd()[-1],
    "bytes": lambda x: os.getcwdb()[-1:],
    "resolved": lambda x: Path().resolve().name,
    "parent": lambda x: np.loadtxt(Path.cwd().parent / "gain"),
}
"""


@pytest.mark.slow
def test_a_state_starts_afresh_whose_steps_take_a_number_from_their_folders_name(tmp_path):
    jobs = batch_jobs_in(tmp_path, ["1/1", "2/2"], FROM_THE_FOLDER)
    for number in "12":
        (tmp_path / number).mkdir()
        (tmp_path / number / "gain").write_text(number)
    _, second = jobs
    assert second == dict.fromkeys(["held", "asked", "bytes", "resolved", "parent"], ([2, 2], 2))


LOOKED_FOR = """
from importlib.util import find_spec
FUNCTIONS = {"mean": lambda x: 2 if find_spec(f"local_{len(x)}") else 1}
"""


@pytest.mark.slow
def test_a_module_counts_that_a_step_had_looked_for_in_vain(tmp_path, monkeypatch):
    monkeypatch.syspath_prepend(tmp_path)
    jobs = batch_jobs_in(tmp_path, [".", "."], LOOKED_FOR)
    next(jobs)
    (tmp_path / "local_4.py").touch()
    assert next(jobs) == {"mean": ([2, 2], 2)}


UNOPENED = """
import filecmp, pkgutil

def logged(x):
    with open("log", "a") as log:
        print(x, file=log)
    return os.path.getsize("log") > 0

FUNCTIONS = {
    "size": lambda x: os.path.getsize("grid"),
    "newest": lambda x: np.loadtxt(max(glob.glob("eq/*"), key=os.path.getmtime)),
    "date": lambda x: Path("marker").stat().st_mtime,
    "plugins": lambda x: len([*pkgutil.iter_modules(["plugins"])]),
    "same_size": lambda x: os.path.getsize("marker"),
    "same_date": lambda x: os.path.getmtime("eq/1"),
    "presence": lambda x: Path("marker").is_file(),
    "by_a_library": lambda x: filecmp.cmp("marker", "marker"),
    "opened_by_a_library": lambda x: filecmp.cmp("marker", "marker", shallow=False),
    "own_log": logged,
}
"""


@pytest.mark.slow
def test_a_size_or_a_date_counts_only_if_a_step_has_used_it(tmp_path):
    def write(name, text, date):
        (path := tmp_path / name).parent.mkdir(exist_ok=True)
        path.write_text(text)
        os.utime(path, (date, date))

    jobs = batch_jobs_in(tmp_path, [".", "."], UNOPENED)
    for number in 1, 2:
        write("grid", "x" * number, 1)
        write("marker", "x", number)
        write("eq/1", "1", 1)
        write("eq/2", "2", 2 * number - 2)
        write(f"plugins/model_{number}.py", "", 1)
        found = next(jobs)
    afresh = dict.fromkeys(["size", "newest", "date", "plugins"], ([2, 2], 2))
    afresh["by_a_library"] = [1, 1], 2
    assert len(found) == 10 and found == dict.fromkeys(found, ([1, 1], 0)) | afresh


FOR_UPDATING = """
def gain(name, mode):
    with h5py.File(name, mode) as file:
        return file["gain"][()]

def logged(x):
    with h5py.File("log.h5", "r+") as file:
        file[str(x[0])] = x
    return 1

held = functools.cache(lambda name: h5py.File(name, "r+"))

def logged_in_open_file(x):
    held("open_log.h5")[str(x[0])] = x
    held("open_log.h5").flush()
    return 1

FUNCTIONS = {
    "replaced": lambda x: gain("replaced.h5", "r+"),
    "measured": lambda x: os.path.getsize("measured.h5") and gain("measured.h5", "r+"),
    "appendable": lambda x: gain("appendable.h5", "a"),
    "same": lambda x: gain("same.h5", "r+"),
    "log": logged,
    "held": lambda x: held("held.h5")["gain"][()],
    "held_and_replaced": lambda x: held("held_and_replaced.h5")["gain"][()],
    "open_log": logged_in_open_file,
}
"""


def write_gains(folder, names, gain):
    for name in names:
        with h5py.File(folder / f"{name}.h5", "w") as file:
            file["gain"] = gain


@pytest.mark.slow
def test_an_input_that_hdf5_only_marks_while_it_is_open_counts_by_its_contents(tmp_path):
    changing = ["replaced", "measured", "appendable", "held_and_replaced"]
    others = ["same", "log", "held", "open_log"]
    jobs = batch_jobs_in(tmp_path, [".", "."], FOR_UPDATING)
    write_gains(tmp_path, changing + others, 1)
    next(jobs)
    write_gains(tmp_path, changing, 2)
    assert next(jobs) == dict.fromkeys(changing, ([2, 2], 2)) | dict.fromkeys(others, ([1, 1], 0))
    reasons = "".join(tailrace.open_results(tmp_path / "kept")["open_log"].reason.values)
    assert "reads the file 'open_log.h5', which changed during the run" in reasons


@pytest.mark.slow
def test_a_function_of_a_large_package_counts_by_what_its_installer_has_recorded(tmp_path, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(tmp_path / "site"), prepend=":")
    monkeypatch.syspath_prepend(tmp_path / "site")
    jobs = batch_jobs_in(tmp_path, ["."] * 3, "import group\nFUNCTIONS = dict(mean=group.gain, other=len)")
    for gain, since in (1, 0), (1, 0), (20, 4):
        install_from_source(tmp_path / "site", f"def gain(x): return {gain}")
        assert next(jobs) == {"mean": ([gain, gain], since), "other": ([4, 4], 0)}


@pytest.mark.slow
@pytest.mark.parametrize("parts", [1, 120])
def test_a_table_that_a_step_reads_inside_the_analysts_package_counts(tmp_path, monkeypatch, parts):
    monkeypatch.setenv("PYTHONPATH", str(tmp_path / "site"), prepend=":")
    monkeypatch.syspath_prepend(tmp_path / "site")
    jobs = batch_jobs_in(tmp_path, ["."] * 3, "import group\nFUNCTIONS = dict(mean=group.gain, other=len)")
    code = "def gain(x): return open(__path__[0] + '/table.txt').read()"
    for gain, since in (1, 0), (1, 0), (20, 4):
        install_from_source(tmp_path / "site", code, str(gain), parts)
        assert next(jobs) == {"mean": ([gain, gain], since), "other": ([4, 4], 0)}


COMPILED = """
library = lambda name: ctypes.CDLL(f"./{name}.so")
FUNCTIONS = {name: lambda x, name=name: library("fixed")[name]() for name in ("file_", "variable_", "two_")}
FUNCTIONS["rebuilt"] = lambda x: library("rebuilt").number_()
others = lambda u: {}
"""
FORTRAN = """integer function file()
    open(10, file="changing.txt"); read(10, *) file; close(10)
end
integer function variable()
    character(8) :: text
    call get_environment_variable("TEST_GAIN", text); read(text, *) variable
end
integer function two()
    two = 2
end
"""


@pytest.mark.slow
@pytest.mark.skipif(not shutil.which("gfortran"), reason="needs gfortran")
def test_an_analysts_compiled_code_counts_and_so_does_what_it_reads(tmp_path):
    def build(name, source):
        (tmp_path / "source.f90").write_text(source)
        subprocess.check_call(
            ["gfortran", "-shared", "-fPIC", "source.f90", "-o", f"{name}.so"], cwd=tmp_path
        )

    build("fixed", FORTRAN)
    jobs = two_batch_jobs(tmp_path, COMPILED, workers=2)
    for number in 1, 2:
        build("rebuilt", f"integer function number()\nnumber = {number}\nend")
        found = {name: summary(rows) for name, rows in next(jobs).items()}
    assert found == dict.fromkeys(["file_", "variable_", "rebuilt"], ([2, 2], 2)) | {"two_": ([2, 2], 0)}


def summing(path):
    def analyses(arrays):
        gains = arrays["u"].map_blocks(lambda block: 0 * block + np.loadtxt(path), dtype=float)
        return {"sum": tailrace.scan(lambda total, now: (total + now,) * 2, 0.0, gains[:, 0])}

    return analyses


def outcomes(job):
    return [
        (result.value, without_parent(result.reason)) for result in job.latest().results("sum", timeout=60)
    ]


def test_a_file_that_changes_during_a_run_is_data(cluster, client, tmp_path):
    (path := tmp_path / "gain").write_text("1")
    job = client.submit(summing(path), name="data")
    with bridge_at(cluster.address, 0) as bridge:
        for step in range(3):
            put(bridge, [step])
            next(job.latest().results("sum", start=step, timeout=60))
            path.write_text(str(10 ** (step + 1)))
    (first, _), (second, reason), third = outcomes(job)
    assert (first, second, third) == (1, 11, (111, ""))
    assert f"reads the file '{path}', which changed during the run" in reason
    simulate(cluster.address, [3])
    assert outcomes(job) == [(1111, "")]
    job.cancel()


def test_a_file_that_changes_between_runs_resets_a_state_that_is_only_in_memory(cluster, client, tmp_path):
    (path := tmp_path / "gain").write_text("1")
    job = client.submit(summing(path), name="memory")
    simulate(cluster.address, [0])
    simulate(cluster.address, [1])
    assert outcomes(job) == [(2, "")]
    path.write_text("10")
    simulate(cluster.address, [2])
    reason = f"the analysis starts afresh, since it reads the file '{path}', which has changed"
    ((value, said),) = outcomes(job)
    assert (value, said.partition(". It could adopt step-1-")[0]) == (10, reason)
    job.cancel()


def remembering(path):
    """Each executor reads the file once, and only for the last rank's block."""

    def analyses(arrays):
        gain = functools.cache(lambda: np.loadtxt(path))
        gains = arrays["u"].map_blocks(lambda block: block * gain() if block.any() else block, dtype=float)
        return {"sum": tailrace.scan(lambda total, now: (total + now,) * 2, 0.0, gains.sum(axis=1))}

    return analyses


def test_a_read_on_any_worker_outlasts_that_worker(tmp_path):
    def run(step):
        with ExitStack() as stack:
            blocks = [{"u": tailrace.Block((3,), (rank,), (1,), "float64")} for rank in range(3)]
            bridges = [
                stack.enter_context(
                    tailrace.Bridge(cluster.address, rank=rank, size=3, arrays=own, first_step=step)
                )
                for rank, own in enumerate(blocks)
            ]
            assert all(bridge.wait_for_analysis(60) for bridge in bridges)
            for rank, bridge in enumerate(bridges):
                bridge.put({"u": np.array([float(rank == 2)])})
        return outcomes(job)

    with tailrace.LocalCluster(3) as cluster, tailrace.Client(cluster.address) as client:
        (path := tmp_path / "gain").write_text("1")
        job = client.submit(remembering(path), name="remembering")
        assert run(0) == [(1, "")]
        for step, worker in enumerate(cluster.workers[:2], 1):
            worker.kill()
            path.write_text(str(10**step))
            ((value, reason),) = run(step)
            assert value == 10**step and "which has changed" in reason
