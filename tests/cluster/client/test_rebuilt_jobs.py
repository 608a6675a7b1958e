"""A job keeps its meaning and its states in each leg, whatever has become of its files."""

import copy
import importlib
import sys
from collections import defaultdict
from functools import partial
from itertools import pairwise

import dask
import dask.array as da
import numpy as np
import pytest
import zarr

import tailrace
from tailrace.executor.copies.ownership import IMPORTED_ON_WORKERS
from tests.cluster.client.test_legs import LENGTH, no_job_is_left, rank, running_sum
from tests.cluster.commands import Command
from tests.unit.harness import Simulation

__all__ = ["no_job_is_left", "rank"]


def values(job, analysis):
    results = job.results(analysis, timeout=60)
    return [result.value if result.status == "ok" else result.status for result in map(next, [results] * 4)]


def four_legs(rank, job, *changes):
    """Each has one step, and one of the changes comes before each redistribution."""
    results = job.results("sum", timeout=60)
    for change in changes:
        rank.put()
        next(results)
        change()
        rank.redistribute()
    rank.put()


@pytest.fixture
def gain(tmp_path):
    (path := tmp_path / "gain").write_text("1")
    return path


def edit_remove_and_restore(path):
    return partial(path.write_text, "100"), path.unlink, partial(path.write_text, "1")


def test_a_recipe_keeps_what_it_read_and_drew_at_first(client, rank, gain):
    def analyses(arrays):
        heat = int(gain.read_text()) * (arrays["u"][:, 0] + 1)
        return {"sum": running_sum(heat), "now": heat, "drawn": 0 * heat + np.random.default_rng().random()}

    four_legs(rank, job := client.submit(analyses), *edit_remove_and_restore(gain))
    assert (values(job, "sum"), values(job, "now")) == ([1, 3, 6, 10], [1, 2, 3, 4])
    assert len(set(values(job, "drawn"))) == 1


RECIPE = """
import dataclasses, pathlib, tailrace, neighbour

@dataclasses.dataclass
class Scale:
    gain: int

    def __call__(self, u):
        return self.gain * neighbour.heat(u)

def analyses(arrays):
    gain = int(pathlib.Path({gain!r}).read_text())
    heat = arrays["u"].apply(Scale(gain), shape=(), dtype=float)
    return {{
        "sum": tailrace.scan(lambda total, now: (total + gain * now,) * 2, 0.0, heat),
        "mean": tailrace.time_average(heat),
        "lagged": heat.lag(1),
    }}
"""


def test_so_does_a_recorded_file_with_its_own_classes_and_modules(cluster, client, rank, gain, tmp_path):
    (tmp_path / "neighbour.py").write_text("def heat(u):\n    return u[0] + 1\n")
    (path := tmp_path / "edge.py").write_text(RECIPE.format(gain=str(gain)))
    with Command("submit", cluster.address, path, "--keep", tmp_path / "kept") as command:
        command.line("Recording job")
        four_legs(rank, job := client.job("edge"), *edit_remove_and_restore(gain))
        assert len({leg.spec.by_name()["sum"].definition for leg in job.runs()}) == 1
        rank.bridge.close()
        assert command.wait() == 0
    tables = tailrace.open_results(tmp_path / "kept")
    assert tables["sum"].value.values.tolist() == [1, 3, 6, 10]
    assert tables["mean"].value.values.tolist() == [1, 1.5, 2, 2.5]
    assert tables["lagged"].value.values.tolist()[1:] == [1, 2, 3]


def test_a_recipe_reads_no_zeros_from_a_store_that_the_workers_do_not_find(client, rank, gain, monkeypatch):
    monkeypatch.chdir(gain.parent)
    zarr.open_array("weights", mode="w", shape=LENGTH, dtype=float)[:] = 7
    weights = zarr.open_array("weights", mode="r")
    with pytest.raises(tailrace.JobRefused, match=r"weights.*is not found"):
        client.submit(lambda arrays: {"weighted": arrays["u"] * weights[:]})


def read_in_a_map(gain, u):
    return u.map(lambda step: int(gain.read_text()) * (step[0] + 1))


def beside_a_large_table(gain, u):
    table = np.random.default_rng(0).random(1 << 18)
    return int(gain.read_text()) * u.apply(lambda step: step[0] + (table[0] < 1), shape=(), dtype=float)


def with_a_large_operand(gain, u):
    weights = np.random.default_rng(0).random((1 << 17, LENGTH))
    return int(gain.read_text()) * (u[:, 0] + (u[:, None] * weights).max(axis=(1, 2)) * 0 + 1)


@pytest.mark.parametrize("is_dict", [False, True])
@pytest.mark.parametrize("heat", [read_in_a_map, beside_a_large_table, with_a_large_operand])
def test_no_leg_reads_a_file_again_whatever_the_size_of_the_job(client, rank, gain, heat, is_dict):
    def analyses(arrays):
        return {"sum": running_sum(heat(gain, arrays["u"]))}

    job = client.submit(analyses(client.arrays()) if is_dict else analyses)
    four_legs(rank, job, *edit_remove_and_restore(gain))
    assert values(job, "sum") == [1, 3, 6, 10]


class Fragile(float):
    """The number 1, whose copy can only be opened while a file says so."""

    def __new__(cls, _):
        return super().__new__(cls, 1)

    def __init__(self, path):
        self.path = path

    def __setstate__(self, state):
        assert state["path"].read_text() == "1"
        vars(self).update(state)


@pytest.mark.parametrize("is_dict", [False, True])
def test_an_analysis_that_cannot_be_built_for_a_leg_keeps_its_state_but_no_lag(client, rank, gain, is_dict):
    def analyses(arrays):
        x = arrays["u"][:, 0] + Fragile(gain)
        lagged = {"rise": x - x.lag(1), "pair": x.window(2).sum(axis=1)}
        return {"sum": running_sum(x), "other": running_sum(arrays["u"][:, 0])} | lagged

    job = client.submit(analyses(client.arrays()) if is_dict else analyses)
    four_legs(rank, job, *(partial(gain.write_text, text) for text in ("100", "1", "1")))
    assert values(job, "rise") == ["warmup", "failed", "warmup", 1]
    assert values(job, "pair") == ["warmup", "failed", "warmup", 7]
    assert (values(job, "sum"), values(job, "other")) == ([1, "failed", 4, 8], [0, 1, 3, 6])


def test_a_recipe_runs_in_its_first_leg_alone_and_keeps_that_count_of_the_blocks(client, rank, tmp_path):
    def analyses(arrays):
        (tmp_path / "ran").touch()
        blocks = arrays["u"].map_blocks(lambda block: block[:1], chunks=(1,), dtype=float).shape[1]
        return {"sum": 0 * arrays["u"][:, 0] + blocks}

    job = client.submit(analyses)
    four_legs(rank, job, (tmp_path / "ran").unlink, partial(rank.cut_at, 4), partial(rank.cut_at, 1, 2))
    assert values(job, "sum") == [1, 1, 1, 1]
    assert not (tmp_path / "ran").exists()


def test_a_dict_keeps_the_text_of_a_module_that_workers_import(client, rank, tmp_path, monkeypatch, request):
    (source := tmp_path / "edited_model.py").write_text("def heat(u):\n    return u[0] + 1\n")
    monkeypatch.syspath_prepend(tmp_path)
    tailrace.import_on_workers(model := importlib.import_module(source.stem))
    request.addfinalizer(lambda: (IMPORTED_ON_WORKERS.remove(source.stem), sys.modules.pop(source.stem)))
    job = client.submit({"sum": running_sum(client.array("u").apply(model.heat, shape=(), dtype=float))})
    edits = (partial(source.write_text, text) for text in ("def heat(u):\n    return 1000\n", "def ("))
    four_legs(rank, job, *edits, source.unlink)
    assert values(job, "sum") == [1, 3, 6, 10]


MODEL = """
import io, logging, os, pathlib, numpy, scipy.sparse.linalg
LOG = logging.getLogger(__name__)
FILE = pathlib.Path(__file__).with_name("gain")
{}

def heat(u):
    return {} * (u[0] + 1)
"""
FACTORS = "LU = scipy.sparse.linalg.splu(scipy.sparse.csc_array([[1 / int(FILE.read_text())]]))"
MODELS = {
    "number": ("GAIN = int(FILE.read_text())", "GAIN", [1, 3, "failed", 7]),
    "closed": ("with open(FILE) as file:\n    GAIN = int(file.read())", "GAIN", [1, 3, "failed", 7]),
    "left open": ("OPEN = open(FILE)\nGAIN = int(OPEN.read())", "GAIN", [1, 3, "failed", 7]),
    "attribute": ("class Fit:\n    gain = numpy.loadtxt(FILE)", "Fit.gain", [1, 3, "failed", 7]),
    "factors": (FACTORS, "LU.solve(numpy.ones(1))[0]", [1, 3, "failed", 7]),
    "buffer": ("TEXT = io.StringIO(FILE.read_text())", "int(TEXT.getvalue())", [1, 3, "failed", 7]),
    "function": ("def fit(): ...\nfit.gain = int(FILE.read_text())", "fit.gain", [1, 3, "failed", 7]),
    "private": ("__gain = int(FILE.read_text())", "__gain", [1, 3, "failed", 7]),
    "environment": ("os.environ['GAIN'] = FILE.read_text()", "int(os.environ['GAIN'])", [1, 3, "failed", 7]),
    "open": ("OPEN = open(FILE, 'rb', 0)", "int(OPEN.seek(0) or OPEN.read())", [1, 3, "failed", 7]),
}
"""What a module makes of its file, how it gets the gain from that, and the sums that the test expects."""


@pytest.fixture(params=["recipe", "dict"])
def submit_model(client, rank, gain, monkeypatch, request):
    """Submits a job whose sum uses a module that workers import. The arguments fill in `MODEL`."""

    def submit(*code):
        (source := gain.with_name("reading_model.py")).write_text(MODEL.format(*code))
        monkeypatch.syspath_prepend(gain.parent)
        monkeypatch.setenv("GAIN", "")
        tailrace.import_on_workers(model := importlib.import_module(source.stem))
        request.addfinalizer(lambda: (IMPORTED_ON_WORKERS.remove(source.stem), sys.modules.pop(source.stem)))
        request.addfinalizer(lambda: hasattr(model, "OPEN") and model.OPEN.close())

        def analyses(arrays):
            heat = arrays["u"].apply(model.heat, shape=(), dtype=float)
            return {"sum": running_sum(heat), "other": running_sum(arrays["u"][:, 0])}

        return client.submit(analyses(client.arrays()) if request.param == "dict" else analyses)

    return submit


@pytest.mark.parametrize("kind", MODELS)
def test_no_leg_takes_up_a_file_that_has_changed_since_a_modules_import(submit_model, rank, gain, kind):
    *code, sums = MODELS[kind]
    job = submit_model(*code)
    four_legs(
        rank, job, partial(gain.chmod, 0o640), partial(gain.write_text, "100"), partial(gain.write_text, "1")
    )
    assert (values(job, "sum"), values(job, "other")) == (sums, [0, 1, 3, 6])


def test_no_leg_takes_up_an_older_table_that_is_moved_into_place_or_its_removal(submit_model, rank, gain):
    (older := gain.with_name("older")).write_text("100")
    job = submit_model(
        FACTORS.replace("read_text()", "read_text() if FILE.exists() else 100"), "LU.solve(numpy.ones(1))[0]"
    )
    four_legs(rank, job, partial(older.replace, gain), gain.unlink, partial(gain.write_text, "1"))
    assert values(job, "sum") == [1, "failed", "failed", 5]


def test_a_module_that_differs_at_each_import_goes_on_while_its_table_is_the_same(submit_model, rank, gain):
    job = submit_model(
        "GAIN = int(FILE.read_text())\nWHERE = os.getpid(), os.path.realpath(__file__)", "GAIN"
    )
    back_up = partial(gain.with_name("backup").hardlink_to, gain)
    four_legs(rank, job, back_up, gain.touch, gain.with_name("reading_model.py").unlink)
    assert values(job, "sum") == [1, 3, 6, 10]


@pytest.mark.parametrize("copied", [copy.copy, copy.deepcopy])
def test_a_dict_of_copied_analyses_goes_on(client, rank, copied):
    x = copied(client.array("u"))[:, 0]
    job = client.submit({"sum": copied(running_sum(x)), "steered": copied(tailrace.steer("copied", x))})
    four_legs(rank, job, *[tuple] * 3)
    assert (values(job, "sum"), values(job, "steered")) == ([0, 1, 3, 6], [0, 1, 2, 3])


def by_run(cluster, client, analyses, cuts):
    """Each has one step of ones, on blocks with its own cuts. Returns the values of each analysis."""
    job, found = client.submit(analyses), defaultdict(list)
    for step, own in enumerate(cuts):
        spans = [*pairwise([0, *own, LENGTH])]
        blocks = [tailrace.Block((LENGTH,), (at,), (stop - at,), float, dims=("r",)) for at, stop in spans]
        with tailrace.Bridge(
            cluster.address, rank=0, size=1, arrays={"u": blocks}, first_step=step
        ) as bridge:
            assert bridge.wait_for_analysis(60)
            bridge.put({"u": [np.ones(stop - at) for at, stop in spans]})
        for name in (run := job.runs()[-1]).spec.by_name():
            (result,) = run.results(name, timeout=60)
            found[name].append(result.value if result.status == "ok" else result.status)
    return found


@pytest.mark.parametrize("is_dict", [False, True])
def test_the_values_of_single_blocks_stay_those_of_the_first_leg(client, rank, is_dict):
    def analyses(arrays):
        sums = (arrays["u"] + 1).map_blocks(lambda block: block.sum(keepdims=True), chunks=(1,), dtype=float)
        swing = sums.window(2).max(axis=1) - sums.window(2).min(axis=1)
        return {"sum": running_sum(sums[:, 0]), "change": (sums - sums.lag(1))[:, -1], "swing": swing[:, 0]}

    rank.cut_at(1)
    rank.redistribute(client)
    job = client.submit(analyses(client.arrays()) if is_dict else analyses)
    four_legs(rank, job, partial(rank.cut_at, 3), rank.cut_at, partial(rank.cut_at, 2, 4))
    assert values(job, "sum") == [1, 3, 6, 10]
    assert (values(job, "change"), values(job, "swing")) == (["warmup", 7, 7, 7], ["warmup", 1, 1, 1])


@pytest.mark.parametrize("is_dict", [False, True])
def test_values_for_each_block_say_so_while_the_ranks_have_other_blocks(client, rank, is_dict):
    def analyses(arrays):
        doubled = arrays["u"].map_blocks(lambda block: 2 * block, dtype=float)
        sums = doubled.map_blocks(lambda block: block.sum(keepdims=True), chunks=(1,), dtype=float)
        return {"sums": sums, "sum": doubled.sum(axis=1), "most": sums.max(axis=1)}

    rank.cut_at(1)
    rank.redistribute(client)
    job = client.submit(analyses(client.arrays()) if is_dict else analyses)
    four_legs(rank, job, partial(rank.cut_at, 3), partial(rank.cut_at, 1), rank.cut_at)
    for name in job.analyses:
        results = map(next, [job.results(name, timeout=60)] * 4)
        said = ["before the ranks redistributed" in result.reason for result in results]
        assert said == [False, name != "sum", False, name != "sum"]


def test_a_restart_on_a_later_legs_blocks_knows_that_the_state_is_of_the_first_legs(cluster, client, rank):
    def analyses(arrays):
        sums = arrays["u"].map_blocks(lambda block: 1 + 0 * block[:1] + len(block), chunks=(1,), dtype=float)
        return {"sum": running_sum(sums)[:, 0]}

    rank.cut_at(1)
    rank.redistribute(client)
    job = client.submit(analyses)
    four_legs(rank, job, *[partial(rank.cut_at, 3)] * 3)
    rank.bridge.close()
    with tailrace.Bridge(cluster.address, rank=0, size=1, arrays=rank.blocks, first_step=4) as rank.bridge:
        rank.put()
    (result,) = job.runs()[-1].results("sum", timeout=60)
    assert (result.value, result.since) == (4, 4)
    assert "values for each of the simulation's blocks" in result.reason


def test_a_partial_state_keeps_the_blocks_of_the_run_before_in_every_leg(cluster, client, rank):
    def analyses(arrays):
        return {"sum": tailrace.scan(lambda total, u: (total + u + 1,) * 2, da.zeros_like, arrays["u"])[:, 0]}

    rank.cut_at(2)
    rank.redistribute(client)
    job = client.submit(analyses)
    rank.put(2)
    rank.bridge.close()
    rank.cut_at(5)
    with tailrace.Bridge(cluster.address, rank=0, size=1, arrays=rank.blocks, first_step=2) as rank.bridge:
        rank.put()
        rank.cut_at()
        rank.redistribute()
        rank.put()
    (result,) = job.runs()[-1].results("sum", timeout=60)
    assert (result.value, result.since, result.reason) == (10, 0, "")


@pytest.mark.parametrize("is_dict", [False, True])
def test_objects_in_a_state_and_noise_go_on_as_in_a_single_leg(client, rank, is_dict):
    class Tally:
        total = 0

        def add(self, u):
            self.total += u[0] + 1
            return self

        @property
        def doubled(self):
            return 2 * self.total

    def analyses(arrays):
        u, rng = arrays["u"], tailrace.noise(1)
        tallies = tailrace.scan(lambda old, step: (dask.delayed(Tally.add)(old, step),) * 2, Tally(), u)
        return {
            "sum": u.apply(
                lambda old, step: (old.add(step), old.total), shape=(), dtype=float, state=Tally()
            ),
            "scanned": tallies.apply(lambda tally: tally.doubled, shape=(), dtype=float),
            "noisy": u.map_blocks(lambda block: rng.random(block.shape))[:, -1],
        }

    job = client.submit(analyses(client.arrays()) if is_dict else analyses)
    four_legs(rank, job, partial(rank.cut_at, 3), partial(rank.cut_at, 1, 5), rank.cut_at)
    assert (values(job, "sum"), values(job, "scanned")) == ([1, 3, 6, 10], [2, 6, 12, 20])
    one_leg = Simulation({"u": np.zeros((4, LENGTH))}, (1,))
    assert values(job, "noisy") == one_leg.values(analyses({"u": one_leg["u"]})["noisy"])


def of_block_sums(needs_two_blocks, arrays):
    u = arrays["u"]
    sums = u.map_blocks(lambda block: block.sum(keepdims=True), chunks=(1,), dtype=float)
    first, total = sums[:, 0], sums.sum(axis=1)
    last = sums[:, 1 if needs_two_blocks else -1]
    moments = u.map_blocks(lambda b: np.array([[b.sum(), 0]]), chunks=(1, 2), new_axis=1, dtype=float)
    return {
        "first": running_sum(2 * first),
        "taken": running_sum(2 * np.take(sums, 0, axis=1)),
        "change": abs(sums - sums.lag(1)).max(axis=1),
        "change of last": last - last.lag(1),
        "beside a sum": running_sum(total) + first - first.lag(1),
        "change of total": total - total.lag(1),
        "summed changes": running_sum((2 * (sums - sums.lag(1)) / 3).sum(axis=1) + 1),
        "summed sizes": abs(sums - sums.lag(1)).sum(axis=1),
        "squared": ((rise := sums - sums.lag(1)) * rise).sum(axis=1),
        "weighted": ((sums - sums.lag(1)) * np.array([1, 2])).sum(axis=1),
        "swing": (sums.window(2).max(axis=1) - sums.window(2).min(axis=1)).sum(axis=1),
        "total": running_sum(total),
        "moment": running_sum(moments[:, :, 0].sum(axis=1)),
        "accumulated": running_sum(np.cumsum(sums, axis=1)[:, -1]),
        "element": running_sum(u.map_blocks(lambda block: 8 * block)[:, 0]),
    }


@pytest.mark.parametrize(("is_dict", "needs_two_blocks"), [(False, False), (True, True)])
def test_no_state_or_lag_mixes_the_values_of_other_blocks_in_a_later_leg(
    client, rank, is_dict, needs_two_blocks
):
    def analyses(arrays):
        return of_block_sums(needs_two_blocks, {"u": 0 * arrays["u"] + 1}) | {"sum": arrays["u"][:, 0]}

    rank.cut_at(1)
    rank.redistribute(client)
    job = client.submit(analyses(client.arrays()) if is_dict else analyses)
    four_legs(rank, job, tuple, partial(rank.cut_at, 3), rank.cut_at)
    assert values(job, "first") == values(job, "taken") == [2, 4, 6, 8]
    for name in "change", "change of last", "change of total", "summed sizes", "squared", "weighted", "swing":
        assert values(job, name) == ["warmup", 0, 0, 0], name
    assert values(job, "summed changes") == ["warmup", 1, 2, 3]
    assert values(job, "beside a sum") == ["warmup", 16, 24, 32]
    for name in "total", "moment", "accumulated", "element":
        assert values(job, name) == [8, 16, 24, 32], name


@pytest.mark.parametrize("needs_two_blocks", [False, True])
def test_no_state_or_lag_mixes_the_values_of_other_blocks_at_a_restart(cluster, client, needs_two_blocks):
    found = by_run(cluster, client, partial(of_block_sums, needs_two_blocks), [[1], [1], [3], [3]])
    assert found["first"] == found["taken"] == [2, 4, 6, 12]
    assert found["change"] == found["change of last"] == ["warmup", 0, "warmup", 0]
    for name in "summed sizes", "squared", "weighted", "swing", "change of total":
        assert found[name] == ["warmup", 0, "warmup", 0], name
    assert found["summed changes"] == ["warmup", 1, "warmup", 1]
    assert found["beside a sum"] == ["warmup", 16, "warmup", 16]
    for name in "total", "moment", "accumulated":
        assert found[name] == [8, 16, 8, 16], name
    assert found["element"] == [8, 16, 24, 32]


def test_nor_does_one_whose_index_picks_among_the_old_blocks_alone(cluster, client):
    def analyses(arrays):
        first = arrays["u"].map_blocks(lambda block: block.sum(keepdims=True), chunks=(1,), dtype=float)[:, 0]
        return {"sum": running_sum(first), "change": first - first.lag(1)}

    found = by_run(cluster, client, analyses, [[4], [], [2]])
    assert (found["sum"], found["change"]) == ([4, 8, 2], ["warmup"] * 3)
