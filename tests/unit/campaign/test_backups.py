"""A copy of a recording is independent of it, however it was made."""

import os
import shutil

import numpy as np

import tailrace
from tests.unit.campaign.test_recording import Job, ok, record


def test_going_on_in_a_backup_of_hard_links_leaves_the_original_as_it_was(tmp_path):
    kept, backup = tmp_path / "kept", tmp_path / "backup"
    rows = np.random.default_rng(0).random((6, 5000))
    record(kept, Job("first", {"x": ok(rows[:2])}))
    shutil.copytree(kept, backup, copy_function=os.link)
    record(kept, Job("second", {"x": ok(rows[2:4], 2)}), 2, "first")
    record(backup, Job("trial", {"x": ok(rows[4:], 2)}), 2, "first")
    np.testing.assert_array_equal(tailrace.open_results(kept)["x"]["value"], rows[:4])
    np.testing.assert_array_equal(tailrace.open_results(backup)["x"]["value"], rows[[0, 1, 4, 5]])
