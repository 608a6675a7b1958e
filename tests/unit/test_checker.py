"""The judge passes an honest record, and names the broken promise in each doctored one."""

import copy
import functools
import random
import subprocess
import sys
import threading
from contextlib import nullcontext
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace
from sklearn.decomposition import PCA

import tailrace
from tests.checker import logs, sums
from tests.checker.field import PSI, THRESHOLD, Field, time_of
from tests.checker.judge import Load, RunningSum, judge, judge_loads
from tests.checker.models import COMPONENTS, POD_THIN, models_of, whole_points
from tests.checker.ranks import Stopwatch, hold_the_gil
from tests.checker.records import Closed, Excuses, Got, Put, RankLog, Reading, Record, Visit
from tests.promises.harness import chain
from tests.promises.harness.restarting import arrays_of, field

FIELD = Field(size=5, chunk_bytes=1024)
STEPS = 12
SKIPPED = (3, 4)
HEAVY_RANK = slice(FIELD.starts[1], FIELD.starts[2])


def answers(used):
    """Each analysis' value after the given (step, array) pairs, by NumPy and scikit-learn."""
    arrays = np.array([array for _, array in used], float)
    now, times = arrays[-1], [time_of(step) for step, _ in used]
    pca = PCA(COMPONENTS, svd_solver="full").fit(np.concatenate(arrays))
    names = ("components", "explained_variance", "explained_variance_ratio", "mean")
    singular = np.linalg.svdvals((arrays - arrays.mean(axis=0)).reshape(len(used), -1))
    return {
        "total": int(arrays.sum()),
        "carried": int(arrays.sum(axis=(0, 2)) @ (np.arange(len(now)) % 251 + 1)),
        "rate": float(abs(now - arrays[-2]).sum() / (times[-1] - times[-2])) if len(used) > 1 else None,
        "alert": {
            "fired": bool(now.max() > THRESHOLD),
            "count": int((now > THRESHOLD).sum()),
            "peak": float(now.max()),
            "index": [int(at) for at in np.unravel_index(now.argmax(), now.shape)],
        },
        "modes": {name: getattr(pca, f"{name}_").tolist() for name in names} | {"n_samples": pca.n_samples_},
        "whole": {
            "explained_variance": (singular[:COMPONENTS] ** 2 / max(1, len(used) - 1)).tolist(),
            "mean": arrays.mean(axis=0)[whole_points(len(now))].tolist(),
            "n_samples": len(used),
            "dropped": 0.0,
        },
    }


def record_of(received=FIELD.assembled, lost=None):
    """The record of a cluster that computes on `received(step)`, and restarts its state after step `lost`."""
    ranks = [
        RankLog(rank, [], Closed(STEPS - len(SKIPPED), len(SKIPPED), []), FIELD.nbytes(rank))
        for rank in range(FIELD.size)
    ]
    readings = {name: Reading(name) for name in models_of(FIELD) if name not in ("slow", "summed")}
    used = []
    for step in range(STEPS):
        verdict = "skipped" if step in SKIPPED else "accepted"
        for log in ranks:
            nbytes = log.contracted_bytes * (verdict == "accepted")
            log.puts.append(Put(step, time_of(step), verdict if step % 2 else "pending", verdict, nbytes))
        if step in SKIPPED or step == lost:
            used = [] if step == lost else used
            for reading in readings.values():
                reading.results.append(Got(step, None, "lost" if step == lost else "skipped"))
            continue
        used.append((step, received(step)))
        for name, value in answers(used).items():
            readings[name].results.append(
                Got(step, time_of(step), "warmup" if value is None else "ok", value)
            )
    return Record(ranks, list(readings.values()))


def broken(record, **excuses):
    return {violation.promise for violation in judge(record, models_of(FIELD), Excuses(**excuses))}


def test_an_honest_record_passes():
    record = record_of()
    assert {got.value["fired"] for got in record.readings[3].results if got.value} == {True, False}
    assert not broken(record)


@pytest.mark.parametrize(
    "mangle",
    [lambda chunk: 0 * chunk, lambda chunk: 2 * chunk, lambda _: FIELD.assembled(5)[HEAVY_RANK]],
    ids=["lost", "doubled", "stale"],
)
def test_one_wrong_chunk_shows_at_its_step(mangle):
    def received(step):
        whole = FIELD.assembled(step)
        if step == 6:
            whole[HEAVY_RANK] = mangle(whole[HEAVY_RANK])
        return whole

    violations = judge(record_of(received), models_of(FIELD))
    assert min(violation.step for violation in violations) == 6
    caught = {v.what.split(":")[0] for v in violations if v.step == 6 and v.promise == "saved"}
    assert caught >= {"total", "carried", "rate", "modes"}


def test_chunks_that_swap_places_show_in_the_chunked_state():
    violations = judge(record_of(lambda step: np.roll(FIELD.assembled(step), 32, axis=0)), models_of(FIELD))
    assert {violation.what.split(":")[0] for violation in violations} == {"carried", "alert", "whole"}


def result(analysis, at, /, **changes):
    def doctor(record):
        results = next(reading for reading in record.readings if reading.analysis == analysis).results
        results[at] = replace(results[at], **changes)

    return doctor


def put(at, /, **changes):
    def doctor(record):
        record.ranks[2].puts[at] = replace(record.ranks[2].puts[at], **changes)

    return doctor


def alerts(record):
    return record.readings[3].results


def second_reader_differs(record):
    record.readings += [
        Reading(
            "other", [Got(s, got.time, got.status, got.value and n) for s, got in enumerate(alerts(record))]
        )
        for n in (1, 2)
    ]


def rank_stops_early(record):
    record.ranks[2].puts.pop()
    record.ranks[2].closed = Closed(STEPS - len(SKIPPED) - 1, len(SKIPPED), [])


def step_left_pending(named):
    def doctor(record):
        put(10, final="pending")(record)
        record.ranks[2].closed = Closed(STEPS - len(SKIPPED) - 1, len(SKIPPED), named)

    return doctor


DOCTORED = {
    "accepted step dropped": ("saved", lambda record: alerts(record).pop(6)),
    "first step dropped": ("saved", lambda record: alerts(record).pop(0)),
    "last step dropped": ("saved", lambda record: alerts(record).pop()),
    "accepted step skipped": ("saved", result("alert", 6, status="skipped", value=None)),
    "accepted step lost": ("saved", result("alert", 6, status="lost", value=None)),
    "accepted step failed": ("saved", result("alert", 6, status="failed", value=None, reason="why")),
    "accepted taken back": ("saved", put(3, returned="accepted")),
    "pending step unnamed": ("saved", step_left_pending([])),
    "step undelivered": ("saved", step_left_pending([10])),
    "derivative restarts": ("saved", result("rate", 5, status="warmup", value=None)),
    "alert miscounts": ("saved", lambda record: alerts(record)[6].value.update(count=10**6)),
    "repeat": ("whole", lambda record: alerts(record).insert(6, copy.copy(alerts(record)[6]))),
    "disorder": ("whole", lambda record: alerts(record).insert(5, alerts(record).pop(6))),
    "skip dropped": ("whole", lambda record: alerts(record).pop(3)),
    "result changes": ("whole", second_reader_differs),
    "wrong time": ("whole", result("alert", 6, time=0.0)),
    "value on a skip": ("whole", result("alert", 3, value=1)),
    "step nobody put": ("whole", lambda record: alerts(record).append(Got(STEPS, None, "skipped"))),
    "half-put step computed": ("whole", rank_stops_early),
    "no end": ("whole", lambda record: setattr(record.readings[0], "ended", False)),
    "long put": ("bounded", put(6, stall_s=0.21)),
    "put needs fresh memory": ("bounded", put(6, fresh_pages=1100)),
    "ranks disagree": ("bounded", put(4, final="accepted")),
    "skip not shown": ("bounded", result("alert", 3, status="lost")),
    "summary miscounts": ("bounded", lambda record: setattr(record.ranks[0], "closed", Closed(STEPS, 0, []))),
    "long close": (
        "bounded",
        lambda record: setattr(record.ranks[0], "closed", Closed(10, 2, [], took_s=31)),
    ),
    "too many bytes": ("contracted", put(6, nbytes=1028)),
    "too few bytes": ("contracted", put(6, nbytes=1020)),
}


@pytest.mark.parametrize("case", DOCTORED)
def test_a_doctored_record_breaks_its_promise(case):
    promise, doctor = DOCTORED[case]
    record = record_of()
    doctor(record)
    assert promise in broken(record)


def test_only_the_measured_wait_for_a_core_is_excused_and_only_on_request():
    record = record_of()
    put(6, stall_s=1.0, queued_s=0.9)(record)
    assert broken(record) == {"bounded"} and not broken(record, queueing=True)
    put(6, queued_s=0.7)(record)
    assert broken(record, queueing=True) == {"bounded"}


def test_a_summary_alone_is_enough_only_for_a_step_that_only_an_alert_used():
    record = record_of()
    record.ranks[2].may_send_summary_alone = True
    put(6, nbytes=40)(record)
    assert broken(record) == {"contracted"}
    record.readings = [record.readings[3]]
    assert not broken(record)
    put(6, nbytes=0)(record)
    assert broken(record) == {"contracted"}


def with_neighbour(priority, reason="overload", skipping="neighbour"):
    """Beside the main job, a copy of its alert. One of the two skips a step that the ranks had accepted."""
    record = record_of()
    neighbour = Reading("neighbour", list(alerts(record)), priority=priority)
    record.readings = [record.readings[3], neighbour]
    result(skipping, 6, status="skipped", value=None, reason=reason)(record)
    return record


def test_only_a_lower_job_may_skip_a_step_that_another_gets():
    assert not broken(with_neighbour(-1))
    assert not broken(with_neighbour(1, skipping="alert"))
    assert broken(with_neighbour(0)) == broken(with_neighbour(1)) == {"saved", "bounded"}
    nobody = with_neighbour(-1)
    result("alert", 6, status="skipped", value=None)(nobody)
    assert sum(violation.promise == "saved" for violation in judge(nobody, {})) == 2


def test_only_an_analysis_that_hangs_may_be_suspended():
    hung = frozenset({"neighbour"})
    assert not broken(with_neighbour(0, "suspended"), suspended=hung)
    assert broken(with_neighbour(0, "suspended")) and broken(with_neighbour(0), suspended=hung)


@pytest.mark.parametrize(("last_step", "promises"), [(6, set()), (5, {"contracted"})])
def test_a_cancelled_job_has_no_part_in_the_steps_after_the_one_named(tmp_path, last_step, promises):
    first = int(FIELD.starts[2])
    spec = sums.Sum((first, first + 8, 2), "psi")
    visit = Visit("v", spec, began_at=0, ended_at=9, cancelled=True, last_step=last_step)
    sending = record_of()
    put(6, nbytes=FIELD.nbytes(2) + 64)(sending)
    assert broken_by_visit(tmp_path / "sent", sending, visit, []) == promises
    assert broken_by_visit(tmp_path / "used", record_of(), visit, results_of(spec, [0, 3, 6])) == promises


def test_state_may_restart_only_at_an_excused_loss():
    assert broken(record_of(lost=7)) == {"saved"}
    assert not broken(record_of(lost=7), lost=True)
    unannounced = record_of(lost=7)
    result("total", 7, status="failed", reason="why")(unannounced)
    assert broken(unannounced, lost=True, failed=frozenset({"total"})) == {"saved"}


def test_a_derivative_may_read_a_lost_step_but_a_sum_may_not_count_it():
    for analysis, promises in (("rate", set()), ("total", {"saved"})):
        record = record_of()
        result(analysis, 7, status="lost", value=None)(record)
        assert broken(record, lost=True) == promises


def test_a_step_that_a_dead_rank_never_finished_may_be_lost():
    record = record_of(lost=STEPS - 1)
    record.ranks[2].puts.pop()
    record.ranks[2].closed = None
    assert not broken(record)


def test_a_pod_may_fall_short_only_by_what_it_dropped():
    model, arrays = models_of(replace(FIELD, extras=True))["pod"], [FIELD.assembled(n) for n in range(STEPS)]
    state = functools.reduce(model.advance, range(STEPS), model.initial)

    def objection(arrays, share=1.0, dropped=0.0):
        pca = PCA(COMPONENTS, svd_solver="full").fit(np.array(arrays, float).reshape(STEPS, -1))
        value = {
            "n_samples": STEPS,
            "mean": pca.mean_.reshape(FIELD.shape)[::POD_THIN].ravel(),
            "explained_variance": share * pca.explained_variance_,
            "explained_variance_ratio": share * pca.explained_variance_ratio_,
            "dropped": dropped,
        }
        return model.objection(state, Got(STEPS - 1, 0, "ok", value))

    assert not objection(arrays) and not objection(arrays, 0.9, dropped=0.1)
    assert objection(arrays, 0.9) and objection(arrays, 1.1, dropped=0.1)
    arrays[6][HEAVY_RANK] = arrays[5][HEAVY_RANK]
    assert objection(arrays, dropped=1.0)


def test_scheduler_load_may_not_grow():
    small = Load(ranks=8, workers=2, messages=6, bytes=500)
    assert not judge_loads([small, Load(128, 8, 6.5, 540)])
    assert [violation.promise for violation in judge_loads([Load(128, 8, 6, 2000), small])] == ["quiet"]


def write_ranks(record, directory):
    for log in record.ranks:
        file = logs.Log(directory / f"machine{log.rank}" / f"ranks-{log.rank}.jsonl")
        file.write(logs.Began(FIELD, [log.rank], 0.2))
        file.write(logs.Puts([(log.rank, replace(put, final=put.returned)) for put in log.puts]))
        file.write(logs.Puts([(log.rank, put) for put in log.puts if put.returned == "pending"]))
        file.write(logs.Ended(log.rank, log.closed))


def results_of(spec, steps):
    """A passing job's results by NumPy."""
    mesh = np.concatenate([FIELD.pattern[:rows] + 1 for rows in FIELD.rows])
    total, results = 0, []
    for step in steps:
        values = FIELD.assembled(step).astype(int) * (mesh if spec.meshed else 1)
        lines = (values[PSI] if spec.array == "psi" else values)[slice(*spec.rows)].sum(axis=1)
        if step in SKIPPED:
            results.append(Got(step, None, "skipped"))
        else:
            total += int(lines @ (np.arange(len(lines)) % sums.WEIGHTS + 1))
            results.append(Got(step, time_of(step), "ok", total))
    return results


def broken_by_visit(directory, record, visit, *passes):
    write_ranks(record, directory)
    logs.Log(directory / "visitor-0.jsonl").write(logs.Visited(visit))
    for number, results in enumerate(passes, 1):
        file = logs.Log(directory / f"read{number}-{visit.name}.jsonl")
        for got in results:
            file.write(logs.Read(visit.name, got))
        file.write(logs.Read(visit.name, ended=True))
    field, loaded = logs.load([directory])
    return {violation.promise for violation in judge(loaded, models_of(field, loaded.visits))}


@pytest.mark.parametrize("seed", range(12))
def test_a_passing_job_answers_for_its_own_steps(tmp_path, seed):
    spec = sums.draw(random.Random(seed), FIELD.shape[0])
    visit, results = Visit("v", spec, 0, cancelled=True), results_of(spec, range(0, 9, spec.stride))
    assert not broken_by_visit(tmp_path / "honest", record_of(), visit, results, results)
    assert broken_by_visit(tmp_path / "shrunk", record_of(), visit, results, results[:-1]) == {"saved"}
    results[-1].value += 1
    assert broken_by_visit(tmp_path / "wrong", record_of(), visit, results) == {"saved"}


@pytest.mark.parametrize(("early", "promises"), [(0, {"whole"}), (2, {"whole"}), (3, set())])
def test_a_step_needs_rank_0_and_the_ranks_that_its_analysis_reads(tmp_path, early, promises):
    record, first = record_of(), int(FIELD.starts[2])
    record.ranks[early].puts.pop()
    record.ranks[early].closed = Closed(STEPS - len(SKIPPED) - 1, len(SKIPPED), [])
    spec = sums.Sum((first, first + 8, 1))
    assert broken_by_visit(tmp_path, record, Visit("v", spec, 0), results_of(spec, range(STEPS))) == promises


def test_only_a_cancelled_job_may_stop_early(tmp_path):
    spec = sums.Sum((0, 40, 1))
    results = results_of(spec, range(2, 8))
    assert not broken_by_visit(
        tmp_path / "cancelled", record_of(), Visit("v", spec, 0, cancelled=True), results
    )
    assert broken_by_visit(tmp_path / "running", record_of(), Visit("v", spec, 0), results) == {"saved"}


@pytest.mark.parametrize(
    ("step", "added", "put_at", "promises"),
    [(6, 64, 5, set()), (6, 68, 5, {"contracted"}), (7, 64, 5, {"contracted"}), (6, 64, 30, {"contracted"})],
    ids=["honest", "too much", "wrong step", "long after the job"],
)
def test_a_passing_job_widens_the_contract_for_a_while(tmp_path, step, added, put_at, promises):
    record, first = record_of(), int(FIELD.starts[2])
    put(step, nbytes=FIELD.nbytes(2) + added, started_at=put_at)(record)
    visit = Visit("v", sums.Sum((first, first + 8, 2), "psi"), began_at=1, ended_at=9, cancelled=True)
    assert broken_by_visit(tmp_path, record, visit, []) == promises


def test_the_command_joins_logs_from_several_machines(tmp_path, pytestconfig):
    record = record_of()
    write_ranks(record, tmp_path)
    for reading in record.readings:
        file = logs.Log(tmp_path / "analyst" / f"live-{reading.analysis}.jsonl")
        for got in reading.results:
            file.write(logs.Read(reading.analysis, got))
        file.write(logs.Read(reading.analysis, ended=True))
    assert logs.load([tmp_path])[1].ranks == record.ranks

    def command():
        line = [sys.executable, "-m", "tests.checker", "judge", tmp_path]
        return subprocess.run(line, cwd=pytestconfig.rootpath, capture_output=True, text=True)

    assert (honest := command()).returncode == 0 and "saved: kept" in honest.stdout
    file.write(logs.Read(reading.analysis, reading.results[-1], ended=True))
    assert (repeated := command()).returncode == 1 and "whole: BROKEN" in repeated.stdout


def reading_of(record, analysis):
    return next(reading for reading in record.readings if reading.analysis == analysis)


def test_a_step_that_all_of_an_analysis_ranks_delivered_may_not_be_lost():
    record = record_of(lost=STEPS - 1)
    record.ranks[2].puts.pop()
    record.ranks[2].closed = None
    record.readings = [reading_of(record, "total")]
    for ranks, promises in ({2}, set()), ({1}, {"saved"}):
        model = models_of(FIELD)["total"]._replace(ranks=frozenset(ranks))
        assert {violation.promise for violation in judge(record, {"total": model})} == promises


@pytest.mark.parametrize(
    ("since", "reason", "promises"),
    [
        (8, "starts afresh", set()),
        (8, "", {"continuous"}),
        (0, "", {"saved"}),
        (7, "starts afresh", {"continuous"}),
    ],
)
def test_a_state_that_restarts_after_a_loss_must_say_so(since, reason, promises):
    record = record_of(lost=7)
    for got in (result for result in reading_of(record, "total").results if result.status == "ok"):
        got.since, got.reason = 0 if got.step < 8 else since, reason if got.step == 8 else ""
    assert broken(record, lost=True) == promises


@pytest.mark.parametrize("is_doubled", [False, True])
def test_the_values_after_missed_results_are_checked(is_doubled):
    record = record_of(lambda step: FIELD.assembled(step) * (2 if is_doubled and step == 5 else 1))
    record.readings = [total := reading_of(record, "total")]
    total.missed, total.results[2:7] = list(range(2, 7)), []
    assert broken(record) == ({"saved"} if is_doubled else set())


def test_a_skip_for_the_sake_of_a_lower_priority_or_a_suspended_analysis_breaks_promise_6():
    record, behind = record_of(), "overload: analysis 'total' of job 'main' is behind"
    result("alert", 4, reason=behind)(record)
    assert not broken(record)
    reading_of(record, "alert").priority = 1
    assert broken(record) == {"apart"}
    reading_of(record, "alert").priority = 0
    for step in SKIPPED:
        result("total", step, reason="suspended: it hangs")(record)
    assert broken(record) == {"apart"}
    assert broken(record, awake={"total": {3, 5}, "alert": {4}}) == {"apart"}
    assert not broken(record, awake={"total": {4}})


def test_a_step_without_a_value_may_not_claim_another_first_step():
    record = record_of()
    result("total", 4, since=2)(record)
    assert broken(record) == {"continuous"}


@pytest.mark.parametrize(
    ("lost", "has_died", "told", "is_excused"),
    [
        (10, True, "pending", True),
        (None, True, "pending", False),
        (10, False, "pending", False),
        (10, True, "accepted", False),
    ],
)
def test_only_a_step_that_was_lost_with_a_dead_rank_may_be_left_behind(lost, has_died, told, is_excused):
    record = record_of(lost=lost)
    step_left_pending([10])(record)
    other = record.ranks[3]
    other.puts[10] = replace(other.puts[10], returned="pending", final=told)
    other.closed = None if has_died else record.ranks[2].closed
    objections = [violation.what for violation in judge(record, {})]
    assert ("rank 2 left [10] behind" not in objections) == is_excused


@pytest.mark.parametrize(("ranks", "is_excused"), [({0, 1}, True), ({2}, False), (None, False)])
def test_such_a_step_may_have_been_used_only_by_analyses_of_other_ranks(ranks, is_excused):
    record = record_of(lost=10)
    step_left_pending([10])(record)
    record.ranks[3].puts[10] = replace(record.ranks[3].puts[10], returned="pending", final="pending")
    record.ranks[3].closed = None
    record.readings.append(Reading("corner", [Got(10, time_of(10), "ok", 1)], start=10, stop=11))
    objections = [own.what for own in judge(record, {"corner": RunningSum(lambda _: 1, ranks=ranks)})]
    assert ("rank 2 left [10] behind" not in objections) == is_excused


CHAIN_STEPS = [(0, step) for step in range(6)]


@pytest.fixture(scope="module")
def results():
    arrays, times = (
        arrays_of(np.stack([field(*step) for step in CHAIN_STEPS])),
        [time_of(s) for _, s in CHAIN_STEPS],
    )
    main, guard = (
        tailrace.evaluate(make(), arrays, time=times) for make in (chain.make_recipe, chain.make_guard)
    )
    return {**main, **guard}


@pytest.mark.parametrize("analysis", [*chain.STATEFUL, "window", "leased"])
def test_a_state_fits_its_own_history_alone(results, analysis):
    value = results[analysis][-1].value
    assert chain.is_right(analysis, value, CHAIN_STEPS)
    for in_place_of_step_2 in ([], [(1, 2), (0, 2)], [(1, 2)]):
        assert not chain.is_right(analysis, value, [*CHAIN_STEPS[:2], *in_place_of_step_2, *CHAIN_STEPS[3:]])


def test_a_line_that_is_finished_between_two_reads_is_left_for_the_next_time(tmp_path):
    """The checker reads logs that other processes are still writing."""
    logs.Log(path := tmp_path / "log").write(entry := logs.Read("rate"))
    line = path.read_bytes()
    growing = SimpleNamespace(open=lambda mode: nullcontext([line, line[:3], line[3:]]))
    assert list(logs.entries(growing)) == [entry]


def test_the_stopwatch_gives_no_other_thread_the_gil():
    """It would take the time to get the GIL back for part of the call's wait for a core."""
    interval_s, gate, turns = sys.getswitchinterval(), threading.Lock(), []

    def rival():
        with gate:
            turns.append("rival")

    gate.acquire()
    (thread := threading.Thread(target=rival)).start()
    sys.setswitchinterval(60)
    try:
        gate.release()
        for _ in range(200):
            with Stopwatch():
                hold_the_gil(0.0001)
        turns.append("caller")
    finally:
        sys.setswitchinterval(interval_s)
    thread.join()
    assert turns == ["caller", "rival"]
