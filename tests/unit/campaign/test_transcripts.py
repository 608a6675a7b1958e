"""A job's analyses mean the same on other blocks, and no analyst's code is traced again for those."""

import contextlib
import copy
import importlib
import os
import pickle
import subprocess
import sys
import time
from functools import partial
from pathlib import Path
from typing import NamedTuple

import dask.array as da
import numpy as np
import pytest
import xarray
from dask import delayed
from msgspec.structs import replace

import tailrace
from tailrace.campaign import submitted
from tailrace.campaign.legs import noting, transcripts
from tailrace.campaign.legs.transcripts import Transcript
from tailrace.graph import compile_job
from tailrace.graph.compile.borrowing import borrow
from tailrace.protocol.arrays.labels import Labels
from tailrace.protocol.control.jobs import JobSpec
from tailrace.protocol.state.legs import Leg
from tests.unit.harness import Simulation

PHI = np.random.default_rng(0).random((2, 6, 6))
RADIUS = np.linspace(1, 2, 6)


def square_grid(splits):
    """It also serves as its run, of which a transcript needs only the id and the layouts."""
    sim = Simulation({"phi": PHI}, splits)
    sim.layouts["phi"] = replace(sim.layouts["phi"], labels=Labels(("r", "z"), {"r": tuple(RADIUS.tolist())}))
    sim.id = Leg("run")
    return sim


def first_phi(splits=(2,)):
    return noting.noted_arrays(square_grid(splits))["phi"]


def packed(analyses):
    job = Transcript(analyses).added_to(JobSpec("job", Leg("run"), None, [], 0))
    return job.transcript, [*job.transcript_tables.values()]


def replayed(parts, sim, **options):
    return Transcript.unpack(*parts)[0].replay({name: sim[name] for name in sim.layouts}, **options)


def in_next_leg(analysis):
    sim = square_grid((3, 2))
    return sim, replayed(packed({"x": analysis(first_phi())}), sim, is_strict=True)["x"]


@pytest.mark.parametrize(
    "analysis, expected",
    [
        (lambda phi: phi * phi.coords["r"], PHI * RADIUS[:, None]),
        (lambda phi: np.cos(phi.coords["r"]) + phi, PHI + np.cos(RADIUS)[:, None]),
        (lambda phi: phi.mean(("r", "z"), where=phi.coords["r"] > 1.5), PHI[:, 3:].mean(axis=(1, 2))),
    ],
)
def test_coordinates_keep_their_axis(analysis, expected):
    sim, later = in_next_leg(analysis)
    np.testing.assert_allclose(sim.values(later), expected)


def test_so_do_those_that_a_recipe_takes_from_outside():
    sim = square_grid((2,))
    radius = sim["phi"].coords["r"]
    recipe = pickle.loads(submitted.pack(lambda arrays: {"x": arrays["phi"] * radius}))
    np.testing.assert_allclose(sim.values(recipe({"phi": sim["phi"]})["x"]), PHI * RADIUS[:, None])


def test_coordinates_that_were_taken_as_fixed_still_fail_a_shifted_step():
    sim, later = in_next_leg(lambda phi: phi * phi.coords["r"])
    assert sim.compile(later).fixed_axes == ("r",)


def test_an_elementwise_function_of_particles_is_replayed():
    first_leg, sim = (Simulation({"e": [{"w": RADIUS}]}, (ranks,)) for ranks in (2, 3))
    first_leg.id = Leg("run")
    total = noting.noted_arrays(first_leg)["e"]["w"].map(lambda w: 2 * w, elementwise=True).sum()
    np.testing.assert_allclose(sim.values(replayed(packed({"x": total}), sim)["x"]), [2 * RADIUS.sum()])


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
def test_a_map_gives_the_values_of_its_first_blocks(function):
    sim, later = in_next_leg(lambda phi: phi.map(copy.deepcopy(function)))
    first = square_grid((2,))
    np.testing.assert_array_equal(sim.values(later), first.values(first["phi"].map(copy.deepcopy(function))))


class Totals(NamedTuple):
    low: float
    high: float


def with_gain_from(path):
    """Each reads the file on its line, and no task does."""

    def gain():
        return float(path.read_text())

    def add(total, step):
        return total + gain() * step, gain() * step

    return {
        "map": lambda phi: phi.map(lambda step: gain() * step),
        "of an expression": lambda phi: (phi[:, ::-1].lag(0) + 0).map(lambda step: gain() * step[::-1]),
        "of two": lambda phi: phi.map(lambda a, b, c: gain() * a + b - c, phi, phi),
        "in a tuple": lambda phi: phi.map(lambda step: Totals(step, gain() * step))[1],
        "by key": lambda phi: phi.map(lambda step: delayed(dict)(x=gain() * step))["x"] + 0,
        "map_blocks": lambda phi: phi.map_blocks(np.multiply, gain()),
        "scan": lambda phi: tailrace.scan(add, lambda step: 0 * gain() * step, phi),
        "beside the new blocks": lambda phi: phi.map(lambda step: (gain() - 1) * step) + phi,
        "apply": lambda phi: phi.apply(np.multiply, gain(), shape=(6, 6), dtype=float),
        "with a state": lambda phi: phi.apply(
            lambda state, step: (state, state * step), shape=(6, 6), dtype=float, state=gain()
        ),
    }


@pytest.mark.parametrize("kind", with_gain_from(None))
def test_no_function_is_traced_again(kind, tmp_path):
    (path := tmp_path / "gain").write_text("2")
    parts = packed({"x": with_gain_from(path)[kind](first_phi())})
    path.unlink()
    sim = square_grid((3, 2))
    np.testing.assert_allclose(sim.values(replayed(parts, sim, is_strict=True)["x"], seed=1), 2 * PHI)


def test_an_elementwise_function_is_not_tried_again_and_follows_the_new_blocks(tmp_path):
    def counted(x, shift):
        with open(tmp_path / "calls", "a") as file:
            file.write("x")
        return (x + shift).astype("f4")

    parts = packed({"x": first_phi().map(counted, RADIUS, elementwise=True)})
    (tmp_path / "calls").unlink()
    later = replayed(parts, sim := square_grid((3, 2)))["x"]
    assert not (tmp_path / "calls").exists()
    assert (later.expression.edges, later.dtype) == (sim["phi"].expression.edges, "f4")
    np.testing.assert_allclose(sim.values(later), PHI + RADIUS, 1e-6)


def test_a_function_may_time_itself_and_its_blocks_with_one_class():
    class Timer(contextlib.ContextDecorator):
        seconds = 0.0

        def __enter__(self):
            self.began = time.perf_counter()

        def __exit__(self, *exception):
            Timer.seconds += time.perf_counter() - self.began

    heat = Timer()(lambda block: 2 * block)
    sim, later = in_next_leg(lambda phi: phi.map(Timer()(lambda step: step.map_blocks(heat))))
    np.testing.assert_allclose(sim.values(later), 2 * PHI)


def test_map_blocks_keeps_its_first_chunks():
    sim, sums = in_next_leg(
        lambda phi: phi.map_blocks(lambda block: block.sum(keepdims=True), chunks=(1, 1), dtype=float)
    )
    np.testing.assert_allclose(np.squeeze(sim.values(sums)), PHI.reshape(2, 2, -1).sum(axis=2))


@pytest.mark.parametrize(
    "analysis",
    [
        lambda phi: tailrace.alert(phi, above=0.5),
        lambda phi: tailrace.time_average(phi).mean(axis=1),
        lambda phi: tailrace.incremental_pca(phi, 1, feature_axes=(2,)),
    ],
)
def test_tailraces_own_calls_follow_the_new_blocks(analysis):
    sim, later = in_next_leg(analysis)
    own, fresh = (compile_job("job", {"x": x}, None).analyses[0] for x in (later, analysis(sim["phi"])))
    assert dict(own.reads.items()) == dict(fresh.reads.items())
    assert own.sent_bytes.unpacked() == fresh.sent_bytes.unpacked()


def test_a_large_table_goes_once_beside_the_calls():
    table = np.random.default_rng(0).random(1 << 18)
    phi = first_phi()
    analyses = {n: phi.apply(lambda x, n=n: table[n], shape=(), dtype=float) for n in (1, 2)}
    calls, tables = parts = packed(analyses)
    assert len(calls) < 10_000 and [*map(len, tables)] == [table.nbytes]
    assert (sim := square_grid((3,))).values(replayed(parts, sim)[2]) == [table[2]] * 2


def ordered_by_sets(phi):
    def weighted(step):
        weights = xarray.DataArray(PHI[0], dims=("r", "z"))
        return xarray.DataArray(step, dims=("r", "z")).weighted(weights).mean().data

    names = {"min", "max", "sum", "mean", "std"}
    statistics = phi.map(lambda step: {name: getattr(step, name)() for name in names})

    def add(totals, step):
        return ({name: totals[name] + getattr(step, name)() for name in names},) * 2

    contractions = "ij,ij->", "ab,ab->", "xy,yx->", "pq,pq->", "...k,...k->..."

    def parts(step):
        return [getattr(step, name)() for name in names]

    return {axes: phi.map(lambda step, axes=axes: np.einsum(axes, step, PHI[0])) for axes in contractions} | {
        "sum": phi.map(lambda step: sum(parts(step))),
        "stack": phi.map(lambda step: da.stack(parts(step))),
        "tensordot": phi.map(lambda step: np.tensordot(step, step, 2)),
        "scan": tailrace.scan(lambda total, step: (total + da.einsum("mn,mn->", step, step),) * 2, 0.0, phi),
        "weighted": phi.map(weighted),
        "totals": tailrace.scan(add, dict.fromkeys(names, 0.0), phi)["min"],
        "made totals": tailrace.scan(add, lambda step: dict.fromkeys(names, 0.0), phi)["std"],
        "by name": statistics["max"],
        "by place": statistics.map(lambda found: da.stack([*found.values()])),
    }


def write_transcript_and_values(path):
    analyses, sim = ordered_by_sets(first_phi()), square_grid((2,))
    values = {name: sim.values(x) for name, x in ordered_by_sets(sim["phi"]).items()}
    Path(path).write_bytes(pickle.dumps((packed(analyses), values)))


@pytest.mark.parametrize("seed", ["1", "2"])
def test_the_order_of_sets_in_the_analysts_process_changes_no_meaning(tmp_path, seed):
    script = f"import {__name__} as tests; tests.write_transcript_and_values({str(tmp_path / 'built')!r})"
    environment = os.environ | {"PYTHONHASHSEED": seed}
    subprocess.run([sys.executable, "-c", script], env=environment, cwd=Path(__file__).parents[3], check=True)
    transcript, values = pickle.loads((tmp_path / "built").read_bytes())
    sim = square_grid((3, 2))
    for name, analysis in replayed(transcript, sim, is_strict=True).items():
        np.testing.assert_allclose(sim.values(analysis), values[name], err_msg=name)


@pytest.mark.parametrize("place", ["module", "class", "whole module", "base class", "function"])
def test_a_value_that_a_map_loads_into_a_module_or_a_class_is_kept(tmp_path, monkeypatch, request, place):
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

    parts = packed({"x": first_phi().map(calibrated)})
    path.write_text("100")
    loaded.load(path)
    np.testing.assert_allclose((sim := square_grid((3,))).values(replayed(parts, sim)["x"]), 2 * PHI)


def replayed_beside_another(analysis, meanwhile=tuple):
    """Returns the next leg and what builds the analysis there, once another of its job has gone on."""
    phi, sim = first_phi(), square_grid((3, 2))
    parts = packed({"x": analysis(phi), "other": 2 * phi})
    meanwhile()
    np.testing.assert_allclose(sim.values(replayed(parts, sim)["other"]), 2 * PHI)
    return sim, lambda: replayed(parts, sim, is_strict=True)["x"]


def test_an_operand_in_an_open_file_goes_on_and_so_does_a_function_that_has_read_the_file(tmp_path):
    with pytest.importorskip("h5py").File(tmp_path / "mesh.h5", "w") as file:
        file["volume"] = RADIUS
        sim, analysis = replayed_beside_another(lambda phi: phi.labelled(None) * file["volume"])
        np.testing.assert_allclose(sim.values(analysis()), PHI * RADIUS)
        _, analysis = replayed_beside_another(lambda phi: phi.map(lambda step: step * file["volume"][:]))
    np.testing.assert_allclose(sim.values(analysis()), PHI * RADIUS)


def test_a_map_keeps_the_constant_that_it_took_from_a_package(monkeypatch):
    monkeypatch.setattr(constants := pytest.importorskip("scipy.constants"), "m_e", 2.0)
    sim, analysis = replayed_beside_another(
        lambda phi: phi.map(lambda x: x * constants.m_e), monkeypatch.undo
    )
    np.testing.assert_allclose(sim.values(analysis()), 2 * PHI)


def test_an_array_that_no_public_call_has_made_fails_alone():
    _, analysis = replayed_beside_another(lambda phi: phi.derive(phi.step) + 1)
    with pytest.raises(ValueError, match="other means than Tailrace's public functions"):
        analysis()


def test_so_does_a_function_that_uses_the_step_of_another_call():
    def leaking(phi):
        steps = []
        phi.map(lambda step: steps.append(step) or step)
        return (2 * phi).map(lambda step: step + steps[0])

    with pytest.raises(ValueError, match="pass that in as an argument"):
        replayed_beside_another(leaking)[1]()


def test_a_worker_may_have_a_release_of_dask_that_builds_other_tasks(monkeypatch):
    upgrade = partial(monkeypatch.setattr, da.Array, "std", lambda array: array.var())
    sim, analysis = replayed_beside_another(lambda phi: phi.map(lambda step: step.std()), upgrade)
    np.testing.assert_allclose(sim.values(analysis()), PHI.std(axis=(1, 2)))


def test_a_peek_of_a_later_leg_is_traced_as_the_job_was():
    def scanned(phi):
        return tailrace.scan(lambda total, step: (total + step,) * 2, da.zeros_like, phi)

    (leg := square_grid((3, 2))).id = Leg("run", 1)
    as_job = transcripts.rebuilt({"x": scanned(first_phi())}, leg)["x"]
    fresh = scanned(noting.noted_arrays(leg)["phi"])
    assert borrow(leg.compile(fresh), 1, leg.compile(as_job)) is None
    assert borrow(
        leg.compile(transcripts.as_traced_in(square_grid((2,)), fresh, leg)), 1, leg.compile(as_job)
    )


def test_a_scan_on_its_old_chunks_reserves_for_each_chunk_by_its_own_size():
    """Padding adds many small chunks. Their values wait for those that come from other ranks."""
    first, leg = (Simulation({"u": np.zeros((1, 64, 64, 48))}, splits) for splits in [(4, 1), (2, 2)])
    first.id, leg.id = Leg("run"), Leg("run", 1)
    padded = np.pad(noting.noted_arrays(first)["u"], ((0, 0), (1, 1), (1, 1), (1, 1)), mode="wrap")
    faded = tailrace.scan(lambda state, now: (0.9 * state + 0.1 * now,) * 2, lambda now: now, padded)
    spec = leg.compile(transcripts.rebuilt({"x": faded.mean(axis=2)}, leg)["x"])
    assert 0 < spec.scratch_bytes.total < 3 * 66 * 66 * 50 * 8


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
