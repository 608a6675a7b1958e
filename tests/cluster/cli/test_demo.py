import os
import pty
import re
import shutil
import signal
import sys
import threading
from contextlib import suppress

import numpy as np
import pytest
from playwright.sync_api import expect

import tailrace
from tailrace.demo import analyses, solver
from tests.cluster import native
from tests.cluster.browser import open_page
from tests.cluster.commands import Command, run
from tests.cluster.native import BARE, EXAMPLES, check_drift, need_to_link
from tests.system import ROOT, SYSTEM_PATH, eventually, lacking, need
from tests.unit.analyses.test_solver import run as solve


def test_the_demo_analyses_a_real_run_and_leaves_nothing_behind():
    with open_page() as page, Command("demo", "--ranks", 3, "--steps", 45) as demo:
        page.goto(demo.line("Dashboard: ").removeprefix("Dashboard: "))
        address = demo.line("Cluster: ").removeprefix("Cluster: ")
        demo.line("accepted")
        with tailrace.Client(address) as client:
            job = client.job("edge")
            picture = next(result for result in job.results("density") if result.status == "ok")
            alert = next(job.results("blobs", start=picture.step)).value
            spectrum = next(job.results("spectrum", start=picture.step)).value
            captures = client.job("safety").results("impacts")
            captured = next(result.value for result in captures if result.value)
        assert demo.wait() == 0
        assert demo.family() == []
        expect(page.locator("#alarm.neutral")).to_contain_text("server has stopped")
        page_jobs = [row.split("\t")[:2] for row in page.locator("#jobs tbody tr").all_inner_texts()]
        expect(page.locator("#captures tbody tr").last).to_contain_text(f"safety / impacts{captured.step}")
    fields = solve(1, solver.ripples(), picture.step)
    assert page_jobs == [["safety", "1"], ["edge", "0"]]
    expected, power = fields["density"], abs(np.fft.rfft(fields["phi"][analyses.EDGE :])) ** 2
    np.testing.assert_allclose(spectrum, power.mean(axis=0), atol=1e-6)
    np.testing.assert_allclose(picture.value, expected, atol=1e-8)
    assert alert.peak == pytest.approx(expected[analyses.EDGE :].max())
    assert list(alert.coords.values()) == pytest.approx(np.multiply(alert.index, solver.SPACING))
    output = "".join(demo.out)
    assert sum(map(int, re.search(r"Done: (\d+) steps accepted, (\d+) skipped", output).groups())) == 45
    assert all(re.search(rf"{name} +#44 ", output) for name in job.analyses)
    assert re.search(r"Dashboard: http://127\.0\.0\.1:\d+/#token=", output)
    assert "ALERT blobs" in output and "stall" in output
    assert "\x1b" not in output and "failed" not in output
    assert not os.path.exists(os.path.dirname(address))


def test_the_demo_runs_on_a_python_like_condas(tmp_path):
    (tmp_path / "sitecustomize.py").write_text("import os; vars(os).pop('memfd_create', None)")
    code, out, _ = run("demo", "--ranks", 1, "--workers", 1, "--steps", 1, env={"PYTHONPATH": str(tmp_path)})
    assert code == 0 and "1 steps accepted" in out


def test_ctrl_c_in_a_terminal_leaves_nothing_behind():
    terminal, seen_by_demo = pty.openpty()
    screen = bytearray()

    def read():
        with open(terminal, "rb", buffering=0) as output, suppress(OSError):
            while chunk := output.read(4096):
                screen.extend(chunk)

    threading.Thread(target=read, daemon=True).start()
    arguments = "demo", "--ranks", 2, "--workers", 1, "--steps", 0
    with Command(*arguments, stdout=seen_by_demo, env={"TERM": "xterm", "COLUMNS": "100"}) as demo:
        os.close(seen_by_demo)
        eventually(lambda: "■".encode() in screen and b"variance" in screen)
        os.killpg(demo.process.pid, signal.SIGINT)
        assert demo.wait() == 130
        assert demo.family() == []
    assert "Traceback" not in "".join(demo.err)


def wheel(folder):
    """By way of the source distribution, so that a file missing from either shows."""
    source = folder / "source"
    shutil.copytree(ROOT / "src", source / "src", ignore=shutil.ignore_patterns("*.so", "*.egg-info"))
    for name in ("pyproject.toml", "setup.py", "README.md"):
        shutil.copy(ROOT / name, source)
    native.run("uv", "build", "--python", sys.executable, "--out-dir", folder, source)
    shutil.rmtree(source)
    return next(folder.glob("*.whl"))


def git_url(folder):
    need("git")
    if not (ROOT / ".git").exists():
        lacking("a git clone")
    return f"git+{ROOT.as_uri()}"


@pytest.mark.parametrize("package", [wheel, pytest.param(git_url, marks=pytest.mark.slow)])
def test_the_demo_and_the_c_example_work_once_installed(package, tmp_path):
    need("uv")
    environment = tmp_path / "environment"
    native.run("uv", "venv", "--python", sys.executable, environment, cwd=tmp_path)
    native.run("uv", "pip", "install", "--python", environment, package(tmp_path), cwd=tmp_path)
    activated = {"PATH": f"{environment}/bin{os.pathsep}{SYSTEM_PATH}", "HOME": str(tmp_path)}

    output = native.run("tailrace", "demo", "--steps", "5", "--ranks", "2", cwd=tmp_path, env=activated)
    assert "Done:" in output and "Done: 0 steps" not in output

    need_to_link("mpicc", "mpiexec")
    shutil.copy(EXAMPLES / "drift.c", tmp_path)
    native.run(
        "sh", "-c", "mpicc drift.c $(tailrace config --cflags --libs) -o drift", cwd=tmp_path, env=activated
    )
    shutil.rmtree(tmp_path / ".cache")  # A program needs the cache only while it links.
    check_drift("mpiexec", "-n", "2", "./drift", cwd=tmp_path, env=BARE)


@pytest.mark.parametrize("victim", ["demo", "rank"])
def test_a_killed_process_takes_the_rest_with_it(victim):
    with Command("demo", "--ranks", 2, "--workers", 1, "--steps", 0) as demo:
        demo.line("accepted")
        ranks = [process for process in demo.family() if "tailrace.demo.rank" in process.cmdline()]
        (ranks[1] if victim == "rank" else demo.process).kill()
        assert demo.wait() != 0
        eventually(lambda: not demo.family())
    assert victim == "demo" or re.fullmatch(r"tailrace: rank \d was killed by SIGKILL\n", demo.err[-1])
