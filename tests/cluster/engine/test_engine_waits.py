"""The ADIOS2 engine holds a program only where its user has asked for that."""

import time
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
