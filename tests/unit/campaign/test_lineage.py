"""A campaign's list of runs, and which superseded states stay in memory."""

import pytest
from msgspec.structs import replace

from tailrace.campaign import retention
from tailrace.protocol.restarts import adoption
from tailrace.protocol.state import lineage, side_states, snapshots
from tailrace.protocol.state.legs import NO_LEG, Leg
from tailrace.protocol.state.snapshots import Clock, History, Moment, Segment, Snapshot


def checkpoint(run, step):
    return Snapshot("x", None, 1, Leg(run), 1, ord(run), step - 1, step, is_checkpoint=True)


def restarted(history, first_step, arrays="", **facts):
    return lineage.with_run(
        history, Segment(Leg("c"), first_step, first_step, arrays=arrays, unserved=True, **facts)
    )


def timed(run, first_step, times, checkpoints=(), follows=""):
    """A run as the root worker notes it, step by step."""
    clock = Clock()
    for step, time in enumerate(times, first_step):
        clock = clock.merge(
            Clock(
                tuple(checkpoint for checkpoint in checkpoints if checkpoint <= step + 1),
                (Moment(step, time),),
            )
        )
    return Segment(Leg.named(run), first_step, first_step + len(times), Leg.named(follows), clock)


def named(name, *arguments, **options):
    return replace(timed(*arguments, **options), simulation=name)


SCAN = [named("A", "a", 0, range(20), (10, 20)), named("B", "b", 0, range(20), (10, 20))]


def test_the_directory_keeps_every_run_and_a_cluster_the_recent_ones():
    saved = [
        Segment(Leg(str(n)), n, n + 1, Leg(str(n - 1) if n else ""))
        for n in range(3 * lineage.RECENT_SEGMENTS)
    ]
    held = lineage.recent(restarted(History(saved), 2).segments)
    assert ([*map(str, snapshots.surviving(held))], len(held)) == (
        ["c", "1", "0"],
        lineage.RECENT_SEGMENTS + 2,
    )
    assert lineage.merged_segments(History(saved), held) == [*saved, held[-1]]


def test_a_run_that_has_no_job_yet_drops_no_state_from_memory():
    """Whom it follows is decided again once the directory has been read."""
    states = [checkpoint("a", step) for step in (10, 20)]
    history = restarted(History([Segment(Leg("a"), 0, 25)], states), 20)
    assert set(side_states.worth_keeping(history, "x", 2)) == set(states)
    assert (
        side_states.worth_keeping(restarted(History([Segment(Leg("a"), 0, 25)], states), 10), "x", 1)[-1]
        == states[-1]
    )


def test_a_restart_follows_neither_of_two_runs_that_gave_no_times_and_keeps_the_states_of_both():
    """Without `time=`, a step's time is its number, so a mistake looks just like a new start."""
    runs = [timed(run, 0, range(40), checkpoints=(10, 20, 30, 40)) for run in "ab"]
    history = restarted(History(runs, [checkpoint(run, step) for run in "ab" for step in (10, 30, 40)]), 10)
    *_, orphan = lineage.decided(history, Moment(10, 10)).segments
    assert (orphan.follows, orphan.is_orphan) == (NO_LEG, True)
    history = History([*runs, replace(orphan, unserved=False)], history.snapshots)
    assert {checkpoint("a", 10), checkpoint("b", 10)} <= set(side_states.worth_keeping(history, "x", 2))


def test_runs_that_only_the_directory_has_stay_the_latest():
    held = [Segment(Leg("a"), 0, 20), Segment(Leg("b"), 20, 40, Leg("a"), Clock((30, 40)))]
    saved = History([*held, Segment(Leg("d"), 20, 60, Leg("a"), Clock((50, 60)))])
    assert lineage.merged_segments(saved, held) == saved.segments


@pytest.mark.parametrize("is_served", [False, True])
def test_a_restart_with_other_arrays_counts_against_old_ranks_if_the_recipe_served_it(is_served):
    old = replace(timed("a", 0, range(28), (20,)), launch="old", arrays="u")
    new = replace(
        timed("b", 20, range(20, 60), follows="a"), launch="new", arrays="uv", unserved=not is_served
    )
    assert (
        lineage.was_restarted(History([old, new]), replace(old, run=Leg("c"), first_step=28), 0) == is_served
    )


def test_a_state_stays_the_same_only_up_to_where_its_run_was_superseded():
    """The steps 31 to 35 of "a" have failed, and "b" has gone back to 32 and analysed them."""
    state = replace(checkpoint("a", 36), state_version=30)
    history = History([Segment(Leg("a"), 0, 36), Segment(Leg("b"), 32, 50, Leg("a"))], [state])
    assert [state.step for state in snapshots.usable(history, "x")] == [32]


def test_the_last_states_of_both_are_offered_and_kept():
    runs = [timed("a", 0, range(40), (30, 40)), timed("b", 10, range(10, 20), (20,), "a")]
    states = [*(checkpoint("a", step) for step in (10, 30, 40)), checkpoint("b", 20)]
    history = lineage.decided(restarted(History(runs, states), 30), None)
    assert side_states.candidates_of(history, Leg("c")) == [checkpoint("b", 20), checkpoint("a", 30)]
    assert {checkpoint("b", 20), checkpoint("a", 30)} <= {*side_states.worth_keeping(history, "x", 2)}


@pytest.mark.parametrize(
    ("name", "first_step", "end"), [("variant", 10, 90), ("variant", 40, 90), ("base", 10, 35)]
)
def test_a_directory_keeps_the_last_checkpoints_of_a_run_that_a_branch_or_a_trial_left(name, first_step, end):
    marks = range(first_step + 5, end + 1, 5)
    runs = [
        named("base", "a", 0, range(40), (30, 40)),
        named(name, "b", first_step, range(first_step, end), marks, "a"),
    ]
    states = [checkpoint("a", step) for step in (10, 20, 30, 40)] + [checkpoint("b", step) for step in marks]
    history = History(runs, [replace(state, size_bytes=1) for state in states])
    kept = {(str(state.run), state.step) for state in retention.to_keep(history, {1}, 2)}
    assert kept == {("a", 30), ("a", 40), ("b", end - 5), ("b", end)}


def test_memory_keeps_the_last_checkpoint_of_a_simulation_that_another_has_branched_off():
    runs = [
        named("base", "a", 0, range(40), (30, 40)),
        named("variant", "b", 10, range(10, 90), (80, 90), "a"),
    ]
    states = [checkpoint("a", 30), checkpoint("a", 40), checkpoint("b", 80), checkpoint("b", 90)]
    assert checkpoint("a", 40) in side_states.worth_keeping(History(runs, states), "x", 2)


@pytest.mark.parametrize("name", ["", "A", "B"])
def test_an_adoption_is_due_although_another_member_has_a_later_state_for_that_checkpoint(name):
    named_state = replace(checkpoint("a", 20), state_version=18)
    states = [named_state, checkpoint("b", 20)]
    assert not adoption.is_spent(restarted(History(SCAN, states), 20, simulation=name), "x", named_state, 20)
    later = History([*SCAN, Segment(Leg("d"), 20, 30, Leg("a"))], [*states, checkpoint("d", 30)])
    assert adoption.is_spent(restarted(later, 30, simulation=name), "x", named_state, 30)
