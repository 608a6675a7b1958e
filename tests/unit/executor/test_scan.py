"""One scan runs several pipelines' kernels, and changes no bit of what each gives alone."""

import pickle
from itertools import chain

import numpy as np
import pytest

import tailrace
from tailrace.executor import program
from tailrace.executor.engine import _scan, landings, scan
from tailrace.executor.runner import Runner
from tailrace.protocol.control.jobs import Timestamp
from tailrace.protocol.wire import tasks
from tests.unit.harness import STATIC_STEP, Simulation

STEPS, RANKS = 4, 3
ANALYSES = {
    "growth": lambda x, _: abs(tailrace.derivative(x)).max(axis=(1, 2, 3)),
    "energy": lambda x, g: (x * x * g).sum(axis=(1, 2, 3)),
    "profile": lambda x, _: x.mean(axis=(1, 2)),
    "level": lambda x, _: x.std(axis=(2, 3)),
    "column": lambda x, _: (x[..., 0] * x[:, ::-1, :, -1]).sum(axis=(1, 2)),
    "over": lambda x, _: (x > 1).sum(axis=(1, 2, 3)),
    "steepness": lambda x, _: (np.gradient(x, axis=2) ** 2).sum(axis=(1, 2, 3)),
}


def simulation(order="C", scale=1):
    """A piece takes several of the scan's turns."""
    rng, shape = np.random.default_rng(0), (RANKS * 37, 41, 67)
    arrays = {"x": scale * rng.normal(size=(STEPS, *shape)).astype("f4"), "g": rng.random(shape)}
    return Simulation(arrays, (RANKS,), static=["g"], order=order)


def specs_of(sim):
    return [sim.compile(analysis(sim["x"], sim["g"])) for analysis in ANALYSES.values()]


def in_company(sim, specs, deliver=Runner.receive):
    """Each analysis' values, from runners that share their scans as in an engine."""
    runners, values = [Runner() for _ in specs], [[] for _ in specs]
    for runner, spec in zip(runners, specs, strict=True):
        runner.receive(tasks.Load(0, 0, [0] * (RANKS + 1), STATIC_STEP), spec.program.pack())
    for step in (STATIC_STEP, *range(STEPS)):
        for runner, spec in zip(runners, specs, strict=True):
            if step >= 0:
                runner.receive(Timestamp(step, step / 3))
                runner.receive(tasks.Begin(step, [*range(step)][::-1][: spec.depth]))
            for rank, reads in spec.reads.items():
                parts, payload = sim.piece(reads, step)
                if parts:
                    deliver(runner, tasks.Arrived(step, rank, parts), payload)
        while busy := [runner for runner in runners if runner.next_step() is not None]:
            for runner in busy:
                if runner.needs_turn(step):
                    runner.take_turn(step, lambda: False)
            if waiting := [runner for runner in busy if runner.passes(step)]:
                scan.run([runner.passes(step) for runner in waiting])
            for runner in waiting:
                runner.take_scanned(step)
        for runner, own in zip(runners, values, strict=True):
            own += [pickle.loads(data) for out, data in runner.take() if type(out) is tasks.Outcome and data]
    return values


def called_plainly(monkeypatch, sim, specs):
    with monkeypatch.context() as patch:
        patch.setattr(scan, "as_scan", lambda *_: None)
        return [in_company(sim, [spec])[0] for spec in specs]


@pytest.mark.parametrize("threads", [1, 3])
@pytest.mark.parametrize("order", ["C", "F"])
def test_company_and_threads_change_no_bit(monkeypatch, order, threads):
    sim, companies, run = simulation(order), [], _scan.run
    expected = called_plainly(monkeypatch, sim, specs := specs_of(sim))
    monkeypatch.setattr(_scan, "run", lambda pieces, _: companies.extend(pieces) or run(pieces, threads))
    np.testing.assert_equal(in_company(sim, specs), expected)
    assert [len(values) for values in expected] == [STEPS - 1] + [STEPS] * (len(specs) - 1)
    assert max(map(len, companies)) >= 5


def test_a_pass_that_overflows_is_done_again_in_the_ordinary_way(monkeypatch):
    sim = simulation(scale=np.float32(5e37))
    found = in_company(sim, specs := specs_of(sim)[:1])
    assert min(found[0]) > np.finfo("f4").max
    np.testing.assert_equal(found, called_plainly(monkeypatch, sim, specs))


def test_a_kernel_is_bound_again_when_its_pieces_change_their_layout():
    sim = simulation()
    piece, orders = sim.piece, "CFFC"

    def in_changing_order(reads, step):
        sim.order = orders[step]
        return piece(reads, step)

    sim.piece = in_changing_order
    (found,) = in_company(sim, [sim.compile(sim["x"].mean(axis=(1, 2)))])
    np.testing.assert_allclose(found, sim.arrays["x"].mean(axis=(1, 2), dtype="f8"), rtol=0, atol=1e-7)


def test_a_kernel_is_bound_once_for_all_ranks_and_steps(monkeypatch):
    sim, bound, as_scan = simulation(), [], scan.as_scan
    monkeypatch.setattr(scan, "as_scan", lambda *given: bound.append(as_scan(*given)) or bound[-1])
    in_company(sim, specs_of(sim)[1:2])
    assert sum(found is not None for found in bound) == 1


@pytest.mark.parametrize("fate", ["intact", "damaged", "moved"])
def test_a_head_start_counts_only_for_the_very_bytes_that_passed_their_check(monkeypatch, fate):
    """The bytes beyond the progress are wrong, and so are those behind it once a head start has read them."""
    monkeypatch.setattr(landings, "LEAST_BYTES", 1)
    sim = simulation()
    specs = [sim.compile(ANALYSES[name](sim["x"], sim["g"])) for name in ("profile", "level", "over")]
    expected, moved, charged = in_company(sim, specs), [], []

    def land(runner, arrived, payload):
        following, buffer, progress = landings.Landings(), bytearray(b"\x7f" * len(payload)), [0]
        following.begin(1, progress, buffer, runner.head_starts(arrived, 1, buffer))
        for progress[0] in range(0, len(payload), len(payload) // 5):
            buffer[: progress[0]] = payload[: progress[0]] if fate == "intact" else bytes(progress[0])
            following.advance(lambda spent_ns, _: charged.extend(map(runner.has_passes, spent_ns)))
        moved.append(following.look_ms == 0)
        buffer[:] = payload
        if moved[-1] and fate == "intact":
            buffer[:1000] = bytes(1000)
        if fate != "damaged":
            following.confirm(1)
        runner.receive(arrived, payload if fate == "moved" else buffer)

    np.testing.assert_equal(in_company(sim, specs, land), expected)
    assert sum(moved) == len(specs) * RANKS * (STEPS - 1)
    assert set(charged) == {True}


@pytest.mark.parametrize("is_intact", [True, False])
def test_a_single_element_is_not_read_before_its_tile_has_passed_its_check(is_intact):
    sim = simulation()
    spec = sim.compile((sim["x"] / sim["x"][:, -1:, -1:, -1:]).sum(axis=(2, 3)))

    def land(runner, arrived, payload):
        following, buffer = landings.Landings(), bytearray(b"\x3f" * len(payload))
        following.begin(1, [0], buffer, runner.head_starts(arrived, 1, buffer))
        buffer[:] = payload
        if is_intact:
            following.confirm(1)
        runner.receive(arrived, buffer)

    np.testing.assert_equal(in_company(sim, [spec], land), in_company(sim, [spec]))


def test_a_pass_over_static_arrays_alone_runs_once(monkeypatch):
    sim, passes, run = simulation(), [], _scan.run
    spec = sim.compile(sim["x"].sum(axis=(2, 3)) / sim["g"].sum(axis=(1, 2)))
    expected = called_plainly(monkeypatch, sim, [spec])
    monkeypatch.setattr(_scan, "run", lambda pieces, n: passes.extend(chain(*pieces)) or run(pieces, n))
    np.testing.assert_equal(in_company(sim, [spec]), expected)
    assert sum(any(x.size > 100 and x.dtype == "f8" for x in own[2]) for own in passes) == RANKS


def test_a_new_epoch_opens_only_the_new_partitions_of_a_built_in_program():
    sim, reloader = simulation(), program.Reloader()
    first, other = (sim.compile((factor * sim["x"]).sum(axis=1)).program for factor in (2, 3))
    before = reloader.load(first.share([0]).pack(), [0], {}, [])
    after = reloader.load(first.share([0, 1]).pack(), [0, 1], {}, [])
    assert [partition for partition, _ in after] == [
        partition for partition, _ in program.load(first.pack(), [0, 1])
    ]
    assert all(old is new for (_, old), (_, new) in zip(before, after, strict=False))
    assert reloader.load(other.pack(), [0], {}, [])[0][1] is not before[0][1]


@pytest.mark.parametrize("dtype", ["f4", "f8", "c16"])
@pytest.mark.parametrize("order", "CF")
def test_a_small_stencils_variance_is_right_on_a_large_background(dtype, order):
    steps = (1e3 + np.random.default_rng(0).normal(size=(2, 12, 10, 20))).astype(dtype)
    sim = Simulation({"x": steps}, (3, 2), order=order)
    found, right = (np.roll(x, 1, axis=1) + np.roll(x, -1, axis=2) for x in (sim["x"], steps))
    right = right.astype(np.result_type(dtype, float)).var(axis=(2, 3))
    np.testing.assert_allclose(sim.values(found.var(axis=(2, 3))), right, 1e-6 if dtype == "f4" else 1e-11)


@pytest.mark.parametrize("shift", [0, 1])
def test_a_constant_takes_the_order_of_fortran_pieces_and_no_bit_changes(monkeypatch, shift):
    sim, orders, run = simulation("F"), set(), _scan.run
    weights = np.random.default_rng(1).random(sim.arrays["g"].shape)
    specs = [sim.compile((weights * (np.roll(sim["x"], shift, 1) if shift else sim["x"])).sum(axis=(1, 2)))]
    expected = called_plainly(monkeypatch, sim, specs)

    def note_orders(pieces, threads):
        arrays = [array for piece in pieces for _, _, sources in piece for array in sources]
        orders.update(array.strides[0] < array.strides[-1] for array in arrays if array.size > 10_000)
        return run(pieces, threads)

    monkeypatch.setattr(_scan, "run", note_orders)
    np.testing.assert_equal(in_company(sim, specs), expected)
    assert orders == {True}
