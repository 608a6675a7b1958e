"""The demo and the C example, from an installed package and outside the checkout."""

import os
import shutil
import sys

import pytest

from tests.cluster.native import BARE, EXAMPLES, check_drift, need_to_link, run
from tests.system import ROOT, SYSTEM_PATH, lacking, need


def wheel(folder):
    """By way of the source distribution, so that a file missing from either shows."""
    source = folder / "source"
    shutil.copytree(ROOT / "src", source / "src", ignore=shutil.ignore_patterns("*.so", "*.egg-info"))
    for name in ("pyproject.toml", "setup.py", "README.md"):
        shutil.copy(ROOT / name, source)
    run("uv", "build", "--python", sys.executable, "--out-dir", folder, source)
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
    run("uv", "venv", "--python", sys.executable, environment, cwd=tmp_path)
    run("uv", "pip", "install", "--python", environment, package(tmp_path), cwd=tmp_path)
    activated = {"PATH": f"{environment}/bin{os.pathsep}{SYSTEM_PATH}", "HOME": str(tmp_path)}

    output = run("tailrace", "demo", "--steps", "5", "--ranks", "2", cwd=tmp_path, env=activated)
    assert "Done:" in output and "Done: 0 steps" not in output

    need_to_link("mpicc", "mpiexec")
    shutil.copy(EXAMPLES / "drift.c", tmp_path)
    run("sh", "-c", "mpicc drift.c $(tailrace config --cflags --libs) -o drift", cwd=tmp_path, env=activated)
    shutil.rmtree(tmp_path / ".cache")  # A program needs the cache only while it links.
    check_drift("mpiexec", "-n", "2", "./drift", cwd=tmp_path, env=BARE)
