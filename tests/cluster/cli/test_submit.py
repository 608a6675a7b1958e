"""`tailrace submit`, `cancel` and `watch --on-alert`, as a user runs them."""

import json
import shlex

import numpy as np
import pytest

import tailrace
from tailrace.cli.recipe_file import load_recipe
from tests.cluster.campaigns import Simulation, check, killed_at, unbroken
from tests.cluster.commands import Command, one_rank, run
from tests.system import ROOT, eventually

RECIPE = """import tailrace
LEVEL = 5

def halve(block):
    return block / 2

def analyses(arrays):
    phi = arrays["phi"]
    return {"half": phi.map_blocks(halve).max(axis=(1, 2)), "$(high)": tailrace.alert(phi, above=LEVEL)}
"""


@pytest.fixture
def recipe(tmp_path):
    (path := tmp_path / "edge.py").write_text(RECIPE)
    return path


def recorded(directory):
    """The values of `half` by step."""
    data = tailrace.open_results(directory).get("half") if (directory / "recording.json").exists() else None
    return {} if data is None or "value" not in data else data.value.dropna("step").to_series().to_dict()


def test_a_recording_is_readable_during_the_run_and_whole_after_its_recorder_was_killed(
    cluster, client, recipe
):
    kept = recipe.parent / "kept"
    arguments, expected = ("submit", cluster.address, recipe, "--keep", kept), {}
    with Command(*arguments) as first, one_rank(cluster.address) as put:
        expected |= {put(2 * value): value for value in range(3)}
        assert eventually(lambda: recorded(kept) == expected)
        expected[put(6)] = 3
        first.process.kill()
        expected[put(8)] = 4
        second = Command(*arguments)
        assert second.line("Recording job 'edge'")
        last = put(10)
    with second:
        assert second.wait() == 0
    assert recorded(kept) == expected | {last: 5}
    alerts = tailrace.open_results(kept)["$(high)"]
    assert list(alerts.step) == list(range(last + 1))
    assert (int(alerts.fired.sum()), set(alerts.run.values)) == (3, {client.job("edge").run})
    client.job("edge").cancel()


def test_a_command_runs_once_for_each_new_alert_until_the_job_is_cancelled(cluster, client, recipe):
    log = recipe.parent / "alerts.log"
    with one_rank(cluster.address) as put:
        assert run("submit", cluster.address, recipe, "--name", "guard")[:2] == (0, "guard\n")
        history = [put(9), put(0)]
        eventually(lambda: client.status().jobs[-1].analyses[1].committed > history[-1])
        action = f"cat >> {shlex.quote(str(log))}; echo acted"
        with Command("watch", cluster.address, "guard", "--json", "--on-alert", action) as watch:
            assert watch.line("Waiting for results")
            steps = [put(value) for value in (6, 7, 0, 8, 8)]
            next(client.job("guard").results("$(high)", start=steps[-1]))
            assert run("cancel", cluster.address, "guard")[0] == 0
            assert watch.wait() == 0
    details = sorted(map(json.loads, log.read_text().splitlines()), key=lambda line: line["step"])
    assert [(line["step"], line["value"]["peak"]) for line in details] == [(steps[0], 6), (steps[3], 8)]
    assert all(json.loads(line)["job"] == "guard" for line in watch.out)
    code, _, err = run("watch", cluster.address, "guard", "--start", 0, "--on-alert", "exit 3")
    assert (code, err.count("exit code 3")) == (1, 3)


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("def analysis(arrays): ...", "must define a function `analyses"),
        ("import tailrace\nLEVEL = {}['high']", "edge.py, line 2: KeyError: 'high'"),
        ("def analyses(", "SyntaxError.*line 1"),
    ],
)
def test_a_mistake_in_the_file_is_named(recipe, monkeypatch, text, message):
    monkeypatch.syspath_prepend(recipe.parent)  # This restores the path afterwards.
    recipe.write_text(text)
    with pytest.raises(ValueError, match=message):
        load_recipe(recipe)


def test_a_recipe_may_use_its_neighbours_and_one_that_fails_on_the_run_says_where(cluster, client, recipe):
    (recipe.parent / "choices.py").write_text("def field(arrays):\n    return arrays['psi']\n")
    recipe.write_text("import choices\ndef analyses(arrays):\n    return {'all': choices.field(arrays)}\n")
    with one_rank(cluster.address):
        client.arrays()
        code, _, err = run("submit", cluster.address, recipe, "--name", "wrong")
        assert "Job wrong is refused: KeyError" in run("status", cluster.address)[1]
        client.job("wrong").cancel()
    assert code == 1
    assert "no array 'psi'; it has ['phi']" in err
    assert "choices.py, line 2" in err


def test_the_status_tells_of_a_refusal_only_until_a_later_submit_is_taken_on(cluster, client, recipe):
    def submit_reading(array):
        recipe.write_text(f"def analyses(arrays):\n    return {{'all': arrays[{array!r}]}}\n")
        code = run("submit", cluster.address, recipe, "--name", "edited", "--replace")[0]
        return code, "Job edited is refused" in run("status", cluster.address)[1]

    with one_rank(cluster.address):
        client.arrays()
        outcomes = [submit_reading(array) for array in ("psi", "phi", "psi", "phi")]
        client.job("edited").cancel()
    assert outcomes == [(1, True), (0, False)] * 2


def test_keep_carries_a_campaign_from_a_killed_cluster_to_another(cluster, client, recipe):
    recipe.write_text("from tests.cluster.campaigns import recipe\nanalyses = recipe()\n")
    kept = recipe.parent / "kept"

    def rows():
        return {name: len(data.step) for name, data in tailrace.open_results(kept).items()}

    with (
        tailrace.LocalCluster(workers=3) as first,
        Command("submit", first.address, recipe, "--keep", kept, env={"PYTHONPATH": str(ROOT)}) as command,
        killed_at(first.address, (2, 2), 0, 13),
    ):
        assert command.line("Saved the states after step 9")
        assert eventually(lambda: set(rows().values()) == {13})
    with Command("submit", cluster.address, recipe, "--keep", kept, env={"PYTHONPATH": str(ROOT)}) as command:
        assert command.line("Recording job")
        with Simulation(cluster.address, (3, 1), first_step=10) as simulation:
            simulation.put_until(16)
        assert command.wait() == 0
    client.job("edge").cancel()
    results = tailrace.open_results(kept)
    assert set(rows().values()) == {16}
    check("mean", range(16), results["mean"].value.values)
    for name in ("exact", "pod"):
        expected = [result.value.explained_variance for result in unbroken()[name][:16]]
        np.testing.assert_allclose(results[name].explained_variance, expected, rtol=1e-6, atol=1e-9)
    assert len(tailrace.open_results(kept, superseded=True)["pod"].row) == 13 + 6
