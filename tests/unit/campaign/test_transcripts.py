"""A dict's calls mean the same when the cluster makes them again on other blocks."""

import copy
import importlib
import os
import pickle
import subprocess
import sys
import time
from functools import partial
from pathlib import Path
from types import SimpleNamespace
from unittest import mock

import dask.array as da
import numpy as np
import pytest
import xarray
from dask import delayed
from msgspec.structs import replace

import tailrace
from tailrace.campaign import submitted, transcripts
from tailrace.campaign.identity import digests
from tailrace.campaign.imports.import_inputs import ImportInputs
from tailrace.campaign.imports.imported_files import MOST_TEXT_BYTES
from tailrace.executor.copies.ownership import IMPORTED_ON_WORKERS
from tailrace.executor.own_modules import Text
from tailrace.protocol.arrays.labels import Labels
from tests.unit.harness import Simulation

PHI = np.random.default_rng(0).random((2, 6, 6))
RADIUS = np.linspace(1, 2, 6)


def square_grid(splits):
    """It also serves as its run, of which a transcript needs only the id and the layouts."""
    sim = Simulation({"phi": PHI}, splits)
    sim.layouts["phi"] = replace(sim.layouts["phi"], labels=Labels(("r", "z"), {"r": tuple(RADIUS.tolist())}))
    sim.id = "run"
    return sim


def in_next_leg(analysis):
    phi = transcripts.noted_arrays(first_leg := square_grid((2,)))["phi"]
    transcript, sim = transcripts.transcript_of({"x": analysis(phi)}), square_grid((3, 2))
    return sim, transcripts.replay(transcript, first_leg, {"phi": sim["phi"]})["x"]


@pytest.mark.parametrize(
    "analysis, expected",
    [
        (lambda phi: phi * phi.coords["r"], PHI * RADIUS[:, None]),
        (lambda phi: np.cos(phi.coords["r"]) + phi, PHI + np.cos(RADIUS)[:, None]),
        (lambda phi: phi.mean(("r", "z"), where=phi.coords["r"] > 1.5), PHI[:, 3:].mean(axis=(1, 2))),
    ],
)
def test_coordinates_keep_their_axis(analysis, expected):
    sim, replayed = in_next_leg(analysis)
    np.testing.assert_allclose(sim.values(replayed), expected)


def test_so_do_those_that_a_recipe_takes_from_outside():
    sim = square_grid((2,))
    radius = sim["phi"].coords["r"]
    recipe = pickle.loads(submitted.pack(lambda arrays: {"x": arrays["phi"] * radius}))
    np.testing.assert_allclose(sim.values(recipe({"phi": sim["phi"]})["x"]), PHI * RADIUS[:, None])


def test_coordinates_that_were_taken_as_fixed_still_fail_a_shifted_step():
    sim, replayed = in_next_leg(lambda phi: phi * phi.coords["r"])
    assert sim.compile(replayed).fixed_axes == ("r",)


def test_an_elementwise_function_of_particles_is_replayed():
    first_leg, sim = (Simulation({"e": [{"w": RADIUS}]}, (ranks,)) for ranks in (2, 3))
    first_leg.id = "run"
    total = transcripts.noted_arrays(first_leg)["e"]["w"].map(lambda w: 2 * w, elementwise=True).sum()
    replayed = transcripts.replay(transcripts.transcript_of({"x": total}), first_leg, {"e": sim["e"]})["x"]
    np.testing.assert_allclose(sim.values(replayed), [2 * RADIUS.sum()])


class Model:
    def __init__(self):
        self.calls, self.weights, self.names = 0, np.arange(6.0), {"a", "b", "c"}

    def __call__(self, step):
        self.calls += 1
        return step.map_blocks(self.scale, dtype=float) @ self.weights

    def scale(self, block):
        return self.calls * block


@pytest.mark.parametrize(
    "function",
    [
        Model(),
        lambda step: step.map_blocks(lambda block: block.copy()),  # A global has that method's name.
        lambda step: step.map_blocks(lambda block, work: block, work=np.empty(50), dtype=float),
        lambda step, draw=np.random.random: step.map_blocks(lambda block: block + 0 * draw()),
        lambda step: da.fft.fft(step.rechunk(-1)).real,
        lambda step: step.map_overlap(np.flipud, depth=0) * 0 + step.std(),
        lambda step: da.from_delayed(delayed(np.linalg.norm)(step), (), float),
        lambda step: da.histogram(step, bins=4, range=(0, 1))[0],
        lambda step: step + da.random.default_rng(1).random(6, chunks=-1),
        lambda step: step[[0, 3, 2]].cumsum(axis=0),
    ],
)
def test_a_function_that_builds_the_same_tasks_again_goes_on(function):
    sim, replayed = in_next_leg(lambda phi: phi.map(copy.deepcopy(function)))
    np.testing.assert_allclose(sim.values(replayed), sim.values(sim["phi"].map(copy.deepcopy(function))))


@pytest.mark.parametrize("is_read", [False, True])
def test_running_times_count_only_if_a_task_reads_them(is_read):
    latest, totals, history = {}, {}, []

    def timed(function):
        def call(x):
            latest["call"] = now = time.perf_counter()
            totals["call"] = totals.get("call", 0) + now
            history.append(now)
            return function(x)

        return call

    inner = timed((lambda block: block * history[0]) if is_read else np.square)
    outer = timed(lambda step: step.map_blocks(inner, dtype=float))
    arrays = transcripts.noted_arrays(leg := square_grid((2,)))
    transcript = transcripts.transcript_of({"x": arrays["phi"].map(outer)})
    replay = partial(transcripts.replay, transcript, leg, {"phi": leg["phi"]}, is_strict=True)
    if is_read:
        with pytest.raises(ValueError, match="has built something else"):
            replay()
    else:
        np.testing.assert_allclose(leg.values(replay()["x"]), PHI**2)


def ordered_by_sets(phi):
    def weighted(step):
        weights = xarray.DataArray(PHI[0], dims=("r", "z"))
        return xarray.DataArray(step, dims=("r", "z")).weighted(weights).mean().data

    names = {"min", "max", "sum", "mean", "std"}
    statistics = phi.map(lambda step: {name: getattr(step, name)() for name in names})

    def add(totals, step):
        return ({name: totals[name] + getattr(step, name)() for name in names},) * 2

    contractions = "ij,ij->", "ab,ab->", "xy,yx->", "pq,pq->", "...k,...k->..."
    return {axes: phi.map(lambda step, axes=axes: np.einsum(axes, step, PHI[0])) for axes in contractions} | {
        "tensordot": phi.map(lambda step: np.tensordot(step, step, 2)),
        "scan": tailrace.scan(lambda total, step: (total + da.einsum("mn,mn->", step, step),) * 2, 0.0, phi),
        "weighted": phi.map(weighted),
        "totals": tailrace.scan(add, dict.fromkeys(names, 0.0), phi)["min"],
        "made totals": tailrace.scan(add, lambda step: dict.fromkeys(names, 0.0), phi)["std"],
        "by name": statistics["max"],
        "by place": statistics.map(lambda found: da.stack([*found.values()])),
    }


def write_transcript_and_values(path):
    analyses = ordered_by_sets(transcripts.noted_arrays(sim := square_grid((2,)))["phi"])
    values = {name: sim.values(x) for name, x in ordered_by_sets(sim["phi"]).items()}
    Path(path).write_bytes(pickle.dumps((transcripts.transcript_of(analyses), values)))


@pytest.mark.parametrize("seed", ["1", "2"])
def test_the_order_of_sets_in_the_analysts_process_changes_no_meaning(tmp_path, seed):
    script = f"import {__name__} as tests; tests.write_transcript_and_values({str(tmp_path / 'built')!r})"
    environment = os.environ | {"PYTHONHASHSEED": seed}
    subprocess.run([sys.executable, "-c", script], env=environment, cwd=Path(__file__).parents[3], check=True)
    transcript, values = pickle.loads((tmp_path / "built").read_bytes())
    sim = square_grid((3, 2))
    replayed = transcripts.replay(transcript, square_grid((2,)), {"phi": sim["phi"]}, is_strict=True)
    for name, analysis in replayed.items():
        np.testing.assert_allclose(sim.values(analysis), values[name], err_msg=name)


def write_transcript_over_a_set(path, joining):
    def total(step):
        parts = [getattr(step, name)() for name in frozenset(("min", "max", "sum", "mean", "std"))]
        return sum(parts) if joining == "sum" else da.stack(parts).sum()

    phi = transcripts.noted_arrays(square_grid((2,)))["phi"]
    Path(path).write_bytes(pickle.dumps(transcripts.transcript_of({"x": phi.map(total)})))


def print_replayed_names(path):
    leg, transcript = square_grid((2,)), pickle.loads(Path(path).read_bytes())
    try:
        print(*transcripts.replay(transcript, leg, {"phi": leg["phi"]}, is_strict=True))
    except ValueError as error:
        print(error)


@pytest.mark.parametrize("joining", ["sum", "stack"])
@pytest.mark.parametrize(
    "workers_seed",
    ["1", pytest.param("2", marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 5758"))],
)
def test_nor_does_it_matter_to_a_sum_or_a_stack_over_a_set(tmp_path, joining, workers_seed):
    def output_of(call, seed):
        command = [sys.executable, "-c", f"import {__name__} as tests; tests.{call}"]
        environment = os.environ | {"PYTHONHASHSEED": seed}
        return subprocess.check_output(command, env=environment, cwd=Path(__file__).parents[3], text=True)

    path = str(tmp_path / "built")
    output_of(f"write_transcript_over_a_set({path!r}, {joining!r})", "1")
    assert output_of(f"print_replayed_names({path!r})", workers_seed) == "x\n"


def test_a_partial_of_a_partial_means_the_same_whether_or_not_python_has_joined_them():
    def clipped(step):
        inner = partial(np.clip, a_min=0)
        if "INSPECTED" in os.environ:
            vars(inner)
        return step.map_blocks(partial(inner, a_max=1), dtype=float)

    def analysis(phi):
        with mock.patch.dict(os.environ, INSPECTED="1"):
            return phi.map(clipped)

    sim, replayed = in_next_leg(analysis)
    np.testing.assert_allclose(sim.values(replayed), PHI)


def test_a_module_that_is_too_large_to_go_along_must_stay_as_it_is(tmp_path, monkeypatch, request):
    (source := tmp_path / "large_model.py").write_text(
        "def heat(step): return step.sum()  #" + "-" * MOST_TEXT_BYTES
    )
    monkeypatch.syspath_prepend(tmp_path)
    tailrace.import_on_workers(model := importlib.import_module(source.stem))
    request.addfinalizer(lambda: (IMPORTED_ON_WORKERS.remove(source.stem), sys.modules.pop(source.stem)))
    arrays = transcripts.noted_arrays(leg := square_grid((2,)))
    transcript = transcripts.transcript_of({"x": arrays["phi"].apply(model.heat, shape=(), dtype=float)})
    assert transcripts.replay(transcript, leg, arrays, is_strict=True)
    source.write_text("def heat(step): return 2 * step.sum()")
    with pytest.raises(ValueError, match="large_model, whose file has changed"):
        transcripts.replay(transcript, leg, arrays, is_strict=True)


@pytest.mark.parametrize("place", ["module", "class", "whole module", "base class", "function"])
def test_a_value_that_a_map_loads_into_a_module_or_a_class_counts(tmp_path, monkeypatch, request, place):
    (tmp_path / "loaded.py").write_text(
        "gain = None\nclass Fit:\n    gain, names = None, {'a', 'b'}\n"
        "def load(path):\n    global gain\n    Fit.gain = unit.gain = gain = float(path.read_text())\n"
        "class Heir(Fit): pass\ndef unit(): pass\n"
    )
    (path := tmp_path / "gain").write_text("2")
    monkeypatch.syspath_prepend(tmp_path)
    loaded = importlib.import_module("loaded")
    request.addfinalizer(partial(sys.modules.pop, "loaded"))
    scale = {
        "module": lambda block: block * loaded.gain,
        "class": lambda block, kind=loaded.Fit: block * kind.gain,
        "whole module": lambda block: block * vars(loaded)["gain"],
        "base class": lambda block, kind=loaded.Heir: block * kind.gain,
        "function": lambda block: block * loaded.unit.gain,
    }[place]

    def calibrated(step):
        loaded.load(path)
        return step.map_blocks(scale, dtype=float)

    arrays = transcripts.noted_arrays(leg := square_grid((2,)))
    both = [transcripts.transcript_of({"x": arrays["phi"].map(calibrated)}) for _ in range(2)]
    for transcript in both:  # The second call has loaded the value that was there already.
        path.write_text("2")
        replay = partial(transcripts.replay, transcript, leg, {"phi": leg["phi"]}, is_strict=True)
        np.testing.assert_allclose(leg.values(replay()["x"]), 2 * PHI)
        path.write_text("100")
        with pytest.raises(ValueError, match="has built something else"):
            replay()


def replayed_beside_another(analysis, meanwhile=tuple):
    """Returns the next leg and what builds the analysis there, once another of its job has gone on."""
    phi = transcripts.noted_arrays(first_leg := square_grid((2,)))["phi"]
    transcript, sim = transcripts.transcript_of({"x": analysis(phi), "other": 2 * phi}), square_grid((3, 2))
    meanwhile()
    replay = partial(transcripts.replay, transcript, first_leg, {"phi": sim["phi"]})
    np.testing.assert_allclose(sim.values(replay()["other"]), 2 * PHI)
    return sim, lambda: replay(is_strict=True)["x"]


def test_an_operand_in_an_open_file_goes_on_and_a_function_that_holds_the_file_fails_alone(tmp_path):
    with pytest.importorskip("h5py").File(tmp_path / "mesh.h5", "w") as file:
        file["volume"] = RADIUS
        sim, analysis = replayed_beside_another(lambda phi: phi.labelled(None) * file["volume"])
        np.testing.assert_allclose(sim.values(analysis()), PHI * RADIUS)
        _, analysis = replayed_beside_another(lambda phi: phi.map(lambda step: step * file["volume"][:]))
    with pytest.raises(ValueError, match="file cannot be copied"):
        analysis()


def test_a_call_whose_copy_cannot_be_opened_fails_alone(monkeypatch):
    monkeypatch.setattr(constants := pytest.importorskip("scipy.constants"), "m_e", 1.0)
    _, analysis = replayed_beside_another(lambda phi: phi.map(lambda x: x * constants.m_e), monkeypatch.undo)
    with pytest.raises(ValueError, match="m_e"):
        analysis()


def test_a_worker_may_have_a_release_of_dask_whose_functions_lie_on_other_lines(monkeypatch):
    function = da.reductions.moment_chunk
    upgrade = partial(monkeypatch.setattr, function, "__code__", function.__code__.replace(co_firstlineno=1))
    sim, analysis = replayed_beside_another(lambda phi: phi.map(lambda step: step.std()), upgrade)
    np.testing.assert_allclose(sim.values(analysis()), PHI.std(axis=(1, 2)))


@pytest.mark.xfail(strict=True, raises=ValueError, reason="bug 5634")
def test_a_worker_may_have_a_release_of_dask_that_builds_other_tasks_for_the_same_values(monkeypatch):
    arrays = transcripts.noted_arrays(leg := square_grid((2,)))
    transcript = transcripts.transcript_of({"x": arrays["phi"].map(lambda step: step.std())})
    monkeypatch.setattr(da.Array, "std", lambda array: array.var() ** 0.5)
    replayed = transcripts.replay(transcript, leg, {"phi": leg["phi"]}, is_strict=True)
    np.testing.assert_allclose(leg.values(replayed["x"]), PHI.std(axis=(1, 2)))


def test_a_submit_does_not_walk_all_entries_of_a_module_that_workers_import(monkeypatch):
    module = SimpleNamespace(
        plain={(n, 0): [n] for n in range(50_000)}, objects=[SimpleNamespace(n=n) for n in range(50_000)]
    )
    monkeypatch.setitem(sys.modules, "many_lines", module)
    made, digest = [], digests.digest
    monkeypatch.setattr(digests, "digest", lambda *parts: made.append(None) or digest(*parts))
    ImportInputs({"many_lines": Text("many_lines.py", b"")})
    assert 0 < len(made) < 20_000


def test_a_map_does_not_walk_all_entries_of_a_copied_module(tmp_path, monkeypatch, request):
    (tmp_path / "lines.py").write_text("TABLE = {(n, 0): [n] for n in range(20_000)}")
    monkeypatch.syspath_prepend(tmp_path)
    lines = importlib.import_module("lines")
    request.addfinalizer(partial(sys.modules.pop, "lines"))
    made, digest = [], digests.digest
    monkeypatch.setattr(digests, "digest", lambda *parts: made.append(None) or digest(*parts))
    phi = transcripts.noted_arrays(square_grid((2,)))["phi"]
    phi.map(lambda step: step.map_blocks(lambda block: block * len(lines.TABLE), dtype=float))
    assert 0 < len(made) < 20_000


def test_a_scans_outputs_may_have_plain_objects_as_keys():
    class Probe:
        def __init__(self, cell):
            self.cell = cell

    # The order of their addresses is hardly that of a copy's.
    probes = np.random.default_rng(0).permutation([Probe(cell) for cell in np.ndindex(4, 4)]).tolist()

    def pick(state, step):
        return state, {probe: step[probe.cell] for probe in probes}

    _, build = replayed_beside_another(lambda phi: tailrace.scan(pick, 0.0, phi))
    assert [probe.cell for probe in build().step] == [probe.cell for probe in probes]
