"""Ranks that change their blocks in the middle of a run."""

from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack, contextmanager

import numpy as np
import pytest
from dask import delayed
from numpy.testing import assert_allclose, assert_array_equal

import tailrace
from tailrace import Block
from tailrace.dashboard.monitor import Monitor
from tailrace.dashboard.views.sheets import Viewpoint
from tailrace.scheduler.flow.newcomers import PREPARING_S
from tailrace.scheduler.jobs.registry import RETAINED_JOBS
from tests.cluster.commands import Command
from tests.cluster.playing import published, values
from tests.reasons import without_parent
from tests.system import eventually

SHAPE, RANKS = (8, 6), 3
CELLS = [np.s_[i : i + 2, j : j + 3] for i in range(0, 8, 2) for j in range(0, 6, 3)]
ROWS = [np.s_[i : i + 1, 0:6] for i in range(8)]
PHI = np.random.default_rng(0).random((12, *SHAPE)) + np.arange(12)[:, None, None]
WALL = np.arange(48.0).reshape(SHAPE)


def analyses(arrays):
    phi = arrays["phi"]
    return {
        "whole": phi * arrays["wall"],
        "mean": tailrace.time_average(phi),
        "rate": tailrace.derivative(phi),
        "mean change": tailrace.time_average(phi - phi.lag(3)),
        "mean peak": tailrace.time_average(phi.window(4).max(axis=1)),
        "charge": tailrace.time_average(arrays["e"]["w"].sum()),
    }


def running_mean(steps):
    """By the trapezoidal rule, as `time_average` takes it."""
    return [steps[0], *(np.trapezoid(steps[: n + 1], axis=0) / n for n in range(1, len(steps)))]


EXPECTED = {
    "whole": PHI * WALL,
    "mean": running_mean(PHI),
    "rate": np.diff(PHI, axis=0),
    "mean change": running_mean(PHI[3:] - PHI[:-3]),
    "mean peak": running_mean([PHI[n : n + 4].max(axis=0) for n in range(len(PHI) - 3)]),
    "charge": running_mean(PHI.sum(axis=(1, 2))),
}


def dealt(seed):
    """By rank, the parts that it holds. Some ranks may get none."""
    parts = ROWS if seed % 2 else CELLS
    owners = np.random.default_rng(seed).integers(RANKS, size=len(parts))
    return [[parts[number] for number in np.flatnonzero(owners == rank)] for rank in range(RANKS)]


def declaration(parts):
    def blocks(**options):
        return [Block(SHAPE, (i.start, j.start), WALL[i, j].shape, float, **options) for i, j in parts]

    return {"phi": blocks(), "wall": blocks(static=True), "e": tailrace.Particles({"w": "f8"})}


class Simulation:
    def __init__(self, bridges, step):
        self.bridges, self.step, self.held, self.receipts = bridges, step, dealt(0), []

    def put(self, steps, *, waits=True, checkpoint=None):
        for step in range(self.step, self.step + steps):
            assert not waits or all(bridge.wait_for_analysis(60) for bridge in self.bridges)
            for bridge, parts in zip(self.bridges, self.held, strict=True):
                phi = [PHI[step][part] for part in parts]
                arrays = {"phi": phi, "e": {"w": np.array([block.sum() for block in phi])}}
                if bridge.wants("wall"):
                    arrays["wall"] = [WALL[part] for part in parts]
                self.receipts.append(bridge.put(arrays, wait=False, checkpoint=step == checkpoint))
        self.step += steps

    def redistribute(self, seed):
        self.held = dealt(seed)
        for bridge, parts in zip(self.bridges, self.held, strict=True):
            bridge.redistribute(declaration(parts))

    def put_all(self, legs=(2, 5, 1, 4)):
        for seed, steps in enumerate(legs):
            if seed:
                self.redistribute(seed)
            self.put(steps)


@contextmanager
def simulation(cluster, first_step=0):
    with ExitStack() as stack:
        options = {"size": RANKS, "first_step": first_step}
        bridges = [
            stack.enter_context(
                tailrace.Bridge(cluster.address, rank=rank, arrays=declaration(parts), **options)
            )
            for rank, parts in enumerate(dealt(0))
        ]
        yield Simulation(bridges, first_step)


@pytest.fixture
def recipe(client):
    yield (job := client.submit(analyses))
    job.cancel()


def check_table(table, name):
    assert list(table.step) == list(range(len(PHI)))
    assert set(table.status.values) <= {"ok", "warmup"} and not any(map(without_parent, table.reason.values))
    assert_allclose(table.value[table.status == "ok"], EXPECTED[name])


def test_a_recipe_goes_on_with_its_states_and_lags(cluster, client, recipe):
    with simulation(cluster) as ranks:
        ranks.put_all()
    assert {receipt.status for receipt in ranks.receipts} == {"accepted"}
    for name in EXPECTED:
        check_table(recipe.results(name, timeout=60).to_xarray(), name)
    run = client.status().run
    assert (recipe.ending, run.first_step, run.accepted, run.skipped) == ("closed", 0, len(PHI), 0)


def test_no_accepted_step_is_lost_if_a_worker_is_killed_in_the_middle():
    with tailrace.LocalCluster(workers=3) as cluster, tailrace.Client(cluster.address) as client:
        recipe = client.submit(analyses)
        with simulation(cluster) as ranks:
            job = client.submit({"mean": analyses(client.arrays())["mean"]}, priority=-1)
            ranks.put(5)
            busiest = max(client.status().workers, key=lambda worker: worker.ranks)
            ranks.redistribute(1)
            next(worker for worker in cluster.workers if worker.address == busiest.address).kill()
            ranks.put(len(PHI) - 5)
        check_table(job.results("mean", timeout=60).to_xarray(), "mean")
        for name in EXPECTED:
            check_table(recipe.results(name, timeout=60).to_xarray(), name)


def test_a_dict_goes_on_as_it_was_written_without_its_analyst(cluster, client):
    class Total:
        def __init__(self, value):
            self.value = value

    def add(total, step):
        return Total(total.value + step)

    def accumulate(total, step):
        total = delayed(add)(total, step)
        return total, total.value

    with simulation(cluster) as ranks:
        with tailrace.Client(cluster.address) as analyst:
            phi, gain = analyst.array("phi"), np.array(2.0)
            scaled = phi.apply(lambda step: gain * step, shape=SHAPE, dtype=float) * gain
            gain += 1
            total = tailrace.scan(accumulate, Total(0), phi.sum(axis=(1, 2)) + phi.time)
            own = {"scaled": scaled, "total": total, "corner": tailrace.time_average(phi)[:, :3, :2]}
            analyst.submit(analyses(analyst.arrays()) | own, name="dict")
        job = client.job("dict")
        ranks.put_all()
    for name in EXPECTED:
        check_table(job.results(name, timeout=60).to_xarray(), name)
    results = published(job)
    assert_allclose(values(results["scaled"]), 4 * PHI)
    assert_allclose(values(results["total"]), (PHI.sum(axis=(1, 2)) + np.arange(len(PHI))).cumsum())
    assert_allclose(values(results["corner"]), np.array(EXPECTED["mean"])[:, :3, :2])
    assert [result.step for result in job.results("mean", start=-5)] == [*range(7, 12)]
    assert job.ending == "closed"
    assert [status.state for status in client.status().jobs if status.name == "dict"] == ["finished"]


@pytest.mark.parametrize("peeked_leg", [0, 1])
def test_a_dicts_window_of_float32_products_goes_on_and_serves_a_peek(cluster, client, peeked_leg):
    with simulation(cluster) as ranks, ThreadPoolExecutor() as pool:
        phi = client.array("phi").astype("f4")
        mean = tailrace.time_average((phi * phi).window(3).mean(axis=(1, 2)))
        job = client.submit({"mean": mean.max(axis=1)})
        ranks.put(3)
        if peeked_leg:
            ranks.redistribute(1)
        ranks.put(1)
        peek = pool.submit(client.peek, mean)
        eventually(lambda: peek.done() or sum(job.state == "running" for job in client.status().jobs) == 2)
        ranks.put(8)
        peeked = peek.result(60)
    exact = running_mean([(PHI[n : n + 3] ** 2).mean(axis=(0, 1)) for n in range(len(PHI) - 2)])
    assert any(np.allclose(peeked, step, rtol=1e-6) for step in exact[2:])
    assert_allclose(values(published(job)["mean"]), np.max(exact, axis=1), rtol=1e-6)


def test_an_analyst_need_not_know_of_a_redistribution(cluster, client):
    with simulation(cluster) as ranks, ThreadPoolExecutor() as pool:
        phi = client.array("phi")
        early = client.submit({"event": tailrace.capture(phi, when=phi.time % 2 == 1, before=1)})
        results = early.results("event", timeout=60)
        ranks.put(2)
        ranks.redistribute(1)
        ranks.put(2)
        eventually(lambda: len(early.captures()["event"]) == 2)
        assert_array_equal(np.concatenate([event.read() for event in early.captures()["event"]]), PHI[:4])
        assert [result.step for result in results.so_far()] == [0, 1, 2, 3] and early.ending is None
        early.cancel()
        assert list(results) == []

        late = client.submit({"phi": phi})
        peek = pool.submit(client.peek, 2 * phi)
        eventually(lambda: any(job.name.startswith("peek") for job in client.status().jobs))
        ranks.redistribute(2)
        assert all(bridge.wait_for_analysis(60) for bridge in ranks.bridges)
        eventually(lambda: sum(job.state == "running" for job in client.status().jobs) == 2)
        ranks.put(8)
        assert any(np.array_equal(peek.result(60), 2 * step) for step in PHI[4:])
    assert_array_equal(values(published(late)["phi"]), PHI[4:])


def test_a_stream_goes_on_with_its_states_and_lags_beside_a_quicker_job(cluster, client):
    with ThreadPoolExecutor() as pool, simulation(cluster) as ranks:
        client.submit({"peak": client.array("phi").max(axis=(1, 2))})
        written, names = analyses(client.arrays()), ["whole", "mean", "rate", "mean change"]
        results = pool.submit(list, client.stream({name: written[name] for name in names}, "all", timeout=60))
        # In a longer burst, the lowest priority may lack a buffer on the ranks, as in any run.
        ranks.put_all(legs=(2, 3, 1, 3, 3))
    assert [result.status for result in results.result()] == ["warmup"] * 3 + ["ok"] * 9
    for name in names:
        assert_allclose([result.value[name] for result in results.result()[3:]], EXPECTED[name][-9:])
    assert "all" not in [job.name for job in client.jobs()]


def halves(client):
    phi = client.array("phi")
    return (client.stream({"phi": phi}, "halves", shard=(i, 2), timeout=30) for i in range(2))


def await_leg(client, number):
    eventually(lambda: client.status().run.id.endswith(f"+{number}"))


def test_ranks_wait_for_a_reader_that_is_still_in_the_leg_before(cluster, client):
    with ThreadPoolExecutor() as pool, simulation(cluster) as ranks:
        other = client.submit({"peak": client.array("phi").max(axis=(1, 2))})
        quick, slow = halves(client)
        upper = pool.submit(list, quick)
        ranks.put(2)
        ranks.redistribute(1)
        eventually(lambda: len(other.runs()) == 2)
        putting = pool.submit(ranks.put, 2)
        assert wait([putting], PREPARING_S + 1).not_done
        lower = pool.submit(list, slow)
        putting.result()
    parts = [[result.value["phi"] for result in half.result()] for half in (upper, lower)]
    assert_array_equal(np.concatenate(parts, axis=1), PHI[:4])


@pytest.mark.parametrize("comes_back", [True, False])
def test_a_reader_that_stays_away_for_whole_legs_is_told_of_each_step(cluster, client, comes_back):
    def pass_leg(number):
        ranks.redistribute(number)
        await_leg(client, number)
        ranks.put(2, waits=False)

    with ThreadPoolExecutor() as pool, simulation(cluster) as ranks:
        client.submit({"peak": client.array("phi").max(axis=(1, 2))})
        quick, slow = halves(client)
        upper = pool.submit(list, quick)
        ranks.put(2)
        pass_leg(1)
        pass_leg(2)
        if comes_back:
            lower = pool.submit(list, slow)
            eventually(lambda: len(client.job("halves").runs()) == 2)
            ranks.redistribute(3)
            ranks.put(2)
    for results, rows in (
        (lower.result() if comes_back else list(slow), np.s_[4:]),
        (upper.result(), np.s_[:4]),
    ):
        statuses = ["ok"] * 2 + ["skipped"] * 4 + ["ok"] * 2 * comes_back
        assert [(result.step, result.status) for result in results] == list(enumerate(statuses))
        assert [result.run[-2:] for result in results[2:6]] == ["+1", "+1", "+2", "+2"]
        for result in results[:2] + results[6:]:
            assert_array_equal(result.value["phi"], PHI[result.step, rows])


def test_readers_meet_although_they_come_in_different_legs_and_one_that_leaves_ends_it_all(cluster, client):
    with ThreadPoolExecutor() as pool, simulation(cluster) as ranks:
        readers = halves(client)
        first = pool.submit(next, early := next(readers))
        ranks.redistribute(1)
        await_leg(client, 1)
        late = next(readers)
        ranks.put(1)
        assert_array_equal(np.concatenate([first.result().value["phi"], next(late).value["phi"]]), PHI[0])
        ranks.redistribute(2)
        await_leg(client, 2)
        late.close()
        with early, pytest.raises(tailrace.ClusterError, match="ended early"):
            next(early)
        assert "halves" not in [job.name for job in client.jobs()]


def test_a_stream_goes_on(cluster, client):
    with ThreadPoolExecutor() as pool, simulation(cluster) as ranks:
        stream = client.stream({"phi": client.array("phi")[:, ::2]}, timeout=60)
        steps = pool.submit(lambda: [result.value["phi"].copy() for result in stream])
        ranks.put_all()
    assert_array_equal(steps.result(), PHI[:, ::2])


def test_the_readers_of_a_stream_meet_again_although_they_rejoin_in_different_legs(cluster, client):
    with ThreadPoolExecutor() as pool, simulation(cluster) as ranks:
        quick, slow = halves(client)
        upper = pool.submit(list, quick)
        ranks.put(2)
        ranks.redistribute(1)
        await_leg(client, 1)
        ranks.redistribute(2)
        eventually(lambda: client.status().run.id.endswith("+2"))
        lower = pool.submit(list, slow)
        ranks.put(2)
    parts = [[result.value["phi"] for result in half.result()] for half in (upper, lower)]
    assert_array_equal(np.concatenate(parts, axis=1), PHI[:4])


def test_a_stream_ends_with_its_run_while_one_reader_waits_for_another_to_rejoin(cluster, client):
    with ThreadPoolExecutor() as pool, simulation(cluster) as ranks:
        quick, slow = halves(client)
        upper = pool.submit(list, quick)
        ranks.put(2)
        ranks.redistribute(1)
        await_leg(client, 1)
    assert [result.step for result in upper.result()] == [result.step for result in slow] == [0, 1]


def test_the_legs_of_finished_dicts_do_not_push_each_other_out(cluster, client):
    with simulation(cluster) as ranks:
        peak = client.array("phi").max(axis=(1, 2))
        jobs = [client.submit({"peak": peak}) for _ in range(RETAINED_JOBS // 4 + 1)]
        ranks.put_all()
    eventually(lambda: {job.state for job in client.status().jobs}.isdisjoint({"running", "waiting"}))
    with simulation(cluster):  # The scheduler forgets old jobs by the next run's start at the latest.
        client.arrays()
    for job in jobs:
        assert_array_equal(values(published(job)["peak"]), PHI.max(axis=(1, 2)))


def test_a_dict_with_a_large_constant_goes_on(cluster, client):
    table = np.random.default_rng(0).random(1 << 18)
    with simulation(cluster) as ranks:
        job = client.submit({"x": client.array("phi").apply(lambda _: table[0], shape=(), dtype=float)})
        client.submit({"other": client.array("phi")})
        ranks.put(2)
        ranks.redistribute(1)
        ranks.put(1)
    assert values(published(job)["x"]) == [table[0]] * 3
    assert not job.aborted


def test_the_run_never_seems_to_end_and_keeps_its_steering_values(cluster, client, recipe):
    def is_ready():
        assert ranks.bridges[0].steering() == {"gain": 2.0}
        assert recipe.ending is None and client.status().run.state == "running"
        return all(bridge.wait_for_analysis(0) for bridge in ranks.bridges)

    with simulation(cluster) as ranks:
        ranks.put(2)
        client.steer("gain", 2.0)
        eventually(ranks.bridges[0].steering)
        ranks.redistribute(1)
        eventually(is_ready)


def test_the_dashboard_shows_one_run(cluster, client, recipe):
    with Monitor(client) as live, simulation(cluster) as ranks:
        client.submit({"peak": client.array("phi").max(axis=(1, 2))})
        ranks.put_all()
        eventually(lambda: [panel.step for panel in live.snapshot().panels] == [11] * (len(EXPECTED) + 1))
        eventually(lambda: live.snapshot().counts.accepted == len(PHI))
        for panel in live.snapshot().panels:
            assert live.sheet(panel.key, Viewpoint()).restarts == []
            assert live.sheet(panel.key, Viewpoint(4)).step == 4


def test_a_restart_finds_a_checkpoint_from_before_several_redistributions(cluster, recipe):
    with simulation(cluster) as ranks:
        ranks.put(5, checkpoint=3)
        for seed in range(1, 5):
            ranks.redistribute(seed)
            ranks.put(1)
    with simulation(cluster, first_step=4) as ranks:
        ranks.put(len(PHI) - 4)
    for name in EXPECTED:
        check_table(recipe.results(name, timeout=60).to_xarray(), name)


def test_a_recording_ends_with_the_whole_run(cluster, client, tmp_path):
    (path := tmp_path / "edge.py").write_text(
        "import tailrace\ndef analyses(arrays):\n    return {'mean': tailrace.time_average(arrays['phi'])}\n"
    )
    with Command("submit", cluster.address, path, "--keep", tmp_path / "kept") as command:
        command.line("Recording job")
        with simulation(cluster) as ranks:
            ranks.put_all()
        assert command.wait() == 0
    client.job("edge").cancel()
    check_table(tailrace.open_results(tmp_path / "kept")["mean"], "mean")


def test_other_labels_are_refused_but_coordinates_may_round_differently(cluster, client):
    radius = np.linspace(1, 2, 4)

    def arrays(**changes):
        labels = {"dims": ("r",), "coords": {"r": radius}, "units": {"r": "m"}} | changes
        return {"x": Block((4,), (0,), (4,), float, **labels)}

    with tailrace.Bridge(cluster.address, rank=0, size=1, arrays=arrays()) as bridge:
        x = client.array("x")
        job = client.submit({"moment": x * x.coords["r"]})
        assert bridge.wait_for_analysis(60)
        bridge.put({"x": np.ones(4)})
        for name, value in {"coords": {"r": 2 * radius}, "units": {"r": "cm"}, "moving": "r"}.items():
            bridge.redistribute(arrays(**{name: value}))
            with pytest.raises(ValueError, match=f"only the blocks, but the {name} of 'x'"):
                bridge.wait_for_analysis(60)
        bridge.redistribute(arrays(coords={"r": radius + 1e-15}))
        assert bridge.wait_for_analysis(60)
        bridge.put({"x": np.ones(4)})
    assert_allclose(values(published(job)["moment"]), [radius, radius])


@pytest.mark.parametrize(
    ("second", "message"),
    [
        (None, "rank 0 called redistribute before step 1, and rank 1 did not"),
        ({"x": Block((4,), (2,), (2,), float)}, "'x' on ranks 0, 1 overlap"),
        (
            {"x": Block((4,), (3,), (1,), float), "y": Block((), (), (), float)},
            "only the blocks, but 'y' is new",
        ),
    ],
)
def test_ranks_that_disagree_are_told_why(cluster, client, second, message):
    with ExitStack() as stack:
        halves = [{"x": Block((4,), (start,), (2,), float)} for start in (0, 2)]
        bridges = [
            stack.enter_context(tailrace.Bridge(cluster.address, rank=rank, size=2, arrays=arrays))
            for rank, arrays in enumerate(halves)
        ]
        job = client.submit({"sum": client.array("x").sum(axis=1)})
        assert all(bridge.wait_for_analysis(60) for bridge in bridges)
        for bridge in bridges:
            bridge.put({"x": np.ones(2)})
        bridges[0].redistribute({"x": Block((4,), (0,), (3,), float)})
        if second:
            bridges[1].redistribute(second)
        else:
            bridges[1].put({"x": np.ones(2)})
        with pytest.raises(ValueError, match=message):
            bridges[0].wait_for_analysis(60)
    assert [result.value for result in job.results("sum", timeout=60) if result.status == "ok"] == [4]
    eventually(lambda: client.status().waiting_for == "a simulation")


def test_a_map_of_a_column_of_particles_goes_on(cluster, client):
    with simulation(cluster) as ranks:
        doubled = client.array("e")["w"].map(lambda weights: 2 * weights, elementwise=True)
        job = client.submit({"charge": doubled.sum()})
        ranks.put_all()
    assert_allclose(values(published(job)["charge"]), 2 * PHI.sum(axis=(1, 2)))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 8024")
def test_a_large_lag_that_feeds_no_state_goes_on_after_a_redistribution(cluster, client):
    def growth(arrays):
        return {"growth": abs(arrays["u"] - arrays["u"].lag(1)).max(axis=1)}

    length = 1 << 18
    job = client.submit(growth)
    arrays = {"u": Block((length,), (0,), (length,), "float64")}
    with tailrace.Bridge(cluster.address, rank=0, size=1, arrays=arrays) as bridge:
        for step in range(4):
            if step == 2:
                bridge.redistribute(arrays)
            bridge.wait_for_analysis(60)
            bridge.put({"u": np.full(length, float(step))}).wait(60)
    statuses = list(job.results("growth", timeout=60).to_xarray().status.values)
    job.cancel()
    assert statuses == ["warmup", "ok", "ok", "ok"]
