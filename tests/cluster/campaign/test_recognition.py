"""A definition has changed only if an input has, and its digest too."""

import os
import shutil

import numpy as np
import pytest

import tailrace
from tailrace.protocol.state import fresh_copies
from tests.cluster.batch_jobs import bridge_at, put, simulate
from tests.cluster.commands import Command, run
from tests.cluster.own_code_samples import LOOKUPS_FOLDER, RECIPE_FOLDER, RESTART, batch_job
from tests.reasons import without_parent
from tests.system import wait_to_join

RECIPE = '''import os
import numpy as np
import tailrace
from beside import GAIN

def table():
    """Its last bits depend on something that is no input, as they would on the processor."""
    os.umask(mask := os.umask(0))
    return np.tanh(np.linspace(0, 3, 999)) + 1e-14 * mask

TABLE = table()
FIELDS = list(set("abcdefghijklmnop"))

def analyses(arrays):
    u = arrays["u"][:, 0]
    each_step = lambda function: u.apply(function, shape=(), dtype=float)
    return {
        "top": tailrace.time_average(each_step(lambda x: TABLE.sum())) - LEVEL,
        "inside": tailrace.time_average(u + table().sum()) - LEVEL,
        "edited": tailrace.time_average(each_step(lambda x: GAIN * TABLE.sum())),
        "set": tailrace.time_average(each_step(lambda x: 1.0 * int("".join(FIELDS[:4]), 36))),
        "no_state": each_step(lambda x: TABLE.sum()),
    }
'''
SUM = """import time
from pathlib import Path
import numpy as np
import tailrace
%s
def analyses(arrays):
    now = arrays["u"].apply(lambda x: float(gain()), shape=(), dtype=float)
    return {"sum": tailrace.scan(lambda total, now: (total + now,) * 2, 0.0, now)}
"""
TRIED = """import numpy as np
np.random.rand(4)  # The next array gets its memory.
OPTIONS, WORK = {"gain": 5}, np.empty(4)

class Filter:
    calls = 0
    def run(self, x):
        self.calls += 1
        np.copyto(WORK[1:-1], x[0])
        return WORK[1] * OPTIONS["gain"]

f = Filter().run
"""


@pytest.fixture(autouse=True)
def without_jobs(client):
    yield
    for job in client.jobs():
        job.cancel()


@pytest.mark.slow
def test_another_processor_resets_no_state_and_an_edit_only_those_that_it_reaches(tmp_path, monkeypatch):
    monkeypatch.delenv("PYTHONHASHSEED", raising=False)
    for step, (level, gain) in enumerate([(0, 1), (0, 1), (5, 20)]):
        (tmp_path / "edge.py").write_text(f"{RECIPE}LEVEL = {level}")
        (tmp_path / "beside.py").write_text(f"GAIN = {gain}")
        mask = os.umask(step)
        try:
            batch_job(tmp_path, [step])
        finally:
            os.umask(mask)
    rows = tailrace.open_results(tmp_path / "kept")
    since = {name: table.since.values.tolist() for name, table in rows.items() if name != "no_state"}
    assert since == {"top": [0, 0, 0], "inside": [0, 0, 0], "edited": [0, 0, 2], "set": [0, 0, 0]}
    definitions = {name: len(set(table.definition.values)) for name, table in rows.items()}
    assert definitions == {"top": 2, "inside": 2, "edited": 2, "set": 1, "no_state": 1}
    assert len(set(rows["no_state"].value.values)) == 3
    assert len(set(rows["set"].value.values)) == 1


def sums_of(cluster, folder, heads):
    """Records one step for each head of the recipe, in a run of its own."""
    for step, head in enumerate(heads):
        (folder / "edge.py").write_text(SUM % head)
        with Command("submit", cluster.address, "edge.py", "--keep=kept", "--replace", cwd=folder) as command:
            command.line("Recording job")
            simulate(cluster.address, [step])
            assert command.wait() == 0
    return tailrace.open_results(folder / "kept")["sum"].value.values.tolist()


def test_the_earlier_text_does_not_overwrite_what_the_edited_one_writes(cluster, tmp_path):
    head = "PATH = Path(__file__).with_name('gain')\nPATH.write_text('%d')\ngain = PATH.read_text"
    assert sums_of(cluster, tmp_path, [head % 1, head % 10]) == [1, 10]


def test_a_state_starts_afresh_if_a_tuple_becomes_a_list(cluster, tmp_path):
    head = "PROBE = %s\ngain = lambda: np.ones((4, 4))[PROBE].sum()"
    assert sums_of(cluster, tmp_path, [head % "1, 2", head % "[1, 2]"]) == [1, 8]


@pytest.mark.parametrize(("name", "sums"), [("all/%04d.txt", [1, 2, 100]), ("%04d/gain.txt", [1, 1, 100])])
def test_the_last_of_very_many_files_is_compared_or_else_taken_for_unknown(cluster, tmp_path, name, sums):
    paths = [tmp_path / (name % number) for number in range(1300)]
    for path in paths:
        path.parent.mkdir(exist_ok=True)
        path.write_text("1")

    def heads():
        for gain in "1", "1", "100":
            paths[-1].write_text(gain)
            yield f"gain = lambda: [Path('{tmp_path / name}' % n).read_text() for n in range(1300)][-1]"

    assert sums_of(cluster, tmp_path, heads()) == sums


def test_a_recipe_finds_its_own_folder_wherever_the_workers_began(cluster, client, tmp_path):
    (tmp_path / "gain").write_text("8")
    (tmp_path / "edge.py").write_text(
        SUM % "gain = lambda: (Path(__file__).resolve().parent / 'gain').read_text()"
    )
    assert run("submit", cluster.address, "edge.py", cwd=tmp_path)[0] == 0
    simulate(cluster.address, [0])
    assert next(client.job("edge").results("sum", timeout=60)).value == 8


@pytest.mark.parametrize("value", ["np.random.rand()", "int(time.time())"])
def test_a_new_state_is_refused_if_two_runs_of_its_file_differ(cluster, tmp_path, value):
    (tmp_path / "edge.py").write_text(SUM % f"print('Loading')\nNOISE = {value}\ngain = lambda: NOISE")
    with bridge_at(cluster.address, 0) as bridge:
        wait_to_join(bridge)
        status, output, errors = run("submit", cluster.address, tmp_path / "edge.py")
    assert (status, output) == (1, "Loading\n")
    assert "the variable 'NOISE' differs each time the recipe is run" in errors


def test_what_a_trial_call_leaves_in_a_helper_resets_no_state(cluster, tmp_path):
    (tmp_path / "beside.py").write_text(TRIED)
    head = "from beside import OPTIONS, f\nOPTIONS['gain'] = 2\nf(np.ones(4))\ngain = lambda: f(np.ones(4))\n"
    assert sums_of(cluster, tmp_path, [head, f"{head}UNUSED = 1"]) == [2, 4]


def drawing(seed, version=None):
    def analyses(arrays):
        weighted = arrays["u"][:, 0] * np.random.default_rng(seed).random()
        return {"mean": tailrace.time_average(weighted, version=version), "no_state": weighted}

    return analyses


def test_a_version_lets_a_recipe_draw_random_numbers(cluster, client):
    with bridge_at(cluster.address, 0) as bridge:
        wait_to_join(bridge)
        with pytest.raises(tailrace.JobRefused, match="differs each time the recipe is run"):
            client.submit(drawing(None), name="refused")
        job = client.submit(drawing(None, version=1), name="versioned")
        put(bridge, [0])
    assert next(job.results("mean", timeout=60)).status == "ok"


@pytest.mark.parametrize("release", ["0.5.0", "0.6.0", "format-4"])
def test_the_states_of_an_analysts_own_code_go_on_after_an_upgrade(tmp_path, release):
    folder = shutil.copytree(RECIPE_FOLDER, tmp_path / "recipe")
    sample = RECIPE_FOLDER.with_name(f"own-code-{release}.tar.xz")
    shutil.unpack_archive(sample, folder / "kept", filter="data")
    tables = batch_job(folder, [RESTART])
    rows = {name: table.sel(step=RESTART) for name, table in tables.items()}
    assert len(rows) == 31
    expected = dict.fromkeys(rows, ("ok", 0))
    if release == "0.5.0":  # It ignored what a recipe had changed in such a helper, and ran it as imported.
        expected |= dict.fromkeys(["subfolder_setting", "subfolder_memo"], ("ok", RESTART))
    if release == "format-4":  # These hold the recipe's absolute path, and the sample was written elsewhere.
        expected |= dict.fromkeys(["file_beside", "file_by_own_name"], ("ok", RESTART))
    assert {name: (row.status.item(), row.since.item()) for name, row in rows.items()} == expected
    recorded = tailrace.open_results(folder / "kept")
    redefined = {name for name, table in recorded.items() if len(set(table.definition.values)) > 1}
    assert redefined == {name for name, (_, since) in expected.items() if since}
    assert ("taken to be unchanged" in rows["file_beside"].reason.item()) == (release == "0.6.0")
    assert not without_parent(rows["constant"].reason.item()) and not without_parent(
        rows["subfolder_cache"].reason.item()
    )
    assert without_parent(rows["counter"].reason.item()) == fresh_copies.REMARK.format(step=RESTART)
    assert (rows["sum"].value, rows["versioned"].value, rows["lagged"].value) == (14, 14, 36)
    mean = 19 / 6
    assert rows["file_beside"].value.item() == pytest.approx(3 * (9 if release == "format-4" else mean))
    assert rows["helper_setting"].value.item() == pytest.approx(4 * (6 + 4 * mean))


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 2143")
def test_a_state_of_0_5_0_goes_on_although_a_trial_fills_its_memo(tmp_path):
    folder = shutil.copytree(RECIPE_FOLDER, tmp_path / "recipe")
    shutil.unpack_archive(RECIPE_FOLDER.with_name("own-code-0.5.0.tar.xz"), folder / "kept", filter="data")
    assert batch_job(folder, [RESTART])["subfolder_memo"].since.sel(step=RESTART) == 0


@pytest.mark.slow
@pytest.mark.parametrize("release", ["0.6.0", "format-4"])
def test_after_an_upgrade_and_a_failed_job_just_those_states_go_on_that_mean_the_same(
    tmp_path, monkeypatch, release
):
    folder = shutil.copytree(LOOKUPS_FOLDER, tmp_path / "recipe")
    sample = LOOKUPS_FOLDER.with_name(f"lookups-{release}.tar.xz")
    shutil.unpack_archive(sample, folder / "kept", filter="data")
    monkeypatch.setenv("PYTHONPATH", str(folder / "library"))
    monkeypatch.syspath_prepend(folder / "library")
    with (
        tailrace.LocalCluster(1) as unused,
        Command("submit", unused.address, "edge.py", "--keep=kept", cwd=folder) as command,
    ):
        command.line("Recording job")
        command.process.terminate()
        command.wait()
    rows = batch_job(folder, [RESTART])
    assert {name: (row.value.item(), row.since.item()) for name, row in rows.items()} == {
        "member": (1, 0),
        "listed": (2, 0),
        "on_path": (3, 0),
        "partly_imported": (3, 0),
        "searched": (1, 0),
        "remembered": (1, 0),
        "beside": (100, RESTART),  # That release's workers did not find these two modules.
        "named_by_variable": (100, RESTART),
    }


def test_the_same_command_does_not_go_on_with_a_job_whose_file_has_read_something_else(cluster, tmp_path):
    (tmp_path / "gain").write_text("1")
    assert sums_of(cluster, tmp_path, ["GAIN = Path('gain').read_text()\ngain = lambda: GAIN"]) == [1]
    arguments = "submit", cluster.address, "edge.py", "--keep=kept"
    (tmp_path / "gain").write_text("1000")
    for _ in range(2):
        with Command(*arguments, cwd=tmp_path) as command:
            command.line("pass --replace")
            assert command.wait() == 1
    (tmp_path / "gain").write_text("1")
    with Command(*arguments, cwd=tmp_path) as command:
        command.line("Recording job")


def test_a_restart_is_not_refused_for_random_numbers_and_never_mixes_them(cluster, client):
    for step, seed in enumerate([1, None, None]):
        if step < 2:
            job = client.submit(drawing(seed), name="drawing", replace=True)
        simulate(cluster.address, [step])
        (result,) = job.latest().results("mean", timeout=60)
        assert (result.since, "differs each time" in result.reason) == (step, step > 0)
