"""Whether a copy that has taken a directory's place is a backup, or is meant to undo a rollback."""

import pytest

from tailrace.campaign import files
from tailrace.cli.plan.runs import imagined_run
from tailrace.client import saving
from tailrace.protocol.control.job_records import JobVersion
from tailrace.protocol.state.legs import Leg
from tailrace.protocol.state.snapshots import Clock, History, Segment
from tailrace.recording import manifest
from tailrace.recording.manifest import RecordedRun

FIRST = Segment(Leg("a"), 0, 20, clock=Clock((10, 20)))
SHORT, EMPTY = Segment(Leg("b"), 20, 24, Leg("a")), Segment(Leg("b"), 20, 20, Leg("a"))
RETRY, ROLLBACK = Segment(Leg("r"), 20, 40, Leg("a"), Clock((30, 40))), Segment(Leg("r"), 10, 40, Leg("a"))


@pytest.mark.parametrize(
    ("segments", "undoes"),
    [
        pytest.param([FIRST, SHORT, RETRY], False, id="a retry"),
        pytest.param(
            [FIRST, SHORT, Segment(Leg("r"), 20, 40, Leg("a"))], False, id="a retry without checkpoints"
        ),
        pytest.param([FIRST, EMPTY, RETRY], False, id="a retry after no step"),
        pytest.param([FIRST, SHORT, Segment(Leg("x"), 20, 24, Leg("a")), RETRY], False, id="a second retry"),
        pytest.param(
            [FIRST, SHORT, Segment(Leg("r"), 20, 40, Leg("a"), Clock((24,)))], False, id="a marked retry"
        ),
        pytest.param(
            [Segment(Leg("a"), 0, 20), EMPTY, Segment(Leg("r"), 10, 20, Leg("a"))],
            False,
            id="no marks at all",
        ),
        pytest.param(
            [FIRST, Segment(Leg("b"), 10, 14, Leg("a")), ROLLBACK], False, id="a retry of a rollback"
        ),
        pytest.param(
            [Segment(Leg("a"), 0, 4), Segment(Leg("r"), 0, 20)], False, id="a retry of the first run"
        ),
        pytest.param([FIRST, SHORT.with_checkpoints([22]), RETRY], True, id="a rollback"),
        pytest.param([FIRST, SHORT, ROLLBACK], True, id="a rollback past a crash"),
        pytest.param([FIRST, EMPTY, ROLLBACK], True, id="a rollback past an empty run"),
    ],
)
def test_a_copy_without_the_last_run_undoes_that_if_it_went_back_behind_a_checkpoint(segments, undoes):
    version = JobVersion(1, "x", saved="kept", saved_run=Leg("r"))
    assert version.is_older_copy(History(segments), [segment.run for segment in segments[:-1]]) == undoes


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
    """The recording's states were put back from a backup, which lacks the later runs."""
    runs = [RecordedRun("a", 0, ""), *(RecordedRun(*run) for run in lacking)]
    history = [Segment(Leg("a"), 0, 20), Segment(Leg("c"), first_step, first_step, Leg("a"))]
    noted = manifest.with_segments(runs, history)
    assert list(manifest.surviving(noted)) == list(shown)
    assert manifest.with_segments(noted, history) == noted


def test_a_plan_restarts_from_the_last_checkpoint_of_any_leg(tmp_path):
    legs = [Segment(Leg("a"), 0, 12, clock=Clock((10,))), Segment(Leg("a", 1), 12, 15, Leg("a"))]
    with saving.take_directory(tmp_path / "states") as lock:
        files.write_history(lock, History(legs))
    assert imagined_run(["u=float64:8"], "1", tmp_path, None, None).first_step == 10
