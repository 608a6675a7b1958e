"""What the ADIOS2 engine does so that it never costs a run, and so that an alert can end one."""

from concurrent.futures import ThreadPoolExecutor

import pytest

import tailrace
from tests.cluster import native
from tests.cluster.commands import run
from tests.cluster.native.engine import launch_command, submitted
from tests.cluster.playing import published, values
from tests.system import PATIENCE_S, eventually

STEPS = """
with adios2.Stream(io, "unused", "w") as stream:
    for step in range(4):
        stream.begin_step()
        stream.write("u", np.full(2, float(step)), [4], [2 * rank], [2])
        {}
        stream.end_step()
print("ended")
"""


def totals(arrays):
    sums = {name: arrays[name].sum(axis=1) for name in ("u", "v")}
    running = tailrace.scan(lambda total, now: (total + now,) * 2, 0.0, sums["u"])
    return sums | {"both": tailrace.time_average(sums["u"] + sums["v"]), "running": running}


@pytest.mark.parametrize(
    ("line", "served", "cause"),
    [
        ('stream.write("v", np.ones(1), [4], [rank], [1])', 0, "leave a gap"),
        ('step == 2 or stream.write("v", np.ones(2), [4], [2 * rank], [2])', 2, "blocks of 'v' have changed"),
    ],
    ids=["gap", "missing"],
)
def test_an_array_that_cannot_be_served_fails_only_its_own_analyses(
    line, served, cause, launch, client, cluster
):
    with submitted(client, totals, f"faulty-{served}") as job:
        results = {name: job.results(name, timeout=PATIENCE_S) for name in ("v", "both", "running")}
        ended = launch(STEPS.format(line), 2)
        assert (ended.returncode, ended.stdout.split()) == (0, ["ended"] * 2), ended.stderr
        found = {name: [next(own) for _ in range(4)] for name, own in results.items()}
    assert values(found["running"]) == [0, 4, 12, 24]
    for name in "v", "both":
        assert [result.status for result in found[name]] == ["ok"] * served + ["failed"] * (4 - served)
        assert cause in found[name][-1].reason
    assert ended.stderr.count("the array 'v' is not served") == 1
    assert cause in client.status().run.faults["v"]
    assert "Not served: 'v'" in run("status", cluster.address)[1]


def test_arrays_without_a_place_or_that_come_late_are_left_out_with_their_cause(launch, client):
    line = 'stream.write("v", np.ones(2), [], [], [2]); '
    line += 'step and stream.write("late", np.ones(1), [2], [rank], [1])'
    with (
        submitted(client, lambda arrays: {"u": arrays["u"].sum(axis=1)}, "others") as job,
        submitted(client, totals, "placeless") as refused,
    ):
        ended = launch(STEPS.format(line), 2)
        assert values(published(job.latest())["u"]) == [0, 4, 8, 12]
        with pytest.raises(tailrace.JobRefused, match="no global shape"):
            next(refused.results("v", timeout=PATIENCE_S))
    assert "'late' was not in the first step" in ended.stderr


def test_an_error_on_one_rank_ends_only_the_live_output(launch, client, tmp_path):
    program = """
with adios2.Stream(io, "unused", "w") as stream:
    for step in range(10**6):
        stream.begin_step()
        for name in "u" if (step, rank) == (2, 1) else "uv":
            stream.write(name, np.ones(2), [4], [2 * rank], [2])
        stream.end_step()
        if (step, rank) == (4, 1):
            open("dropped", "w").close()
        if os.path.exists("dropped") and (rank == 1 or os.path.exists("told")):
            break
        time.sleep(0.05)
"""
    with submitted(client, totals, "one-rank"), ThreadPoolExecutor() as threads:
        ending = threads.submit(launch, program, 2, StepWait=1)
        eventually(lambda: (tmp_path / "dropped").exists() and client.status().run.state == "aborted")
        (tmp_path / "told").touch()
        ended = ending.result()
    assert ended.returncode == 0, ended.stderr
    assert "the live output ends on rank 1" in ended.stderr
    assert "blocks of 'v' have changed" in client.status().run.reason


def test_a_wrong_parameter_costs_no_run_unless_errors_are_to_be_raised(launch):
    program = STEPS.format("pass") * 2
    dropped, raised = launch(program, Intervall=3), launch(program, Intervall=3, OnError="raise")
    assert (dropped.returncode, dropped.stderr.count("did you mean Interval")) == (0, 1)
    assert raised.returncode and "did you mean Interval" in raised.stderr


OUTPUTS = """
streams = {}
for name in "often", "seldom":
    own = adios.declare_io(name)
    own.set_engine("plugin")
    own.set_parameters(io.parameters() | {"Output": name})
    streams[name] = adios2.Stream(own, name, "w")
for iteration in range(4):
    for name in ["often", "seldom"] if iteration % 3 == 0 else ["often"]:
        streams[name].begin_step()
        streams[name].write("u", np.full(2, float(iteration)), [4], [2 * rank], [2])
        streams[name].end_step()
for stream in streams.values():
    stream.close()
"""


def sums(arrays):
    return {"u": arrays["u"].sum(axis=1)}


@pytest.mark.parametrize("writers", [[0], [0, 1]])
def test_a_single_value_that_no_job_reads_may_go_missing(writers, launch, client):
    with submitted(client, sums, f"once-{len(writers)}") as job:
        ended = launch(STEPS.format(f'step or rank not in {writers} or stream.write("nx", np.array(4))'), 2)
        assert values(published(job.latest())["u"]) == [0, 4, 8, 12]
    assert "the array 'nx' is not served" in ended.stderr


def test_a_static_array_that_is_too_large_costs_no_other(launch, client):
    line = 'step or [stream.write(f"s{n}", np.ones(n), [2 * n], [rank * n], [n]) for n in (2, 14_000_000)]'
    with submitted(client, lambda arrays: {"u": (arrays["u"] * arrays["s2"]).sum(axis=1)}, "large") as job:
        ended = launch(STEPS.format(line), 2, Static="s*")
        assert values(published(job.latest())["u"]) == [0, 4, 8, 12]
    assert "'s14000000' is not served: copying" in ended.stderr


def test_a_struct_is_passed_over(environment, cluster, client, tmp_path):
    with submitted(client, sums, "structs") as job:
        command = launch_command("structs", tmp_path, 1, {"Address": cluster.address})
        native.run(*command, env=environment, cwd=tmp_path)
        assert values(published(job.latest())["u"]) == [0, 1]


def test_the_first_processes_of_a_launch_form_a_run(launch, client):
    with submitted(client, sums, "first-two") as job:
        ended = launch("rank < 2 or sys.exit()" + STEPS.format("pass"), 3, Ranks=2)
        assert "tailrace" not in ended.stderr
        assert values(published(job.latest())["u"]) == [0, 4, 8, 12]


def test_a_pattern_in_particles_stands_for_each_group_that_fits(launch, client):
    line = '[stream.write(name, np.ones(2), [], [], [2]) for name in ("e1/x", "e2/v/x")]'

    def recipe(arrays):
        return {"rows": arrays["e1"]["x"].sum() + arrays["e2"]["v/x"].sum() + arrays["extra"].sum(axis=1)}

    with submitted(client, recipe, "patterns") as job:
        launch(
            STEPS.format(line + '; stream.write("extra", np.ones(1), [2], [rank], [1])'), 2, Particles="e*"
        )
        assert values(published(job.latest())["rows"]) == [10] * 4


def test_outputs_with_different_intervals_are_members_of_one_pool(launch):
    with tailrace.LocalPool(members=2, memory_limit="1GB") as local, tailrace.Pool(local.address) as pool:
        pool.submit(sums, "job")
        ended = launch('os.environ["TAILRACE_SIMULATION"] = "a"' + OUTPUTS, 2, Address=local.address)
        assert ended.returncode == 0, ended.stderr
        expected = {"a.often": [0, 4, 8, 12], "a.seldom": [0, 12, -1, -1]}
        eventually(
            lambda: (
                {own.member.item(): own.values.tolist() for own in pool.table("job", "u").value.fillna(-1)}
                == expected
            )
        )


def test_a_cluster_serves_the_first_output_and_points_to_the_pool(launch, client):
    with submitted(client, sums, "first-output") as job:
        ended = launch(OUTPUTS, 2)
        assert values(published(job.latest())["u"]) == [0, 4, 8, 12]
    assert ended.returncode == 0 and "tailrace pool" in ended.stderr


STOPPABLE = """
import signal
signals = []
{}signal.signal(signal.SIGUSR1, lambda *_: signals.append(1))
def write(stream, value):
    stream.begin_step()
    stream.write("u", np.full(2, float(value)), [4], [2 * rank], [2])
    stream.end_step()
with adios2.Stream(io, "unused", "w") as stream:
    for value in 0, 0, 1:
        assert not signals
        write(stream, value)
    while rank == 0 and {} and not signals:  # No further output is needed.
        time.sleep(0.01)
    write(stream, 1)
    write(stream, 1)
print(rank, len(signals))
"""


def stopping(name):
    return lambda arrays: {"stop": tailrace.steer(name, arrays["u"].max(axis=1) > 0.5)}


def test_a_true_stop_signals_rank_0_once_and_other_names_are_refused(launch, client):
    with submitted(client, stopping("stop"), "stop"), submitted(client, stopping("drive"), "drive") as other:
        ended = launch(STOPPABLE.format("", True), 2, StopSignal="USR1")
        with pytest.raises(tailrace.JobRefused, match="'drive' would reach nobody"):
            next(other.results("stop", timeout=PATIENCE_S))
    assert sorted(ended.stdout.splitlines()) == ["0 1", "1 0"], ended.stderr


def test_a_stop_needs_a_signal_that_the_program_handles(launch, client):
    with submitted(client, stopping("stop"), "unheard") as job:
        with submitted(client, sums, "beside"):
            launch(STOPPABLE.format("", False), 2).check_returncode()
        with pytest.raises(tailrace.JobRefused, match="only with the parameter StopSignal"):
            next(job.results("stop", timeout=PATIENCE_S))
        ended = launch(STOPPABLE.format("# ", False), 2, StopSignal="USR1", StepWait=0, FirstWait=0)
    assert ended.returncode == 0 and "no handler for SIGUSR1" in ended.stderr


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 8606")
def test_a_missing_single_value_fails_only_the_analysis_that_reads_it(launch, client):
    with submitted(client, lambda arrays: sums(arrays) | {"nx": arrays["nx"]}, "read-once") as job:
        launch(STEPS.format('step or stream.write("nx", np.array(4))'), 2).check_returncode()
        assert [own.value for own in published(job.latest())["u"]] == [0, 4, 8, 12]
