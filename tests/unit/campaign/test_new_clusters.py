"""A simulation that outlives its cluster has not restarted."""

import pytest
from msgspec.structs import replace

from tailrace.campaign import retention
from tailrace.formats import state_files
from tailrace.formats.false_marks import without_false_marks
from tailrace.protocol.state.coverage import MOST_GAPS, Coverage
from tailrace.protocol.state.legs import Leg
from tailrace.protocol.state.snapshots import History, RestoreSource, Signature, Times
from tailrace.scheduler.jobs.origins import restart_points
from tests.unit.campaign.test_lineage import checkpoint
from tests.unit.campaign.test_parents import parent, ran


def outlived(run, first_step, end, checkpoints, follows):
    return ran(run, first_step, end, checkpoints, follows, launch="id-a", has_ended=False)


def marks(history):
    steps = [state.step for state in history.snapshots if state.is_checkpoint]
    assert steps == list(history.segments[0].clock.checkpoints)
    return steps


@pytest.mark.parametrize(("launch", "steps"), [("id-a", []), ("id-b", [25])])
def test_only_a_restart_marks_the_state_that_it_resumes(launch, steps):
    origin = replace(checkpoint("a", 25), is_checkpoint=False)
    runs = [ran("a", 0, 25), ran("b", 25, 25, (), "a", launch=launch)]
    points = restart_points([RestoreSource(None, 1, 2, "", origin=origin)], Leg("b"), 25, runs)
    assert [state.step for state in points] == steps


def test_a_new_cluster_pins_no_state():
    runs = [
        outlived(chr(97 + n), 20 * n, 20 * n + 15, (20 * n + 10,), chr(96 + n) if n else "") for n in range(8)
    ]
    states = [
        replace(
            checkpoint(str(run.run), run.first_step + 10), size_bytes=1, times=Times(0, run.first_step + 9)
        )
        for run in runs
    ]
    assert retention.to_keep(History(runs, states), {1}, 1) == states[-2:]


@pytest.mark.parametrize(
    ("later_marks", "left"), [((20,), [20]), ((20, 25), [20, 25]), ((40, 50), [20, 25]), ((), [20, 25])]
)
def test_an_old_mark_goes_only_if_the_ranks_later_marks_disprove_it(later_marks, left):
    runs = [outlived("a", 0, 25, (20, 25), ""), outlived("b", 30, 60, later_marks, "a")]
    assert marks(without_false_marks(History(runs, [checkpoint("a", 20), checkpoint("a", 25)]))) == left


def test_an_old_mark_stays_where_the_simulation_has_restarted():
    runs = [outlived("a", 0, 25, (20, 25), ""), outlived("b", 30, 60, (20,), "a"), ran("c", 25, 30, (), "a")]
    assert marks(without_false_marks(History(runs, [checkpoint("a", 20), checkpoint("a", 25)]))) == [20, 25]


def test_an_old_false_mark_makes_no_second_candidate():
    runs = [
        outlived("a", 0, 25, (20, 25), ""),
        outlived("b", 30, 60, (20,), "a"),
        ran("d", 20, 200, (200,), "a"),
    ]
    assert parent(runs, 200) == ""
    assert parent(without_false_marks(History(runs)).segments, 200) == "d"


@pytest.mark.parametrize("gaps", [MOST_GAPS, MOST_GAPS + 2])
def test_gaps_that_are_named_as_one_say_so_also_after_a_save_and_a_rollback(gaps, tmp_path):
    coverage = Coverage()
    for first in range(10, 10 * gaps + 1, 10):
        coverage = coverage.without(range(first, first + 3))
    state = replace(checkpoint("a", 200), signature=Signature("", "", ""), coverage=coverage)
    text = state_files.encode_history(History([ran("a", 0, 200)], [state]))
    (saved,) = state_files.decode_history(text, tmp_path / "states.json", None).snapshots
    first = "steps from 10 to 12 and steps from 20 to 22 and steps from 30 to 32"
    first = first if gaps == MOST_GAPS else "some steps in the range 10 to 32"
    assert saved.coverage.before(50).remarks == [f"the value lacks {first} and steps from 40 to 42"]
