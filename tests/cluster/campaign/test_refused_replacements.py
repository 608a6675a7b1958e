"""A job whose replacement is refused goes on, and so does its recording."""

from contextlib import suppress

import pytest

import tailrace
from tailrace.net.contact import log_folder
from tests.cluster.campaign.test_restored_recipes import RECIPE, STEPS, allocation, bridge_at, put
from tests.cluster.commands import Command, run
from tests.promises.harness.processes import paused
from tests.system import PATIENCE_S, eventually


@pytest.fixture
def path(tmp_path):
    (tmp_path / "edge.py").write_text(RECIPE)
    return tmp_path / "contact.json"


def replace_with_a_mistake(path):
    """Returns the command's exit code."""
    (mistake := path.with_name("mistake.py")).write_text(RECIPE.replace('"u"', '"mistyped"'))
    return run("submit", path, mistake, "--name", "edge", "--replace")[0]


def has_kept_the_mistake(path):
    with suppress(FileNotFoundError):
        return any(b"mistyped" in own.read_bytes() for own in log_folder(path).glob("recipes-*[0-9]"))
    return False


def first_run(path, client):
    with bridge_at(path, 0) as bridge:
        put(bridge, range(2), 1)
    eventually(lambda: client.status().run.state == "ended")


@pytest.mark.slow
def test_the_recorder_waits_for_the_old_recipe_to_take_the_run(path):
    recipe, kept, gate = (path.with_name(name) for name in ("edge.py", "kept", "gate"))
    waiting = f"    while os.path.exists({str(gate)!r}):\n        time.sleep(0.05)\n"
    recipe.write_text("import os, time\n" + RECIPE.replace("    return", waiting + "    return"))
    with allocation(path) as client:
        with Command("submit", path, recipe, "--keep", kept) as recorder:
            recorder.line("Recording job")
            first_run(path, client)
            assert recorder.wait() == 0
        with Command("submit", path, recipe, "--keep", kept) as recorder:
            recorder.line("Recording job")
            gate.touch()
            assert replace_with_a_mistake(path) == 0
            with bridge_at(path, 2) as bridge:
                assert "The command goes on" in recorder.line("is refused")
                gate.unlink()
                put(bridge, range(2, 4), 2)
            assert recorder.wait() == 0
    assert tailrace.open_results(kept)["sum"].value.sel(step=3).values[:4].tolist() == [1, 1, 2, 2]


@pytest.mark.slow
def test_the_recorder_writes_the_legs_after_the_one_in_which_a_replacement_was_refused(path):
    kept, arrays = path.with_name("kept"), {"u": tailrace.Block((STEPS,), (0,), (STEPS,), "float64")}
    # With this many analyses, the rows take longer than the last save does.
    many = "return {**{f'row {n}': arrays['u'] + n for n in range(12)}, "
    path.with_name("edge.py").write_text(RECIPE.replace("return {", many))
    with allocation(path), Command("submit", path, path.with_name("edge.py"), "--keep", kept) as recorder:
        recorder.line("Recording job")
        with bridge_at(path, 0) as bridge:
            put(bridge, range(2), 1)
            assert replace_with_a_mistake(path) == 1
            recorder.line("is refused")
            recorder.line("after step 1")
            with paused([recorder.process.pid]):
                for step in range(2, STEPS):
                    bridge.redistribute(arrays)
                    put(bridge, [step], 1)
                bridge.close()
        assert recorder.wait() == 0
    for rows in tailrace.open_results(kept).values():
        assert rows.status.values.tolist() == ["ok"] * STEPS


@pytest.mark.slow
def test_the_old_recipe_goes_on_although_the_cluster_was_replaced_before_the_refusal(path):
    with allocation(path) as client:
        assert run("submit", path, path.with_name("edge.py"))[0] == 0
        first_run(path, client)
        assert replace_with_a_mistake(path) == 0
        eventually(lambda: has_kept_the_mistake(path))
    with allocation(path) as client, bridge_at(path, 2) as bridge:
        put(bridge, [2], 1)
        assert [job.state for job in client.status().jobs] == ["refused", "running"]


@pytest.mark.slow
def test_it_does_so_too_if_a_recorder_wakes_the_replacement_on_the_new_cluster(path):
    kept, mistake = path.with_name("kept"), path.with_name("mistake.py")
    with allocation(path) as client:
        with Command("submit", path, path.with_name("edge.py"), "--keep", kept) as recorder:
            recorder.line("Recording job")
            first_run(path, client)
            assert recorder.wait() == 0
        mistake.write_text(RECIPE.replace('"u"', '"mistyped"'))
        with Command("submit", path, mistake, "--name", "edge", "--keep", kept, "--replace") as recorder:
            recorder.line("Recording job")
            eventually(lambda: has_kept_the_mistake(path))
    with (
        allocation(path) as client,
        Command("submit", path, mistake, "--name", "edge", "--keep", kept) as recorder,
    ):
        recorder.line("Recording job")
        with bridge_at(path, 2) as bridge:
            put(bridge, range(2, 4), 2)
        last = list(client.job("edge").latest().results("sum", timeout=PATIENCE_S))[-1]
    assert last.value[:4].tolist() == [1, 1, 2, 2]
