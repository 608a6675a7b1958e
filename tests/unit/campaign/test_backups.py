"""Whether a copy that has taken a directory's place is a backup, or is meant to undo a rollback."""

import pytest

from tailrace.protocol.control.placement import Campaign, JobEntry
from tailrace.protocol.state.snapshots import Clock, History, Segment

FIRST = Segment("a", 0, 20, clock=Clock((10, 20)))
SHORT, EMPTY = Segment("b", 20, 24, "a"), Segment("b", 20, 20, "a")
RETRY, ROLLBACK = Segment("c", 20, 40, "a", Clock((30, 40))), Segment("c", 10, 40, "a")

BACKUPS = {
    "crash": ([FIRST, SHORT, RETRY], "b"),
    "no_step": ([FIRST, EMPTY, RETRY], ""),
    "two_crashes": ([FIRST, SHORT, Segment("x", 20, 24, "a"), RETRY], "bx"),
    "crash_after_a_rollback": ([FIRST, Segment("b", 10, 14, "a"), ROLLBACK], "b"),
    "first_run_crashed": ([Segment("a", 0, 4), Segment("c", 0, 20)], "a"),
}
UNDOINGS = {
    "clean_end_without_a_checkpoint": ([FIRST, SHORT, RETRY], ""),
    "crash_after_a_checkpoint": ([FIRST, SHORT.with_checkpoints([22]), RETRY], "b"),
    "rollback_past_a_crash": ([FIRST, SHORT, ROLLBACK], "b"),
    "rollback_past_an_empty_run": ([FIRST, EMPTY, ROLLBACK], ""),
    "trial_up_to_the_crash": ([FIRST, SHORT, Segment("c", 20, 24, "a")], "b"),
    "trial_with_a_checkpoint_there": ([FIRST, SHORT, Segment("c", 20, 30, "a", Clock((24,)))], "b"),
}


def undoes(segments, aborted):
    """The copy lacks only the last run."""
    campaign = Campaign(1, "x", 0, None, "kept", history=History(segments), saved_run=segments[-1].run)
    jobs = [JobEntry(2, "x", run, "finished", 0, 0.0, [], aborted="a rank failed") for run in aborted]
    return campaign.is_older_copy([each.run for each in segments[:-1]], jobs)


@pytest.mark.parametrize("name", BACKUPS)
def test_the_retry_of_a_failed_run_is_no_rollback(name):
    assert not undoes(*BACKUPS[name])


@pytest.mark.parametrize("name", UNDOINGS)
def test_a_copy_undoes_the_runs_that_superseded_its_restart(name):
    assert undoes(*UNDOINGS[name])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 1863")
def test_the_retry_of_a_run_that_closed_without_a_checkpoint_is_no_rollback():
    """The cluster sees the same as in the first of the undoings, where the analyst meant the opposite."""
    assert not undoes([FIRST, SHORT, Segment("c", 20, 40, "a")], "")
