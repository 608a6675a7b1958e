"""Which job and worker are blamed for an overload, and whether the advice would help."""

import asyncio
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from tailrace.client.status.diagnosis import Measurements
from tailrace.client.status.survey import Survey
from tailrace.errors import ClusterError
from tailrace.protocol.control.jobs import Steps
from tailrace.protocol.control.placement import JobEntry, Member, Pipeline, Placement, Watermark
from tailrace.protocol.control.run_state import Cursor, RunState, Schedule
from tailrace.protocol.control.status import RunStatus, Silence, Status, WorkerStatus
from tailrace.protocol.state.legs import NO_LEG, Leg
from tailrace.protocol.wire.executor_stats import ExecutorStats, pack
from tailrace.protocol.wire.messages.reading import WorkerStats
from tests.unit.scheduler.test_budget import MB, placed

WORKERS, REACHED = 24, 100
QUICK = ExecutorStats(step_s=0.1, cpu_s=0.1, step_bytes=10, ranks=4)
SLOW = {"step_s": 3.0, "cpu_s": 3.0}
STARVED = {"step_s": 3.0, "core_wait_s": 2.9}
FULL_LINK = {"receiving_share": 1.0, "received_bytes_per_s": 1e6, "link_bytes_per_s": 1e6}
ALL, ONE, COORDINATOR = range(WORKERS), [7], [0]


def diagnose(where=(), executor=None, link=None, behind=5, period_s=1.0, stride=1, relieved=()):
    """Two jobs are equally far behind. The workers in `where` have other figures, for the second job."""
    pipelines = [Pipeline(number, "a", Steps(stride=stride), 0, coordinators=[0, 1]) for number in (1, 2)]
    jobs = [
        JobEntry(pipeline.id, name, Leg("run"), "running", 0, 0.0, [pipeline])
        for pipeline, name in zip(pipelines, ["first", "second"], strict=True)
    ]
    members = [Member(str(number), "tcp://host:1", f"cn{number}", 0, 0) for number in ALL]
    placement = Placement(members=members, primaries=[*ALL] * 4, run=Leg("run"), jobs=jobs)
    placement = replace(placement, speeds=[0.25 if worker in relieved else 1.0 for worker in ALL])
    cursor = Cursor(0, Watermark(REACHED - behind * stride))
    run_state = RunState(Schedule(reached=REACHED), cursors={1: cursor, 2: cursor})
    executors = {1: QUICK._replace(cpu_s=0.2, step_bytes=20), 2: QUICK}
    usual = WorkerStats(True, run_state, 0, 0, 0, 0, period_s=period_s, executors=pack(executors))
    odd = replace(usual, executors=pack(executors | {2: QUICK._replace(**executor or {})}), **link or {})
    return Measurements(placement, [odd if worker in where else usual for worker in ALL]).diagnose(run_state)


@pytest.mark.parametrize(
    ("where", "executor", "advice"),
    [
        (ALL, SLOW, "Add workers"),
        (ALL, STARVED, "Add workers"),
        (ALL, SLOW | {"ranks": 1}, "More workers would not help"),
        (COORDINATOR, SLOW, "More workers would not help"),
        (COORDINATOR, STARVED, "Give that worker more cores"),
        (ONE, STARVED, "Give that worker more cores"),
        (ONE, SLOW, "Speed it up, or thin the analysis to one step in 4."),
        (ONE, {"unfinished_s": 9.0}, "If it hangs"),
    ],
)
def test_slow_tasks_are_found_among_jobs_that_are_equally_far_behind(where, executor, advice):
    found = diagnose(where, executor)
    assert (found.job, found.worker) == ("second", f"cn{where[0]}:1")
    assert found.advice.startswith(advice)


def test_the_same_worker_is_named_while_all_are_about_as_slow(monkeypatch):
    monkeypatch.setitem(globals(), "QUICK", QUICK._replace(**SLOW))
    assert {diagnose([worker], {"step_s": 3.2}).worker for worker in (3, 7)} == {"cn0:1"}
    assert diagnose(ONE, {"step_s": 6.0}).worker == "cn7:1"


def test_a_worker_is_named_after_its_first_slow_step_if_the_analysis_is_behind():
    found = diagnose(ONE, {"last_step_s": 8.0}, behind=2, period_s=5.0)
    assert (found.job, found.worker, found.advice) == ("second", "cn7:1", "")
    assert "the last took 8.00 s on worker cn7:1" in found.finding
    assert diagnose(ONE, {"last_step_s": 8.0}, behind=1, period_s=5.0) is None
    assert diagnose(ONE, {"last_step_s": 4.5}, behind=2, period_s=5.0) is None


def test_a_relieved_worker_is_blamed_only_if_most_others_are_full():
    assert diagnose(ALL, SLOW, relieved=[3]).worker == "cn3:1"
    assert diagnose(ONE, SLOW, relieved=[3]).worker == "cn7:1"


def test_a_relieved_worker_is_named_even_once_nothing_is_behind():
    workers = [WorkerStatus(name, "", "", "serving", share=share) for name, share in (("a", 1), ("b", 0.25))]
    status = Status("healthy", 1, "", RunStatus("run", "running", 8, [], 9, 9, 0, 0.0), [], workers)
    assert status.overload[0] == "Slow or hung: worker b"
    assert replace(status, run=None).overload == []


def test_the_job_that_takes_a_starved_one_s_cores_is_named_too():
    assert "the costliest there is analysis 'a' of job 'first'" in diagnose(ONE, STARVED).finding


@pytest.mark.parametrize(
    ("where", "link", "advice"),
    [
        (ONE, FULL_LINK, "Check that link"),
        (ALL, FULL_LINK, "Add workers"),
        (ALL, FULL_LINK | {"link_bytes_per_s": 1e9}, "It could carry more"),
        (ALL, FULL_LINK | {"link_bytes_per_s": float("inf")}, "Read less"),
    ],
)
def test_a_busy_link_is_named_with_its_largest_reader(where, link, advice):
    found = diagnose(where, {"step_s": 0.9}, link)
    assert found.worker == f"cn{where[0]}:1" and found.advice.startswith(advice)
    assert found.job == "first" and "largest reader is analysis 'a' of job 'first'" in found.finding


@pytest.mark.parametrize(("step_bytes", "advice"), [(2e6, "Speed it up"), (4e6, "Check that link")])
def test_of_a_full_link_and_slow_tasks_the_slower_is_named(step_bytes, advice):
    assert diagnose(ONE, SLOW | {"step_bytes": step_bytes}, FULL_LINK).advice.startswith(advice)


def test_a_link_that_damages_every_try_is_not_called_slow():
    found = diagnose(ONE, link=FULL_LINK | {"garbled_ranks": [31, 55]})
    assert found.finding.endswith("damages every try from rank 31 and 1 more to worker cn7:1.")
    assert "cables" in found.advice


def test_a_long_backlog_is_reported_even_without_a_cause():
    found = diagnose(behind=50)
    assert "50 steps behind" in found.finding and (found.worker, found.advice) == ("", "")


@pytest.mark.parametrize("is_silent", [False, True])
def test_a_worker_that_was_found_dead_after_the_placement_degrades_nothing(is_silent):
    placement, _ = placed(limits=[1000 * MB] * 2, machines="bb")
    gone = replace(placement.members[0], id="gone", machine="a")
    silent = [Silence("worker", gone.name, 1.0)] * is_silent

    async def probe(address):
        raise ClusterError("no answer")

    async def describe_once(with_run_state):
        return SimpleNamespace(run_state=None, waiting_for="", absent=silent)

    placement = replace(placement, absent=[gone], run=NO_LEG)
    directory = SimpleNamespace(timeout_s=0, placement=placement, probe=probe, describe_once=describe_once)
    assert ("are silent" in asyncio.run(Survey(directory).status()).degradation) == is_silent


def test_an_analysis_that_keeps_up_is_not_reported():
    assert diagnose(behind=3) is None
    assert diagnose(behind=50, period_s=0.001) is None
    assert diagnose(ALL, SLOW, behind=2, stride=10) is None
