"""The manual's whole programs, as they stand in the pages. `test_manual.py` runs its other examples."""

import itertools
import re
import shlex
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import numpy as np
import pytest

import tailrace
from tailrace.client.tables import to_pandas
from tests.cluster import commands, playing
from tests.cluster.commands import Command
from tests.cluster.native import build, running, watch
from tests.system import PATIENCE_S, ROOT

HOSTS = {
    "python": (
        "host.py",
        """import sys, numpy as np, tailrace
from mpi4py import MPI
address, nx, ny, first, rows, steps, t = sys.argv[1], 3, 4, 0, 3, 2, 0.5
phi = np.zeros((5, 6))
def advance(phi): phi[1:-1, 1:-1] += 1
{head}{body}""",
    ),
    "c": (
        "host.c",
        """{head}
void advance(double phi[5][6]) {{ for (int n = 0; n < 12; n++) phi[1 + n / 4][1 + n % 4]++; }}
int main(int argc, char **argv) {{
const char *address = argv[1];
int rank = 0, size = 1, nx = 3, ny = 4, first = 0, rows = 3, steps = 2;
double t = 0.5, phi[5][6] = {{0}};
{body}}}""",
    ),
    "fortran": (
        "host.f90",
        """{head}
integer :: step, rank = 0, size = 1, nx = 3, ny = 4, first = 0, columns = 4, steps = 2
real(8) :: t = 0.5, phi(0:4, 0:5) = 0
character(4096) :: address
call get_command_argument(1, address)
{body}contains
subroutine advance(phi)
real(8) :: phi(0:, 0:)
phi(1:3, 1:4) = phi(1:3, 1:4) + 1
end subroutine
end""",
    ),
}
"""What each of simulations.md's fragments leaves to the simulation."""


def blocks(page, language):
    return re.findall(f"```{language}\n(.*?)```", (ROOT / page).read_text(), re.DOTALL)


def example(page, text):
    """The page's first Python example that has this text."""
    return next(code for code in blocks(page, "python") if text in code)


@pytest.fixture
def cluster():
    with tailrace.LocalCluster(workers=2) as cluster:
        yield cluster


def test_the_tutorial(tmp_path):
    for code in blocks("docs/tutorial.md", "python"):
        (tmp_path / code.split()[1]).write_text(code)
    start, look, (submit, first_run, restart, cancel, _, show) = (
        [shlex.split(line.removesuffix("&"), comments=True)[1:] for line in block.splitlines()]
        for block in blocks("docs/tutorial.md", "sh")
    )
    with ExitStack() as stack:
        for words in start:
            stack.enter_context(Command(*words, cwd=tmp_path))
        ranks = stack.enter_context(running(sys.executable, "ripple.py", cwd=tmp_path))
        followed = subprocess.check_output(
            [sys.executable, "follow.py"], cwd=tmp_path, text=True, timeout=120
        )
        closed = ranks.communicate(timeout=PATIENCE_S)[0]
        watched, status = (commands.run(*words, cwd=tmp_path)[1] for words in look[:2])
        assert stack.enter_context(Command(*look[2], "--port", 0, cwd=tmp_path)).line("http://")

        recorder = stack.enter_context(Command(*submit, cwd=tmp_path))
        for words in (first_run, restart):
            subprocess.run([sys.executable, *words], cwd=tmp_path, check=True, timeout=120)
        with tailrace.Client(tmp_path / "run.json") as client:
            list(client.job("average").runs()[-1].results("peak", timeout=PATIENCE_S))
        state = commands.run(*look[1], cwd=tmp_path)[1]
        assert (commands.run(*cancel, cwd=tmp_path)[0], recorder.wait()) == (0, 0)
    assert "Length: 70" in subprocess.check_output([sys.executable, *show], cwd=tmp_path, text=True)
    # The peak is nearly the time itself, whose average from 0 to 6.9 is 3.45.
    assert tailrace.open_results(tmp_path / "results")["peak"].value[-1] == pytest.approx(3.45, rel=1e-3)
    assert re.search(r"ended +2 +40 +40 +0 ", state), "the status counts the steps of the restarted run alone"
    assert closed.count("accepted=40, skipped=0, undelivered=[]") == 2
    assert re.findall(r"^step (\d+):", followed, re.MULTILINE) == [str(step) for step in range(31, 40)]
    assert "the largest growth rate was" in followed
    assert (watched.count("\n"), watched.count("FIRED")) == (3 * 40, 9)
    assert "finished" in status


def test_the_readme(cluster, capsys):
    (code,) = blocks("README.md", "python")
    simulation, analyst = code.split("# The analyst")
    others = [((0, 0, 0), (64, 64, 128)), ((0, 128, 0), (64, 384, 128)), ((64, 0, 0), (448, 512, 128))]
    fields = [np.zeros(shape, "f4") for _, shape in others]
    fields[-1][400, 7, 2] = 5
    names = {"tailrace": tailrace, "address": cluster.address}
    own = names | {"rank": 3, "size": 4, "steps": 2, "t": 0.0, "phi": np.zeros((68, 68, 128), "f4")}

    def solver(steps):
        """Stands in for `range`, to move the time and the other ranks along with the page's."""
        for step in range(steps):
            own["t"] = 0.5 * step
            assert all(bridge.wait_for_analysis(PATIENCE_S) for bridge in [*bridges, own["bridge"]])
            for bridge, field in zip(bridges, fields, strict=True):
                bridge.put({"phi": field}, time=own["t"])
            yield step

    with ThreadPoolExecutor() as pool, ExitStack() as stack:
        bridges = [
            stack.enter_context(
                tailrace.Bridge(
                    cluster.address,
                    rank=rank,
                    size=4,
                    arrays={"phi": tailrace.Block((512, 512, 128), start, shape, "f4")},
                )
            )
            for rank, (start, shape) in enumerate(others)
        ]
        followed = pool.submit(exec, f"#{analyst}", names)
        own["range"] = solver
        exec(simulation, own)
    followed.result()
    lines = capsys.readouterr().out.splitlines()
    assert [line.split()[:2] for line in lines] == [["0", "ok"], ["1", "ok"]]
    assert all("fired=True" in line and "(464, 7, 2)" in line for line in lines)


def test_the_built_in_analyses(cluster, client):
    submit, tabulate = (example("docs/analyses.md", text) for text in ("client.submit", "to_pandas"))
    phi = np.random.default_rng(0).uniform(size=(4, 404, 5, 16))
    phi[2, 401, 0, 0] = 5
    names = {"tailrace": tailrace, "client": client, "itertools": itertools, "to_pandas": to_pandas}
    with playing.run(cluster, {"phi": phi}, {"phi": (2,)}) as ranks:
        exec(submit, names)
        ranks.put(4)
    exec(tabulate, names)
    assert list(names["frame"].fired) == [False, False, True, False]


@pytest.mark.parametrize("language", HOSTS)
def test_a_simulation_in_each_language(cluster, client, language, tmp_path):
    name, host = HOSTS[language]
    head, _, body = blocks("docs/simulations.md", language)[0].rpartition("\n\n")
    (source := tmp_path / name).write_text(host.format(head=head, body=body))
    command = [sys.executable, source] if language == "python" else [build(source, tmp_path)]
    with running(*command, cluster.address) as rank:
        first = next(watch(client, "phi").results("phi", timeout=PATIENCE_S))
        assert rank.wait(PATIENCE_S) == 0
    assert first.time == 0.5
    np.testing.assert_array_equal(first.value, np.ones((3, 4)), strict=True)


def test_the_example_of_evaluate():
    names = {"np": np, "tailrace": tailrace}
    exec(example("docs/language.md", "tailrace.evaluate"), names)
    assert [result.status for result in names["results"]["growth"]] == ["warmup", "ok", "ok", "ok"]
