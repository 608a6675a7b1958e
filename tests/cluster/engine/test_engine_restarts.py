"""However a code with openPMD stops and restarts, its states hold each regular output once."""

import subprocess
from itertools import islice, repeat

import pytest

import tailrace
from tests.cluster.native import HERE
from tests.cluster.native.engine import RAISE, python_command, submitted
from tests.cluster.playing import published
from tests.system import PATIENCE_S


def recipe(arrays):
    return {"sum": tailrace.scan(lambda total, now: (total + now,) * 2, 0.0, arrays["rho"].mean(axis=1))}


STORIES = {
    "a stop between outputs": (50, [[0, 10, 20, 25], [30, 40]], range(0, 41, 10)),
    "two stops between the same outputs": (50, [[0, 10, 20, 25], [27], [30, 40]], range(0, 41, 10)),
    "two such stops that are repeated": (50, [[0, 10, 20, 25], [25, 27], [27, 30, 40]], range(0, 41, 10)),
    "a stop soon after a rollback": (40, [[25, 35, 45], [45, 47], [47, 55, 65]], range(25, 66, 10)),
    "a short run between two signals": (100, [[0, 10, 20, 25], [26, 27], [28, 30, 40]], range(0, 41, 10)),
    "a restart that begins with a signal": (40, [[25, 35, 45, 47], [49, 55, 65]], range(25, 66, 10)),
    "one regular output between stops": (100, [[25, 35, 37], [37, 45, 48], [48, 55, 65]], range(25, 66, 10)),
    "a short run that ends on the beat": (20, [[29, 39, 44], [44, 49], [49, 59, 69]], range(29, 70, 10)),
    "a checkpoint between outputs": (25, [[0, 10, 20, 30, 40], [30, 40]], range(0, 41, 10)),
    "a checkpoint out of turn": (100, [[0, 10, 20, 23, 30, 40], [30, 40]], range(0, 41, 10)),
    "the checkpoint before the last": (20, [[0, 10, 20, 30, 40, 50], [30, 40]], range(0, 41, 10)),
    "outputs that begin late": (100, [[35, 45, 55, 60], [65, 75]], range(35, 76, 10)),
    "a single late output": (100, [[35, 40], [45]], [35, 45]),
    "an irregular output that is repeated": (50, [[0, 10, 20, 25], [25, 30, 40]], range(0, 41, 10)),
    "the same off the multiples": (50, [[5, 15, 18], [18, 25, 35]], [5, 15, 25, 35]),
    "a stop soon after a checkpoint": (40, [[25, 35, 45, 47], [47, 55, 65, 68]], [25, 35, 45, 55, 65, 68]),
    "the same at a multiple": (40, [[25, 35, 45, 50], [50, 55, 65]], range(25, 66, 10)),
    "a signal soon after a checkpoint": (40, [[25, 35, 45, 47, 55], [47, 55, 65]], range(25, 66, 10)),
    "the first of two signals": (40, [[25, 35, 45, 47, 50, 55], [47, 55, 65]], range(25, 66, 10)),
    "a signal soon after a restart": (
        40,
        [[25, 35, 45, 47], [47, 48, 55, 65], [48, 55, 65]],
        range(25, 66, 10),
    ),
    "back to before a signal": (40, [[25, 35, 45, 47, 55], [45, 55]], [25, 35, 45, 55]),
    "the same with a new beat": (40, [[25, 35, 45, 47, 55], [50, 60]], [25, 35, 50, 60]),
    "new beats that repeat their stops": (
        100,
        [[0, 10, 20, 22], [22, 32, 42, 43], [43, 53]],
        [0, 10, 20, 22, 32, 42, 53],
    ),
    "a stop an interval before the first output": (100, [[25], [35, 45]], [35, 45]),
    "back to the checkpoint before that": (40, [[25, 35, 45, 47], [45, 55]], [25, 35, 45, 55]),
    "a repeated stop and a checkpoint": (50, [[0, 10, 20, 25], [25, 30, 36, 40]], range(0, 41, 10)),
    "stops an interval apart": (50, [[0, 10, 20, 25], [25, 30, 35], [35, 40, 50]], range(0, 51, 10)),
    "a checkpoint an interval after a stop": (50, [[0, 10, 20, 25], [25, 30, 35, 40]], range(0, 41, 10)),
    "a checkpoint at a multiple off the beat": (100, [[5, 10, 15, 25]], [5, 15, 25]),
    "an initial output off the beat": (50, [[0, 9, 19, 29]], [0, 9, 19, 29]),
    "a checkpoint early in a new beat": (50, [[0, 9, 14, 19, 29]], [0, 9, 19, 29]),
    "checkpoints around a new beat": (50, [[0, 3, 9, 12, 14, 19], [19, 29]], [0, 9, 19, 29]),
    "a stop early in a new beat": (50, [[0, 9, 14], [19, 29]], [0, 9, 19, 29]),
    "a pause early in a new beat": (100, [[0, 9, 14, 39, 49]], [0, 9, 39, 49]),
    "checkpoints that agree in a pause": (100, [[10, 33, 47, 53, 60]], [10, 60]),
    "a repeated stop at a multiple": (100, [[5, 15, 25, 30], [30, 35, 45]], range(5, 46, 10)),
    "a repeated output": (20, [[0, 10, 20, 30], [20, 30], [20, 30, 40]], range(0, 41, 10)),
    "a repeated last output": (100, [[0, 10, 20], [20], [20, 30], [30, 40]], range(0, 41, 10)),
    "a checkpoint's output after a stop": (30, [[0, 10, 20, 25], [30, 40]], range(0, 41, 10)),
    "a pause in the outputs": (70, [[10, 20, 60, 70, 80], [80, 90]], [10, 20, 60, 70, 80, 90]),
    "a checkpoint in a pause": (45, [[10, 20, 60, 70], [60, 70, 80]], [10, 20, 60, 70, 80]),
    "a last output after a pause": (50, [[40, 50, 100]], [40, 50, 100]),
    "a short restart with two beats": (40, [[9, 19, 29, 30], [30, 39, 40, 49, 54, 59]], range(9, 60, 10)),
    "a restart whose outputs fit several beats": (
        100,
        [[25, 35, 37], [37, 41, 42, 45, 48], [55]],
        [25, 35, 45, 55],
    ),
    "a restart at a multiple off the beat": (100, [[41, 51, 60], [60, 61, 64, 69], [71]], [41, 51, 61, 71]),
    "a short run between two outputs": (100, [[5, 15, 25], [25, 27, 30], [30, 35]], [5, 15, 25, 35]),
    "a stop in a pause": (100, [[10, 20, 57], [57, 60, 70]], [10, 20, 60, 70]),
    "a last output that is irregular": (50, [[0, 10, 14, 17]], [0, 10, 17]),
}
"""The interval of the checkpoints, the iterations of each run, and those that must count in the end."""
NEW_BEATS = {"the same with a new beat": [25, 50], "new beats that repeat their stops": [0, 32, 53]}
"""The `FirstOutput` of each run, where a code counts its outputs from its restart."""
WITH_TWO_PARENTS = {"a stop soon after a rollback"}
"""Either earlier run may have written the last one's checkpoint, so the analyst has the first forgotten."""


@pytest.mark.parametrize("story", STORIES)
def test_each_regular_output_counts_once(story, write, client):
    checkpoint_interval, runs, counted = STORIES[story]
    first_outputs = NEW_BEATS.get(story, repeat(counted[0] or counted[1]))
    with submitted(client, recipe, story.replace(" ", "-")) as job:
        for iterations, first_output in zip(runs, first_outputs, strict=False):
            if story in WITH_TWO_PARENTS and iterations is runs[-1]:
                job.forget(job.runs()[0].run)
            write(iterations, CheckpointInterval=checkpoint_interval, FirstOutput=first_output)
            results = [result for result in published(job.latest())["sum"] if result.status != "skipped"]
    assert results[-1].value == sum(counted)
    assert {result.status for result in results} == {"ok"}
    assert not any("left out" in result.reason for result in results)


def test_outputs_on_another_beat_are_refused_with_the_value_to_set(cluster, environment):
    parameters = {"Address": cluster.address, "Interval": 10, "FirstWait": 0, "StepWait": 0}
    command = [*python_command([HERE / "adios2_outputs.py"], 1, parameters | RAISE), "[0, 9, 19]"]
    ended = subprocess.run(command, env=environment, capture_output=True, text=True, timeout=PATIENCE_S)
    assert ended.returncode
    assert "set the parameter FirstOutput to 9" in ended.stderr


def test_an_output_after_a_pause_never_arrives_without_its_values(write, client):
    """No job reads the pause's first step, but one reads the step that the output turns out to be."""
    with submitted(client, lambda arrays: {"rho": arrays["rho"][::2].mean(axis=1)}, "pause") as job:
        write([0, 40, 50, 60])
        results = list(islice(job.results("rho", timeout=PATIENCE_S), 4))
    good = {result.step: result.value for result in results if result.status == "ok"}
    assert good == {step: 10 * step for step in {0, 6, *good}}


SIGNALLED = """
import json, sys, adios2
from adios2_outputs import write
adios = adios2.Adios()
for iteration in 25, 35, 45, 47:
    write(adios, json.loads(sys.argv[1]), iteration)
print("it has written", flush=True)
input()
"""


def test_a_run_that_is_killed_after_a_signalled_checkpoint_loses_no_output(
    write, cluster, client, environment
):
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    parameters = {"Address": cluster.address, "Interval": 10, "FirstOutput": 25, "CheckpointInterval": 40}
    command = python_command(["-B", "-c", SIGNALLED], 1, parameters)
    with submitted(client, recipe, "killed") as job:
        with subprocess.Popen(command, env=environment, cwd=HERE, **pipes) as program:
            try:
                assert program.stdout.readline()
                assert any(result.time == 45 for result in job.latest().results("sum", timeout=PATIENCE_S))
            finally:
                program.terminate()
        write([47, 55, 65], {"cells": 1}, FirstOutput=25, CheckpointInterval=40)
        assert published(job.latest())["sum"][-1].value == sum(range(25, 66, 10))


OUTLIVING = """
import gc, json, sys, time, adios2, tailrace
from adios2_outputs import write
adios, parameters, iterations = adios2.Adios(), json.loads(sys.argv[1]), json.loads(sys.argv[2])
for iteration in iterations[:-1]:
    write(adios, parameters, iteration)
print("one output is left", flush=True)
(bridge,) = [found for found in gc.get_objects() if issubclass(type(found), tailrace.Bridge)]
input()
while bridge.wait_for_analysis(0):
    time.sleep(0.05)
write(adios, parameters, iterations[-1])
"""


@pytest.mark.parametrize("iterations", [[25, 30, 40], [0, 9, 20], [25, 30], [0, 4]], ids=str)
def test_held_outputs_do_not_wait_for_a_cluster_that_has_ended(iterations, environment):
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    with tailrace.LocalCluster(workers=1) as cluster, tailrace.Client(cluster.address) as client:
        job = client.submit(recipe)
        parameters = {"Address": cluster.address, "Interval": 10, "FirstWait": 3600, "StepWait": 0}
        command = [*python_command(["-B", "-c", OUTLIVING], 1, parameters), str(iterations)]
        with subprocess.Popen(command, env=environment, cwd=HERE, **pipes) as program:
            try:
                assert program.stdout.readline()
                if iterations[0] == 0:  # Otherwise the program's exit would wait to deliver this step.
                    assert next(job.results("sum", timeout=PATIENCE_S)).status == "ok"
                cluster.close()
                program.communicate("\n", timeout=PATIENCE_S)
            finally:
                program.terminate()
    assert program.returncode == 0


@pytest.mark.parametrize("parameters", [{}, {"Moving": "z"}])
def test_an_axis_that_is_too_long_for_coordinates_goes_without_them(parameters, write, client):
    with submitted(client, lambda arrays: {"sum": arrays["rho"].sum("z")}, "long") as job:
        write([0, 10], {"cells": 40_000}, **parameters)
        assert [result.value for result in published(job.latest())["sum"]] == [0, 800_000]
