"""The ADIOS2 engine holds a program only where its user has asked for that."""

import time
from concurrent.futures import ThreadPoolExecutor
from itertools import islice

import pytest

from tests.cluster.native import HERE
from tests.cluster.native.engine import submitted
from tests.system import PATIENCE_S

PLAIN = """
with adios2.Stream(io, "unused", "w") as stream:
    for names in ["rho", "v", "clock"], {}:
        stream.begin_step()
        for name in names:
            stream.write(name, np.ones(1), [1], [0], [1])
        stream.end_step()
"""
PAUSE = f"""
sys.dont_write_bytecode = True
sys.path.append({str(HERE)!r})
from adios2_outputs import write
for iteration in 0, 50:
    write(adios, io.parameters() | {{"Interval": "10"}}, iteration)
"""
GONE_ON = """
print(os.path.exists("impatient"))
open("gone-on", "w").close()
"""


def slow_recipe(tmp_path, has_state=True):
    def behind(total, rho):
        """It ends its first step once the program has gone on, or else notes that it has given up."""
        for _ in range(10 * PATIENCE_S // 3):
            if (tmp_path / "gone-on").exists() or (tmp_path / "impatient").exists():
                break
            time.sleep(0.1)
        else:
            (tmp_path / "impatient").touch()
        return total, rho.max()

    def recipe(arrays):
        if not has_state:
            return {"slow": arrays["rho"].apply(lambda rho: behind(0, rho)[1], shape=(), dtype=float)}
        return {"slow": arrays["rho"].apply(behind, shape=(), dtype=float, state=0.0)}

    return recipe


@pytest.mark.parametrize(
    "program",
    [PAUSE, PLAIN.format(["rho", "clock"]), PLAIN.format(["rho", "v"])],
    ids=["a pause", "a missing array", "an error"],
)
def test_the_program_goes_on_while_an_analysis_is_behind(program, launch, client, tmp_path):
    with submitted(client, slow_recipe(tmp_path), f"behind-{len(program)}") as job:
        results = job.results("slow", timeout=PATIENCE_S)
        ended = launch(program + GONE_ON, StepWait=0, Time="clock")
        assert (ended.returncode, ended.stdout.split()) == (0, ["False"]), ended.stderr
        assert next(results).status == "ok"


def peaks(arrays):
    return {"peak": arrays["rho"].max(axis=1)}


def test_so_it_does_at_a_later_pause_while_only_a_higher_priority_has_caught_up(launch, client, tmp_path):
    program = PAUSE.replace("0, 50:", "0, *range(50, 150, 10), 200:\n    time.sleep(0.2)")
    higher = client.submit(peaks, name="higher", priority=1)
    try:
        with submitted(client, slow_recipe(tmp_path), "lower"):
            ended = launch("import time" + program + GONE_ON, StepWait=0)
    finally:
        higher.cancel()
    assert (ended.returncode, ended.stdout.split()) == (0, ["False"]), ended.stderr


def test_and_at_a_later_pause_while_an_analysis_without_state_is_a_leg_behind(launch, client, tmp_path):
    """The job starts in the second leg, where it has nothing to do."""
    program = PAUSE.replace("0, 50:", "0, 50, 100:\n    time.sleep(2 * (iteration == 100))")
    with submitted(client, slow_recipe(tmp_path, has_state=False), "stateless"):
        ended = launch(program + GONE_ON, StepWait=0)
    assert (ended.returncode, ended.stdout.split()) == (0, ["False"]), ended.stderr


def test_an_analysis_that_keeps_up_gets_the_output_after_each_pause(launch, client):
    """With this `PutTimeout` it keeps up on any machine."""
    with submitted(client, peaks, "quick") as job:
        results = job.results("peak", timeout=PATIENCE_S)
        launch(PAUSE.replace("0, 50", "0, 30, 60"), StepWait=0, PutTimeout=PATIENCE_S).check_returncode()
        found = [*islice(results, 7)]
    assert [(result.step, result.value) for result in found[::3]] == [(0, 0), (3, 30), (6, 60)]


DRIFTING = f"""
sys.dont_write_bytecode = True
sys.path.append({str(HERE)!r})
from adios2_outputs import write
def output(iteration, **parameters):
    write(adios, io.parameters() | {{"Interval": "10"}} | parameters, iteration)
def await_file(name):
    while not os.path.exists(name):
        time.sleep(0.01)
"""


def test_the_steps_that_a_late_rank_has_yet_to_put_are_no_backlog(launch, client, tmp_path):
    """Rank 1 puts the step before the pause only once rank 0 has been at the pause for over `PutTimeout`."""
    program = """
output(0)
await_file("analysed")
if rank:
    await_file("at-the-pause")
    time.sleep(5)
output(10)
open("at-the-pause", "w").close()
output(50)
"""
    with submitted(client, peaks, "drifting") as job, ThreadPoolExecutor() as pool:
        results = job.results("peak", timeout=PATIENCE_S)
        ended = pool.submit(launch, DRIFTING + program, 2, StepWait=0, PutTimeout=4)
        found = [next(results)]
        (tmp_path / "analysed").touch()
        ended.result().check_returncode()
        found += islice(results, 5)
    assert [result.value for result in found if result.status == "ok"] == [0, 10, 50]


@pytest.mark.parametrize("early_rank", ["pauses again", pytest.param("exits", marks=pytest.mark.slow)])
def test_a_late_rank_does_not_wait_for_a_leg_that_another_has_left(early_rank, launch, client, tmp_path):
    """Rank 0 meets a backlog at the pause. That is done when rank 1 comes, which then has `FirstWait`."""
    program = f"""
exits = {early_rank == "exits"}
if rank == 0:
    open("pid", "w").write(str(os.getpid()))
    for iteration in (0, 50) if exits else (0, 50, 100):
        output(iteration)
    open("gone-on", "w").close()
    exits or await_file("done")
else:
    output(0, PutTimeout="{PATIENCE_S / 3}")
    await_file("gone-on")
    while exits and os.path.exists("/proc/" + open("pid").read()):
        time.sleep(0.01)
    began = time.monotonic()
    output(50)
    print(time.monotonic() - began)
    exits or output(100)
    open("done", "w").close()
"""
    with submitted(client, slow_recipe(tmp_path), early_rank.replace(" ", "-")):
        ended = launch(DRIFTING + program, 2, StepWait=0, FirstWait=PATIENCE_S)
    assert ended.returncode == 0 and float(ended.stdout) < PATIENCE_S, ended.stderr
