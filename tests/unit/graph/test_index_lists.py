"""A long list of indices goes into the contract, and the ranks send its elements and no others."""

import random

import numpy as np
import pytest
from msgspec.structs import replace

import tailrace
from tailrace.graph import Contract, compile_job, source
from tailrace.graph.functions import lists
from tailrace.net.frames import MAX_MESSAGE_BYTES
from tailrace.protocol.arrays import index_lists
from tailrace.protocol.arrays.assembly import assemble
from tailrace.protocol.control.jobs import Reads
from tailrace.protocol.control.placement import Placement
from tailrace.protocol.state.legs import NO_LEG, Leg
from tailrace.protocol.wire import documents
from tailrace.protocol.wire.messages import Submit
from tailrace.scheduler.jobs import validation
from tailrace.scheduler.jobs.registry import JobRegistry
from tailrace.scheduler.jobs.supervisor import Supervisor
from tailrace.scheduler.placement.demand import Claim, Demand
from tests.unit.harness import Simulation
from tests.unit.machines import member
from tests.unit.protocol.test_pushdown import LAYOUTS, SHAPE, Ranks

ROWS, CELLS = [0, 1, 3, 4, 7, 9, 10], [2, 3, 5, 11, 12, 13, 30, 31, 47, 60, 69]
FIELDS = np.random.default_rng(0).random((4, *SHAPE))
WEIGHTS = np.random.default_rng(1).random(SHAPE)

ANALYSES = {
    "last axis": lambda x: x[..., CELLS],
    "divided axis": lambda x: x[:, ROWS],
    "any order": lambda x: x[..., [*CELLS[::-2], *CELLS]],
    "repeats": lambda x: x[:, np.repeat(ROWS, 2)],
    "two lists": lambda x: x[:, ROWS][:, :, ::2][..., CELLS],
    "list of a list": lambda x: x[..., CELLS][..., [0, 1, 3, 6, 10]],
    "slice of a list": lambda x: x[..., CELLS][:, 2:, 3, ::-2],
    "stencil of a list": lambda x: np.diff(x[..., CELLS], axis=3),
    "of a reversed slice": lambda x: x[..., ::-2][..., CELLS[:8]],
    "of a transpose": lambda x: x.transpose(0, 3, 2, 1)[:, CELLS],
    "of maths": lambda x: (abs(x) * WEIGHTS + x[..., :1])[:, ROWS][..., CELLS],
    "of a stencil": lambda x: (x[:, 1:] - x[:, :-1])[:, ROWS],
    "of a roll": lambda x: np.roll(x, 8, 3)[..., CELLS],
    "of a mean": lambda x: x.mean(axis=2)[..., CELLS],
    "of a transform": lambda x: np.fft.fft(x, axis=1)[..., CELLS],
    "of a gradient": lambda x: np.gradient(x, axis=1)[..., CELLS],
    "of a sum along": lambda x: np.cumsum(x, axis=1)[..., CELLS],
    "of a reshape": lambda x: x.reshape(-1, 108, 70)[..., CELLS],
    "narrowed": lambda x: x[..., CELLS].astype("float32"),
}
ON_WHOLE_LINES = {
    "of a gradient along it": lambda x: np.gradient(x, axis=3)[..., CELLS],
    "of a transform along it": lambda x: np.fft.fft(x, axis=1)[:, ROWS][..., CELLS],
    "beside the field": lambda x: x[..., CELLS] - x.max(axis=(1, 2, 3), keepdims=True),
}


@pytest.fixture(autouse=True)
def every_list_is_long(monkeypatch):
    monkeypatch.setattr(lists, "MOST_SLICES", 1)


def job_of(ranks, analyses):
    return compile_job("job", {name: f(ranks.x) for name, f in analyses.items()}, None, share=False)


@pytest.mark.parametrize("name", ANALYSES)
def test_a_list_reads_the_elements_that_its_slices_would(name, monkeypatch):
    sim = Simulation({"x": FIELDS}, ([5], 2, [12, 50]))
    listed = ANALYSES[name](sim["x"])
    assert sim.compile(listed).index_lists
    np.testing.assert_allclose(sim.values(listed, fragment=True), ANALYSES[name](FIELDS), atol=1e-14)
    monkeypatch.setattr(lists, "MOST_SLICES", 1000)
    assert np.array_equal(sim.mask(listed, "x") > 0, sim.mask(ANALYSES[name](sim["x"]), "x") > 0)


@pytest.mark.parametrize("seed", range(len(LAYOUTS)))
def test_ranks_cut_lists_beside_each_other_and_beside_boxes(seed):
    rng = random.Random(seed)
    ranks, analyses = Ranks("float64", rng), ANALYSES | ON_WHOLE_LINES
    names = ["last axis", *list(analyses)[seed :: len(LAYOUTS)]]
    specs = job_of(ranks, {name: analyses[name] for name in names}).analyses
    for spec, results in zip(specs, ranks.results(specs, FIELDS, LAYOUTS[seed]), strict=True):
        np.testing.assert_allclose(
            [result.value for result in results], analyses[spec.name](FIELDS), atol=1e-14
        )


@pytest.mark.parametrize(
    "f",
    [
        lambda x, key: tailrace.derivative(x)[key],
        lambda x, key: x.lag(2)[key],
        lambda x, key: x[key].lag(2),
        lambda x, key: (2 * x).window(2)[key],
        lambda x, key: tailrace.time_average(x[key]),
    ],
)
def test_a_list_stays_exact_through_time(f):
    sim = Simulation({"x": FIELDS}, (2, 1, 3))
    listed, whole = f(sim["x"], np.s_[..., CELLS]), f(sim["x"], np.s_[...])
    expected = np.array(sim.values(whole))[..., CELLS]
    np.testing.assert_array_equal(sim.values(listed), expected)
    offline = tailrace.evaluate(lambda arrays: {"y": f(arrays["x"], np.s_[..., CELLS])}, {"x": FIELDS})["y"]
    np.testing.assert_array_equal([result.value for result in offline if result.status == "ok"], expected)
    assert (sim.mask(listed, "x") == np.isin(range(70), CELLS)).all()


def test_the_contract_the_plan_and_the_ranks_count_a_list_once():
    ranks = Ranks("float64", random.Random(0))
    job = job_of(ranks, {"all": lambda x: x[..., CELLS], "half": lambda x: x[:, :, :5][..., CELLS]})
    run = documents.Run(NO_LEG, ranks.layouts, [""] * 3, [None] * 3, 1.0)
    planned = Demand(run, [Claim(n, 0, spec) for n, spec in enumerate(job.analyses)]).piece
    sent = [ranks.cut(job.analyses, rank).bulk_bytes for rank in range(3)]
    assert sum(sent) == job.read_bytes == FIELDS[0][..., CELLS].nbytes
    assert all(planned >= sent)
    assert Contract(job, ranks.layouts).arrays["x"].region == "part of [:, :, 2:]"


def test_a_list_may_be_read_across_neighbouring_blocks_of_one_rank():
    own = {"x": [tailrace.Block(SHAPE, (row, 0, 0), (6, *SHAPE[1:]), "float64") for row in (6, 0)]}
    ranks = Ranks("float64", random.Random(0))
    ranks.declared, ranks.layouts = [own], assemble([own])
    job = compile_job("job", {"y": source(NO_LEG, ranks.layouts["x"])[..., CELLS]}, None)
    assert len(job.analyses[0].reads[0]) == 1
    run = documents.Run(NO_LEG, ranks.layouts, [""], [None], 1.0)
    assert not isinstance(validation.open_job(documents.pack(job), run), str)
    (results,) = ranks.results(job.analyses, FIELDS, LAYOUTS[0])
    np.testing.assert_array_equal([result.value for result in results], FIELDS[..., CELLS])


def test_the_scheduler_refuses_lists_that_a_rank_could_not_take():
    ranks = Ranks("float64", random.Random(0))
    job = job_of(ranks, {"y": lambda x: x[..., CELLS]})
    run = documents.Run(NO_LEG, ranks.layouts, [""] * 3, [None] * 3, 1.0)
    (spec,) = job.analyses

    def answer(indices):
        packed = np.array(indices, index_lists.DTYPE).tobytes()
        name = index_lists.digest(packed)
        reads = {n: [replace(x, lists=("", "", name)) for x in own] for n, own in spec.reads.items()}
        changed = replace(job, analyses=[replace(spec, reads=Reads.of(reads), index_lists={name: packed})])
        return validation.open_job(documents.pack(changed), run)

    assert not isinstance(answer(CELLS), str)
    for wrong in CELLS[:-1], [*CELLS[:-1], 70], [*CELLS[:-2], 69, 60], []:
        assert "does not fit" in answer(wrong)


def test_the_lists_of_all_jobs_together_must_fit_in_a_ranks_contract(monkeypatch):
    assert validation.MAX_LISTED * index_lists.DTYPE.itemsize <= MAX_MESSAGE_BYTES // 2
    monkeypatch.setattr(validation, "MAX_LISTED", 2 * len(CELLS) - 2)
    ranks, registry = Ranks("float64", random.Random(0)), JobRegistry()
    registry.open(documents.Run(NO_LEG, ranks.layouts, [""] * 3, [None] * 3, 1.0))
    placement = registry.place(Placement(run=Leg("earlier")), 1, ([member("a"), member("b")], []), {}, set())

    def submit(number, cells):
        job = compile_job(f"job {number}", {"y": ranks.x[..., cells]}, None)
        return Supervisor(registry).submit(Submit(number), documents.pack(job), placement)

    assert submit(1, CELLS) == submit(2, CELLS) == ""
    assert "pick 21 indices of one rank" in submit(3, CELLS[1:])
    registry.cancel(1)
    registry.cancel(2)
    assert submit(3, CELLS[1:]) == ""


@pytest.mark.parametrize("seed", range(len(LAYOUTS)))
def test_the_plan_has_room_for_lists_beside_each_other_and_beside_the_field(seed):
    rng = random.Random(seed)
    ranks, analyses = Ranks("float64", rng), ANALYSES | ON_WHOLE_LINES
    specs = job_of(ranks, dict(rng.sample(sorted(analyses.items()), 4)) | {"field": lambda x: x}).analyses
    run = documents.Run(NO_LEG, ranks.layouts, [""] * 3, [None] * 3, 1.0)
    planned = Demand(run, [Claim(n, 0, spec) for n, spec in enumerate(specs)]).whole
    assert all(planned >= [ranks.cut(specs, rank).bulk_bytes for rank in range(3)])
