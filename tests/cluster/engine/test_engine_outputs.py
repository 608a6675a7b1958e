"""Steps and arrays belong to the output that wrote them, however a program opens and closes its files."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import tailrace
from tests.cluster.native.engine import submitted
from tests.cluster.playing import published, values
from tests.system import PATIENCE_S

WRITE = """
def new_io(name, **parameters):
    own = adios.declare_io(name)
    own.set_engine("plugin")
    own.set_parameters(io.parameters() | parameters)
    return own
def write(stream, value, **more):
    stream.begin_step()
    for name, number in {"u": value, **more}.items():
        stream.write(name, np.full(2, float(number)), [4], [2 * rank], [2])
    stream.end_step()
"""


def peaks(arrays):
    return {"peak": arrays["u"].max(axis=1)}


@pytest.mark.parametrize(
    ("second", "peak"), [('"./first"', 6), ('"second"', 1), ('os.chdir("case") or "first"', 1)]
)
def test_a_static_array_passes_only_to_the_same_file(second, peak, launch, client):
    program = f"""
os.makedirs("case", exist_ok=True)
with adios2.Stream(io, "first", "a") as stream:
    write(stream, 1, wall=5), write(stream, 1)
with adios2.Stream(io, {second}, "a") as stream:
    write(stream, 1), write(stream, 1)
"""

    def recipe(arrays):
        return {"peak": (arrays["u"] + arrays.get("wall", 0)).max(axis=1)}

    with submitted(client, recipe, f"static-{len(second)}") as job:
        results = job.results("peak", timeout=PATIENCE_S)
        launch(WRITE + program, 2, Static="wall").check_returncode()
        assert [next(results).value for _ in range(4)] == [6, 6, peak, peak]


SIDE_BY_SIDE = """
with adios2.Stream(io, "fields", "w") as fields, adios2.Stream({}, "means", "w") as means:
    for step in range(3):
        write(fields, step), write(means, 100)
"""
IN_TURNS = """
other = new_io("other")
for step in range(3):
    for own, name, value in (io, "fields", step), (other, "means", 100):
        with adios2.Stream(own, name, "a") as stream:
            write(stream, value)
"""


@pytest.mark.parametrize(
    "program",
    [SIDE_BY_SIDE.format('new_io("other")'), SIDE_BY_SIDE.format("io"), IN_TURNS],
    ids=["two IOs", "one IO", "in turns"],
)
def test_a_second_output_is_refused_and_spoils_no_step_of_the_first(program, launch, client):
    with submitted(client, peaks, f"second-{len(program)}") as job:
        ended = launch(WRITE + program, 2)
        assert values(published(job.latest())["peak"]) == [0, 1, 2]
    assert ended.returncode == 0 and ended.stderr.count("its own name in Output") == 2


@pytest.mark.parametrize(
    ("steps", "output", "numbers"), [(1, "one", [0, 1]), (2, "one", [0, 1, 2, 3]), (2, "", [0, 1, 0, 1])]
)
def test_a_new_io_goes_on_from_the_last_only_under_its_name(steps, output, numbers, launch, client):
    program = f"""
for name in "ab":
    with adios2.Stream(new_io(name), name, "w") as stream:
        for step in range({steps}):
            write(stream, 7)
"""
    with submitted(client, peaks, f"new-io-{steps}{output}") as job:
        results = job.results("peak", timeout=PATIENCE_S)
        launch(WRITE + program, 2, Output=output).check_returncode()
        assert [next(results).step for _ in numbers] == numbers


@pytest.mark.parametrize("files", [[[0, 1, 2, 3], [2, 3]], [[0], [1], [2], [3], [2], [3]]], ids=str)
def test_a_new_first_step_is_believed(files, launch, client):
    program = f"""
for steps in {files}:
    io.set_parameter("FirstStep", str(steps[0]))
    with adios2.Stream(io, "unused", "w") as stream:
        for step in steps:
            write(stream, step)
"""

    def recipe(arrays):
        return {"count": tailrace.scan(lambda count, _: (count + 1,) * 2, 0, arrays["u"].max(axis=1))}

    with submitted(client, recipe, f"rollback-{len(files)}") as job:
        results = job.results("count", timeout=PATIENCE_S)
        launch(WRITE + program, 2, CheckpointInterval=4, FirstCheckpoint=1).check_returncode()
        found = [(result.step, result.value) for result in (next(results) for _ in range(6))]
    assert found == [(step, step + 1) for step in (0, 1, 2, 3, 2, 3)]


FILES = """
u = io.define_variable("u", np.zeros(2), [4], [2 * rank], [2])
for file in range(5):
    with io.open(str(file), Mode.Write) as engine:
        is_odd = file == {odd}
        if {begins} and not is_odd:
            engine.begin_step()
        start, count = (0, 4 * (rank == 0)) if is_odd and {moves} else (2 * rank, 2)
        u.set_selection([[start], [count]])
        if rank == 0 or not is_odd or {puts_empty}:
            engine.put(u, np.full(count, float(file)), Mode.Sync)
"""


def halves(arrays):
    return {"halves": arrays["u"][:, ::2]}


@pytest.mark.parametrize("odd", [0, 2])
def test_an_empty_block_makes_a_file_a_step(odd, launch, client):
    program = FILES.format(odd=odd, begins=False, moves=True, puts_empty=True)
    with submitted(client, halves, f"empty-block-{odd}") as job:
        results = job.results("halves", timeout=PATIENCE_S)
        launch(program, 2, RedistributeInterval=1).check_returncode()
        assert [next(results).value.tolist() for _ in range(5)] == [[file] * 2 for file in range(5)]


@pytest.mark.parametrize("odd", [0, 2])
@pytest.mark.parametrize("moves", [False, True])
@pytest.mark.parametrize("begins", [False, True])
def test_a_file_that_is_a_step_only_on_some_ranks_joins_no_two_outputs(odd, moves, begins, launch, client):
    program = FILES.format(odd=odd, begins=begins, moves=moves, puts_empty=False)
    with submitted(client, halves, f"blank-{odd}-{moves}-{begins}") as job:
        ended = launch(program, 2, **({"RedistributeInterval": 1} if moves else {}))
        assert ended.returncode == 0 and "call BeginStep and EndStep on all ranks" in ended.stderr
        if odd:
            found = published(job.latest())["halves"]
            assert all(
                result.value.tolist() == [result.step] * 2 for result in found if result.status == "ok"
            )


def test_a_stop_reaches_a_program_that_has_closed_its_file_and_comes_once(launch, client):
    program = """
import signal
signals = []
signal.signal(signal.SIGUSR1, lambda *_: signals.append(1))
for opening in range(3):
    with adios2.Stream(io, "unused", "a") as stream:
        write(stream, opening), write(stream, opening)
    while rank == 0 and opening == 1 and not signals:
        time.sleep(0.01)
print(rank, len(signals))
"""

    def recipe(arrays):
        return {"stop": tailrace.steer("stop", arrays["u"].max(axis=1) > 0.5)}

    with submitted(client, recipe, "reopened-stop") as job:
        ended = launch(WRITE + program, 2, StopSignal="USR1")
        published(job.latest())
        assert job.latest().ending == "closed"
    assert sorted(ended.stdout.splitlines()) == ["0 1", "1 0"], ended.stderr


def test_a_stop_that_is_true_on_one_step_of_a_backlog_reaches_the_program(launch, client, tmp_path):
    program = f"""
import signal
signals = []
signal.signal(signal.SIGUSR1, lambda *_: signals.append(1))
with adios2.Stream(io, "unused", "w") as stream:
    for value in 0, 1, 2:
        write(stream, value)
    open("written", "w").close()
    deadline = time.monotonic() + {PATIENCE_S} / 3
    while rank == 0 and not signals and time.monotonic() < deadline:
        time.sleep(0.01)
print(rank, len(signals))
"""

    def is_blown_up(u):
        while not (tmp_path / "written").exists():
            time.sleep(0.01)
        return u.max() == 1

    def recipe(arrays):
        return {"stop": tailrace.steer("stop", arrays["u"].apply(is_blown_up, shape=(), dtype=bool))}

    with submitted(client, recipe, "brief-stop"):
        ended = launch(WRITE + program, 2, StopSignal="USR1")
    assert sorted(ended.stdout.splitlines()) == ["0 1", "1 0"], ended.stderr


@pytest.mark.parametrize(("first_step", "signals"), [(None, "1"), (1, "0")], ids=["going on", "rollback"])
def test_a_stop_that_comes_after_the_next_run_has_begun_reaches_the_program(
    first_step, signals, launch, client, tmp_path
):
    """The second run's steps fail, so the latest value is the first run's. A rollback leaves that behind."""
    program = f"""
import signal
signals = []
signal.signal(signal.SIGUSR1, lambda *_: signals.append(1))
with adios2.Stream(io, "unused", "a") as stream:
    write(stream, 0), write(stream, 1)
io.set_parameter("FirstWait", "0")
if {first_step}:
    io.set_parameter("FirstStep", "{first_step}")
with adios2.Stream(io, "unused", "a") as stream:
    write(stream, -1)
    open("reopened", "w").close()
    while not os.path.exists("analysed") or (rank == 0 and len(signals) < {signals}):
        time.sleep(0.01)
    for step in range(20):
        write(stream, -1)
        time.sleep(0.01)
print(rank, len(signals))
"""

    def late(u):
        assert u.max() >= 0
        while u.max() and not (tmp_path / "reopened").exists():
            time.sleep(0.01)
        return u.max()

    def recipe(arrays):
        return {"stop": tailrace.steer("stop", arrays["u"].apply(late, shape=(), dtype=float))}

    def await_the_stop(job):
        assert any(result.value for result in job.results("stop", timeout=PATIENCE_S))
        (tmp_path / "analysed").touch()

    with submitted(client, recipe, f"late-stop-{signals}") as job, ThreadPoolExecutor() as pool:
        waiting = pool.submit(await_the_stop, job)
        ended = launch(WRITE + program, 2, StopSignal="USR1")
        waiting.result()
    assert sorted(ended.stdout.splitlines()) == [f"0 {signals}", "1 0"], ended.stderr


@pytest.mark.parametrize(("output", "found"), [("", [0, 100]), ("one", [0, 100, 1, 100, 2, 100])])
def test_an_append_to_a_file_that_was_left_needs_a_stated_output(output, found, launch, client):
    with submitted(client, peaks, f"left-file-{output}") as job:
        ended = launch(WRITE + IN_TURNS.replace('new_io("other")', "io"), 2, Output=output)
        assert values(published(job.latest())["peak"]) == found
        assert job.latest().ending == ("unconfirmed" if output else "aborted")
    assert ended.returncode == 0 and ended.stderr.count("may be two outputs") == (0 if output else 2)


@pytest.mark.parametrize("files", [[[0, 1, 2], [1, 2], [1, 2]], [[0], [1], [1]]], ids=str)
def test_a_program_that_changes_its_first_step_is_refused_if_it_repeats_one(files, launch, client):
    program = f"""
for steps in {files}:
    io.set_parameter("FirstStep", str(steps[0]))
    with adios2.Stream(io, "unused", "w") as stream:
        for step in steps:
            write(stream, step)
"""
    with submitted(client, peaks, f"repeated-{len(files[0])}"):
        ended = launch(WRITE + program, 2)
    assert ended.returncode == 0 and ended.stderr.count("FirstStep is still 1") == 2


@pytest.mark.parametrize(("steps", "errors"), [([0, 1, 2, 3, 4, 5], 0), ([0, 1, 2, 3, 0, 0], 2)], ids=str)
def test_an_append_repeats_its_files_first_step_unless_the_program_has_gone_back(
    steps, errors, launch, client
):
    program = f"""
for step in {steps}:
    io.set_parameter("FirstStep", str(step - step % 3))
    with adios2.Stream(io, str(step // 3), "a") as stream:
        write(stream, step)
"""
    with submitted(client, peaks, f"appended-{errors}") as job:
        ended = launch(WRITE + program, 2, Output="one")
        assert errors or values(published(job.latest())["peak"]) == steps
    assert ended.returncode == 0 and ended.stderr.count("FirstStep is still") == errors


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 8610")
def test_two_files_that_one_io_appends_to_in_turns_are_not_one_run(launch, client):
    with submitted(client, peaks, "one-io-in-turns") as job:
        launch(WRITE + IN_TURNS.replace('new_io("other")', "io"), 2).check_returncode()
        assert 100 not in values(published(job.latest())["peak"])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 8611")
def test_a_rollback_to_a_first_step_that_has_never_changed_is_believed(launch, client):
    program = """
for steps in [1, 2], [1, 2]:
    io.set_parameter("FirstStep", str(steps[0]))
    with adios2.Stream(io, "unused", "w") as stream:
        for step in steps:
            write(stream, step)
"""
    with submitted(client, peaks, "second-rollback") as job:
        launch(WRITE + program, 2).check_returncode()
        assert [result.step for result in published(job.latest())["peak"]] == [1, 2]


def test_one_rank_may_state_the_units_of_a_column_for_all(launch, client):
    program = """
if rank == 0:
    io.define_attribute("e/x/units", "m")
with adios2.Stream(io, "unused", "w") as stream:
    stream.write("e/x", np.ones(2), [4], [2 * rank], [2])
"""
    with submitted(client, lambda arrays: {"sum": arrays["e"]["x"].sum()}, "column-units") as job:
        assert "disagree" not in launch(program, 2, Particles="e").stderr
        assert values(published(job.latest())["sum"]) == [4]


@pytest.mark.parametrize(
    ("timeless", "rates", "mean"),
    [(0, [None, None, None, 1, 1, 1], 103), (2, [None, 1, None, None, 1, 1], 102.5)],
)
def test_a_step_without_a_time_spoils_no_derivative_and_no_average(timeless, rates, mean, launch, client):
    program = f"""
with adios2.Stream(io, "unused", "w") as stream:
    for step in range(6):
        stream.begin_step()
        stream.write("u", np.full(2, 100.0 + step), [4], [2 * rank], [2])
        if step != {timeless}:
            stream.write("time", 100.0 + step)
        stream.end_step()
"""

    def recipe(arrays):
        return {
            "rate": tailrace.derivative(arrays["u"])[:, 0],
            "mean": tailrace.time_average(arrays["u"][:, 0]),
        }

    with submitted(client, recipe, f"timeless-{timeless}") as job:
        launch(program, 2).check_returncode()
        results = published(job.latest())
    assert [result.value for result in results["rate"]] == rates
    assert results["mean"][-1].value == pytest.approx(mean)


@pytest.mark.parametrize("has_times", [True, False], ids=["after true times", "after numbers"])
def test_a_restarts_first_step_without_a_time_goes_on_only_from_numbers(has_times, launch, client):
    program = f"""
first = int(io.parameters()["FirstStep"])
with adios2.Stream(io, "unused", "w") as stream:
    for step in range(first, first + 6):
        stream.begin_step()
        stream.write("u", np.full(2, now := {0.5 if has_times else 1.0} * step), [4], [2 * rank], [2])
        if {has_times} and step != 6:
            stream.write("time", now)
        stream.end_step()
"""

    def recipe(arrays):
        u = arrays["u"][:, 0]
        curvature = tailrace.derivative(u * u / 2, order=2)
        return {"rate": tailrace.derivative(u), "curvature": curvature, "mean": tailrace.time_average(u)}

    with submitted(client, recipe, f"restart-times-{has_times}") as job:
        for first_step in 0, 6:
            launch(program, 2, FirstStep=first_step).check_returncode()
        results = published(job.latest())
    for name in "rate", "curvature":
        slopes = [result.value for result in results[name] if result.status == "ok"]
        assert slopes == pytest.approx([1] * (len(slopes) if has_times else 6))
    assert results["rate"][-1].status == "ok"
    assert [result.since for result in results["mean"]] == ([6, *[7] * 5] if has_times else [0] * 6)
    assert results["mean"][0].value == pytest.approx(3)
