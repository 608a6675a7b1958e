"""A recording whose states were put back from a backup, which lacks the later runs."""

import pytest

from tailrace.protocol.state.snapshots import Segment
from tailrace.recording import manifest
from tailrace.recording.manifest import RecordedRun


@pytest.mark.parametrize(
    ("lacking", "first_step", "shown"),
    [
        ([("b", 20, "a")], 40, "cba"),
        ([("b", 20, "a"), ("bb", 30, "b")], 40, ["c", "bb", "b", "a"]),
        ([("b", 20, "a"), ("bb", 40, "b")], 40, "cba"),
        ([("b", 20, "a")], 20, "ca"),
        ([("trial", 10, "a")], 20, "ca"),
        ([("b", 15, "a")], 40, "cba"),
    ],
)
def test_the_rows_of_the_runs_that_fill_the_gap_stay_and_a_trials_do_not(lacking, first_step, shown):
    runs = [RecordedRun("a", 0, ""), *(RecordedRun(*each) for each in lacking)]
    history = [Segment("a", 0, 20), Segment("c", first_step, first_step, "a")]
    noted = manifest.with_segments(runs, history)
    assert list(manifest.surviving(noted)) == list(shown)
    assert manifest.with_segments(noted, history) == noted
