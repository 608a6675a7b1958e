"""What the ADIOS2 engine takes for a step, and what it does about one that is incomplete."""

from itertools import islice

import pytest

from tests.cluster.native.engine import RAISE, submitted
from tests.cluster.playing import published, values
from tests.system import PATIENCE_S


def peaks(arrays):
    return {"peak": arrays["u"].max(axis=1)}


def counts(arrays):
    return {"all": arrays["e"].count(), "some": arrays["e"][arrays["e"]["x"] > 3].count()}


@pytest.mark.parametrize(
    ("has_new_io", "mode", "border", "masses"),
    [
        (False, "a", 2, [2, 2, 2, 2]),
        (False, "w", 2, [2, 2, 4, 4]),
        (True, "a", 2, [2, 2, 4, 4]),
        (False, "a", 3, [2, 2, 2, 2]),
    ],
)
def test_a_static_array_passes_only_to_an_append_that_does_not_put_it_anew(
    has_new_io, mode, border, masses, launch, client
):
    program = f"""
for first, mode, border in (0, "w", 2), (2, {mode!r}, {border}):
    start, count = [(0, border), (border, 4 - border)][rank]
    if first and {has_new_io}:
        parameters, io = io.parameters(), (second := adios2.Adios()).declare_io("second")
        io.set_engine("plugin")
        io.set_parameters(parameters)
    with adios2.Stream(io, "other" if first and {has_new_io} else "unused", mode) as stream:
        for step in first, first + 1:
            stream.begin_step()
            if step == 0:
                stream.write("wall", np.ones(1), [2], [rank], [1])
            if (step, border, rank) == (2, 3, 0):
                stream.write("wall", np.ones(2), [2], [0], [2])
            stream.write("u", np.ones(count), [4], [start], [count])
            stream.end_step()
"""

    def recipe(arrays):
        return {"mass": arrays["u"].sum(axis=1) - (arrays["wall"].sum() if "wall" in arrays else 0)}

    with submitted(client, recipe, f"reopened-{border}-{mode}-{has_new_io}") as job:
        results = job.results("mass", timeout=PATIENCE_S)
        ended = launch(program, ranks=2, Static="wall")
        assert ended.returncode == 0, ended.stderr
        assert [next(results).value for _ in range(4)] == masses


def test_a_simulation_outlives_an_append_at_which_only_some_ranks_blocks_move(launch, client):
    program = """
for mode, edges in ("w", [0, 2, 4, 6]), ("a", [0, 2, 5, 6]):
    start, count = edges[rank], edges[rank + 1] - edges[rank]
    with adios2.Stream(io, "unused", mode) as stream:
        for step in range(2):
            stream.begin_step()
            for name in ["u", "wall"] if (mode, step) == ("w", 0) else ["u"]:
                stream.write(name, np.ones(count), [6], [start], [count])
            stream.end_step()
"""
    with submitted(client, lambda a: {"mass": (a["u"] * a["wall"]).sum(axis=1)}, "some-move") as job:
        results = job.results("mass", timeout=PATIENCE_S)
        ended = launch(program, ranks=3, Static="wall")
        assert ended.returncode == 0, ended.stderr
        assert [next(results).value for _ in range(4)] == [6] * 4


def test_a_large_buffer_may_be_reused_after_perform_data_write(launch, client):
    program = """
scratch = np.zeros(1 << 20)
with io.open("unused", Mode.Write) as engine:
    for name, scratch[:] in ("u", 1), ("v", 500):
        engine.put(io.define_variable(name, scratch, [1 << 20], [0], [1 << 20]), scratch, Mode.Deferred)
        engine.perform_data_write()
"""
    with submitted(client, peaks, "reused") as job:
        launch(program).check_returncode()
        assert values(published(job.latest())["peak"]) == [1]


@pytest.mark.parametrize(
    "ending",
    [
        "engine.end_step(); engine.flush()",
        "adios.flush_all(); engine.end_step()",
        "if engine.between_step_pairs(): engine.end_step(); assert not engine.between_step_pairs()",
    ],
    ids=["Flush", "FlushAll", "BetweenStepPairs"],
)
def test_a_program_may_flush_or_ask_whether_a_step_is_open(ending, launch, client):
    program = f"""
u = io.define_variable("u", np.ones(2), [2], [0], [2])
with io.open("unused", Mode.Write) as engine:
    for step in range(3):
        engine.begin_step()
        engine.put(u, np.full(2, float(step)), Mode.Sync)
        {ending}
"""
    with submitted(client, peaks, "ending") as job:
        ended = launch(program)
        assert ended.returncode == 0, ended.stderr
        assert values(published(job.latest())["peak"]) == [0, 1, 2]


@pytest.mark.parametrize(("mode", "dtype"), [("Sync", "f8"), ("Deferred", "i4")])
def test_a_put_opens_a_step(mode, dtype, launch, client):
    program = f"""
cells = np.ones(2, "{dtype}")
u = io.define_variable("u", cells, [2], [0], [2])
with io.open("unused", Mode.Write) as engine:
    for cells[:] in range(3):
        assert not engine.between_step_pairs()
        engine.put(u, cells, Mode.{mode})
        if engine.between_step_pairs():
            engine.end_step()
"""
    with submitted(client, peaks, "opening") as job:
        ended = launch(program)
        assert ended.returncode == 0, ended.stderr
        assert values(published(job.latest())["peak"]) == [0, 1, 2]


def test_a_file_is_a_step_even_for_a_rank_whose_puts_have_not_opened_one(launch, client):
    program = """
column = io.define_variable("e/x", np.ones(2), [], [], [2])
for step in range(3):
    with io.open("unused", Mode.Write) as engine:
        if (step, rank) != (1, 1):
            engine.put(column, np.ones(2), Mode.Sync)
        if engine.between_step_pairs():
            engine.end_step()
"""
    with submitted(client, counts, "unopened") as job:
        launch(program, 2, Particles="e").check_returncode()
        assert values(published(job.latest())["all"]) == [4, 2, 4]


ROWS = """
column = io.define_variable("e/x", np.ones(1), [6], [0], [0])
with io.open("unused", Mode.Write) as engine:
    for total, *spans in {}:
        engine.begin_step()
        if spans[rank]:  # The other ranks keep an outdated shape.
            start, stop = spans[rank]
            column.set_shape([total])
            column.set_selection([[start], [stop - start]])
            engine.put(column, np.arange(start, stop, 1.0), Mode.Sync)
        engine.end_step()
"""


def test_rows_that_do_not_make_up_the_global_shape_fail_their_step(launch, client):
    steps = [
        (6, (0, 2), (2, 6)),
        (6, None, None),
        (6, (0, 6), (0, 6)),
        (6, (0, 3), (2, 5)),
        (6, (0, 3), None),
        (9, None, (0, 9)),
        (0, (0, 0), None),
    ]
    with submitted(client, counts, "rows") as job:
        launch(ROWS.format(steps), 2, Particles="e").check_returncode()
        found = published(job.latest())
    assert [result.value for result in found["all"]] == [6, None, None, None, None, 9, 0]
    assert [result.value for result in found["some"]] == [2, None, None, None, None, 5, 0]
    assert all("rows of 'e'" in result.reason for result in found["all"][1:5])


def test_an_only_rank_that_leaves_out_its_particles_is_told(launch, tmp_path):
    steps, parameters = [(6, (0, 6)), (6, None)], {"FirstWait": 0, "StepWait": 0, "Particles": "e"}
    assert (
        "rows of 'e'"
        in launch(ROWS.format(steps), Address=tmp_path / "none.json", **parameters | RAISE).stderr
    )


@pytest.mark.parametrize("begin", ["engine.begin_step()", "pass"])
def test_an_empty_file_is_no_step(begin, launch, client):
    program = f"""
u = io.define_variable("u", np.ones(2), [4], [2 * rank], [2])
for step in range(3):
    if step != 1:
        io.open("unused", Mode.Write).close()
    with io.open("unused", Mode.Append) as engine:
        {begin}
        engine.put(u, np.full(2, float(step)), Mode.Sync)
"""
    with submitted(client, peaks, f"empty-{len(begin)}") as job:
        results = job.results("peak", timeout=PATIENCE_S)  # Without `BeginStep`, the steps lie in two legs.
        launch(program, 2).check_returncode()
        found = [*islice(results, 3)]
        assert values(found) == [result.step for result in found] == [0, 1, 2]
        assert published(job.latest())["peak"][-1].step == 2


TIMED = """
def timed_step(stream, length=2):
    began = time.monotonic()
    stream.begin_step()
    stream.write("u", np.ones(length), [4], [2 * rank], [length])
    stream.end_step()
    return time.monotonic() - began
"""


def test_without_a_cluster_only_the_first_file_waits(launch, tmp_path):
    program = """
for file in range(4):
    with adios2.Stream(io, f"unused{file}", "w") as stream:
        print(timed_step(stream) + timed_step(stream))
"""
    done = launch(TIMED + program, Address=tmp_path / "none.json", FirstWait=2, StepWait=0)
    first_s, *later_s = map(float, done.stdout.split())
    assert min(later_s) < 2 <= first_s


def test_a_rank_that_raises_costs_a_slower_one_no_earlier_step(launch, client):
    program = """
with adios2.Stream(io, "unused", "w") as stream:
    timed_step(stream)
    while rank == 1 and not os.path.exists("raising"):
        time.sleep(0.01)
    time.sleep(rank)  # Time for the failure to arrive, if it were sent at once.
    timed_step(stream)
    open("raising", "w").close()
    timed_step(stream, 1)
"""
    with submitted(client, peaks, "slower") as job:
        assert "blocks of 'u' have changed" in launch(TIMED + program, 2, **RAISE).stderr
        assert values(published(job.latest())["peak"]) == [1, 1]


def test_the_other_ranks_stop_waiting_for_one_that_has_raised(launch, client):
    program = """
with adios2.Stream(io, "unused", "w") as stream:
    timed_step(stream)
    if rank == 1:
        try:
            timed_step(stream, 1)
        except RuntimeError:
            sys.exit()
    while timed_step(stream) < 2:
        pass
    print(min(timed_step(stream) for _ in range(4)))
"""
    with submitted(client, peaks, "alone"):
        assert float(launch(TIMED + program, 2, StepWait=2, **RAISE).stdout) < 2
