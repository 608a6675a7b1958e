"""Which programs may share an engine, and how an engine's time is divided among them."""

import dask.array as da
import numpy as np
import pytest

import tailrace
from tailrace.executor import own_modules, program
from tailrace.executor.engine import timesheets
from tailrace.executor.engine.timesheets import LONG_STEP_NS, Clocks, Timesheet
from tailrace.net.activity import Activity
from tests.unit.harness import Simulation

SIMULATION = Simulation({"x": np.ones((2, 8, 4), "f4")})
MS = 1_000_000


def double(block):
    return 2 * block


@pytest.mark.parametrize(
    ("analysis", "is_built_in"),
    [
        (lambda x: abs(tailrace.derivative(x)).max(axis=(1, 2)), True),
        (lambda x: tailrace.incremental_pca(x, 2, feature_axes=(2,)), True),
        (lambda x: tailrace.alert(x, above=3), True),
        (lambda x: tailrace.time_average(x).sum(axis=1), True),
        (lambda x: np.clip(abs(np.fft.rfft(np.gradient(x, axis=1))), 0, 1).mean(axis=1), True),
        (lambda x: x.map_blocks(double, dtype="f4"), False),
        (lambda x: x.map(double, elementwise=True), False),
        (lambda x: x.apply(double, shape=(8, 4), dtype="f4"), False),
        (lambda x: x.map(lambda step: da.linalg.norm(step)), False),
        (lambda x: tailrace.scan(lambda total, step: (total + step, total), 0.0, x.sum(axis=(1, 2))), False),
    ],
)
def test_only_a_program_without_any_of_an_analysts_code_is_built_in(analysis, is_built_in):
    assert SIMULATION.compile(analysis(SIMULATION["x"])).program.is_built_in == is_built_in


def test_a_built_in_program_installs_none_of_its_recipes_modules(monkeypatch):
    with own_modules.sent_along(own_modules.OwnModules({"halden": own_modules.ModuleText("halden.py", b"")})):
        compiled = SIMULATION.compile(SIMULATION["x"].sum(axis=1)).program
    monkeypatch.setattr(own_modules, "install", lambda _: pytest.fail("the modules were installed"))
    assert compiled.is_built_in
    assert list(program.load(compiled.pack(), [0]))


class Rounds:
    """An engine with two pipelines, and a clock that runs only during their turns."""

    def __init__(self, monkeypatch):
        self.now_ns, activity = 0, Activity()
        for clock in ("process_time_ns", "monotonic_ns"):
            monkeypatch.setattr(timesheets.time, clock, lambda: self.now_ns)
        self.accounts = [activity.account(seat) for seat in (1, 2)]
        self.sheets, self.clocks = [*map(Timesheet, self.accounts)], Clocks()

    def step(self, *turns_ns):
        """Returns whether each was too long."""
        self.clocks.begin_round(self.sheets)
        for sheet, turn_ns in zip(self.sheets, turns_ns, strict=True):
            self.now_ns += turn_ns
            self.clocks.end_turn(sheet)
            self.clocks.leave_round(sheet, 0)
        return [sheet.close(0, (0, 0)) for sheet in self.sheets]


def test_a_pipeline_pays_for_its_own_turns_and_waits_for_the_others(monkeypatch):
    rounds = Rounds(monkeypatch)
    for _ in range(3):
        rounds.step(2 * MS, 5 * MS)
    assert [account.cost_s() for account in rounds.accounts] == [0.002, 0.005]
    assert [account.step_times() for account in rounds.accounts] == [[0.002, 0, 0.002], [0.007, 0.002, 0.007]]
    assert rounds.accounts[1].work(None)[:2] == (3, 0.021)


def test_a_pipeline_is_too_long_after_two_long_steps_or_one_very_long_one(monkeypatch):
    rounds, long_ns = Rounds(monkeypatch), 2 * LONG_STEP_NS
    assert rounds.step(long_ns, MS) == [False, False]
    assert rounds.step(long_ns, long_ns) == [True, False]
    assert rounds.step(MS, MS) == [False, False]
    assert rounds.step(MS, 10 * long_ns) == [False, True]


@pytest.mark.parametrize(("rest_ns", "is_crowded"), [(0, True), (50 * MS, False)])
def test_an_engine_that_fills_a_core_sheds_its_costliest_pipeline(monkeypatch, rest_ns, is_crowded):
    rounds = Rounds(monkeypatch)
    for _ in range(50):
        rounds.now_ns += rest_ns
        rounds.step(20 * MS, 30 * MS)
    assert list(rounds.clocks.crowding()) == rounds.sheets[1:] * is_crowded


@pytest.mark.parametrize(("threads", "is_crowded"), [(1, True), (2, False)])
def test_scans_crowd_an_engine_only_if_they_find_no_work_for_a_second_thread(
    monkeypatch, threads, is_crowded
):
    rounds = Rounds(monkeypatch)
    monkeypatch.setattr(timesheets.time, "process_time_ns", lambda: threads * rounds.now_ns)
    rounds.now_ns += timesheets.CROWDED_NS
    rounds.clocks.end_scan(zip(rounds.sheets, (0.6, 0.4), strict=True))
    assert list(rounds.clocks.crowding()) == rounds.sheets[:1] * is_crowded


def test_work_between_rounds_is_charged_to_its_own_pipeline_alone(monkeypatch):
    rounds = Rounds(monkeypatch)
    for _ in range(3):
        rounds.now_ns += 8 * MS
        rounds.clocks.charge(rounds.sheets[1], 8 * MS, 0, 8 * MS)
        rounds.step(MS, MS)
    assert [account.cost_s() for account in rounds.accounts] == [0.001, 0.009]
    assert rounds.accounts[1].work(None).took_s == 0.03
