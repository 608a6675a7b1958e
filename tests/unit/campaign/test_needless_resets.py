"""A state must go on if nothing has changed that its function uses."""

import sys
from unittest import mock

import numpy as np
import pytest

from tests.unit.campaign.test_identity import restart, submitted


def test_an_installed_packages_constant_does_not_count_unless_it_is_read(tmp_path, monkeypatch):
    (tmp_path / "site-packages").mkdir()
    (tmp_path / "site-packages/labelled_lab.py").write_text("JOB = 0\ndef f(x): return x.sum()")
    monkeypatch.syspath_prepend(tmp_path / "site-packages")

    def batch_job(number):
        with mock.patch.dict(sys.modules):
            head = f"import labelled_lab as lab\nlab.JOB = {number}\nf = lab.f"
            return submitted(tmp_path / str(number), head)

    assert restart(batch_job(1), batch_job(2)).origin


def test_a_cache_does_not_count_whose_suffix_numpy_adds(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    head = (
        "def f(x):\n    try:\n        return np.load('basis.npy') @ x\n    except OSError:\n"
        "        np.save('basis', np.ones(4))\n        return x.sum()"
    )
    old = submitted(tmp_path / "old", head)
    np.save("basis", np.ones(4))
    assert restart(old, submitted(tmp_path / "new", head)).origin


def test_a_log_does_not_count_that_lies_among_the_tables(tmp_path):
    head = (
        f"import pathlib\nFOLDER = pathlib.Path({str(tmp_path)!r})\n"
        "def f(x): return sum(np.loadtxt(p) for p in FOLDER.glob('*') if p.suffix == '.txt')"
    )
    (tmp_path / "gain.txt").write_text("2")
    old = submitted(tmp_path / "old", head)
    (tmp_path / "job.log").write_text("started")
    assert restart(old, submitted(tmp_path / "new", head)).origin


@pytest.mark.parametrize(
    "body",
    [
        "return sum(np.loadtxt(p) for p in FOLDER.glob('*') if p.suffix != '.log')",
        "return sum(np.loadtxt(p) for p in FOLDER.glob('*') if p.suffix not in ('.log', '.err') and p.name)",
        "return sum(np.loadtxt(p) for p in FOLDER.glob('*') if not p.name.endswith('.log'))",
        "for p in FOLDER.glob('*'):\n        if p.suffix == '.log': continue\n        return np.loadtxt(p)",
        "paths = [p for p in FOLDER.glob('*') if p.suffix != '.txt']\n"
        "    return sum(np.loadtxt(p) for p in FOLDER.glob('*') if p.suffix == '.txt')",
        "for p in FOLDER.glob('*'):\n        if p.suffix != '.txt': continue\n        return np.loadtxt(p)",
    ],
)
def test_the_table_that_a_function_picks_counts_and_the_log_beside_it_does_not(tmp_path, body):
    (folder := tmp_path / "tables").mkdir()
    head = f"import pathlib\nFOLDER = pathlib.Path({str(folder)!r})\ndef f(x):\n    {body}"
    (folder / "table_07.txt").write_text("2")
    old = submitted(tmp_path / "old", head)
    (folder / "job.log").write_text("started")
    assert restart(old, submitted(tmp_path / "same", head)).origin
    (folder / "table_07.txt").write_text("3")
    assert not restart(old, submitted(tmp_path / "new", head)).origin


def test_a_growing_folder_does_not_count_of_which_a_function_reads_one_file(tmp_path):
    (folder := tmp_path / "output").mkdir()
    head = f"import os\ndef f(x): return np.loadtxt(min(each.path for each in os.scandir({str(folder)!r})))"
    (folder / "step_0").write_text("2")
    old = submitted(tmp_path / "old", head)
    (folder / "step_1").write_text("3")
    assert restart(old, submitted(tmp_path / "new", head)).origin
