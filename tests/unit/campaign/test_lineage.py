"""A campaign's list of runs, and which superseded states stay in memory."""

import pytest
from msgspec.structs import replace

from tailrace.campaign import retention
from tailrace.protocol.restarts import adoption
from tailrace.protocol.state import lineage, side_states, snapshots
from tailrace.protocol.state.snapshots import Clock, History, Moment, Segment, Snapshot


def checkpoint(run, step):
    return Snapshot("x", None, 1, run, 1, ord(run), step - 1, step, is_checkpoint=True)


def restarted(history, first_step, arrays="", **facts):
    return lineage.with_run(
        history, Segment("c", first_step, first_step, arrays=arrays, unserved=True, **facts)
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
    return Segment(run, first_step, first_step + len(times), follows, clock)


def named(name, *arguments, **options):
    return replace(timed(*arguments, **options), simulation=name)


SCAN = [named("A", "a", 0, range(20), (10, 20)), named("B", "b", 0, range(20), (10, 20))]


def test_the_directory_keeps_every_run_and_a_cluster_the_recent_ones():
    saved = [Segment(str(n), n, n + 1, str(n - 1) if n else "") for n in range(3 * lineage.RECENT_SEGMENTS)]
    held = lineage.recent(restarted(History(saved), 2).segments)
    assert (list(snapshots.surviving(held)), len(held)) == (["c", "1", "0"], lineage.RECENT_SEGMENTS + 2)
    assert lineage.merged_segments(History(saved), held) == [*saved, held[-1]]


def test_a_run_that_counted_from_0_drops_no_true_state_from_memory():
    states = [checkpoint("a", 10), checkpoint("b", 10)]
    history = History([Segment("a", 0, 12), Segment("b", 0, 12)], states)
    assert set(side_states.worth_keeping(history, "x", 2)) == set(states)


@pytest.mark.parametrize("mistakes", ["e", "efgh"])
def test_nor_does_a_second_run_that_counted_from_0(mistakes):
    runs = [Segment("a", 0, 44), Segment("b", 0, 25), Segment("d", 30, 65, "a")]
    runs += [Segment(run, 0, 25) for run in mistakes]
    true = [checkpoint("d", 50), checkpoint("d", 60), replace(checkpoint("d", 65), is_checkpoint=False)]
    states = [*true, *(checkpoint(run, step) for run in f"b{mistakes}" for step in (10, 20))]
    assert set(side_states.worth_keeping(History(runs, states), "x", 2)) >= set(true)


def test_a_run_that_has_no_job_yet_drops_no_state_from_memory():
    """Whom it follows is decided again once the directory has been read."""
    states = [checkpoint("a", step) for step in (10, 20)]
    history = restarted(History([Segment("a", 0, 25)], states), 20)
    assert set(side_states.worth_keeping(history, "x", 2)) == set(states)
    assert (
        side_states.worth_keeping(restarted(History([Segment("a", 0, 25)], states), 10), "x", 1)[-1]
        == states[-1]
    )


def test_memory_keeps_the_last_checkpoints_of_three_other_simulations():
    states = [checkpoint(run, step) for run in "abde" for step in (10, 20)]
    kept = side_states.worth_keeping(History([Segment(run, 0, 20) for run in "abde"], states), "x", 2)
    assert set(kept) == {checkpoint("e", 10), *(checkpoint(run, 20) for run in "abde")}


def test_a_restart_follows_neither_of_two_runs_that_gave_no_times_and_keeps_the_states_of_both():
    """Without `time=`, a step's time is its number, so a mistake looks just like a new start."""
    runs = [timed(run, 0, range(40), checkpoints=(10, 20, 30, 40)) for run in "ab"]
    history = restarted(History(runs, [checkpoint(run, step) for run in "ab" for step in (10, 30, 40)]), 10)
    *_, orphan = lineage.decided(history, Moment(10, 10)).segments
    assert (orphan.follows, orphan.is_orphan) == ("", True)
    history = History([*runs, replace(orphan, unserved=False)], history.snapshots)
    assert {checkpoint("a", 10), checkpoint("b", 10)} <= set(side_states.worth_keeping(history, "x", 2))


def test_runs_that_only_the_directory_has_stay_the_latest():
    held = [Segment("a", 0, 20), Segment("b", 20, 40, "a", Clock((30, 40)))]
    saved = History([*held, Segment("d", 20, 60, "a", Clock((50, 60)))])
    assert lineage.merged_segments(saved, held) == saved.segments


@pytest.mark.parametrize("is_served", [False, True])
def test_a_restart_with_other_arrays_counts_against_old_ranks_if_the_recipe_served_it(is_served):
    old = replace(timed("a", 0, range(28), (20,)), launch="old", arrays="u")
    new = replace(
        timed("b", 20, range(20, 60), follows="a"), launch="new", arrays="uv", unserved=not is_served
    )
    assert lineage.was_restarted(History([old, new]), replace(old, run="c", first_step=28), 0) == is_served


def test_a_state_stays_the_same_only_up_to_where_its_run_was_superseded():
    """The steps 31 to 35 of "a" have failed, and "b" has gone back to 32 and analysed them."""
    state = replace(checkpoint("a", 36), state_version=30)
    history = History([Segment("a", 0, 36), Segment("b", 32, 50, "a")], [state])
    assert [state.step for state in snapshots.usable(history, "x")] == [32]


def test_the_last_states_of_both_are_offered_and_kept():
    runs = [timed("a", 0, range(40), (30, 40)), timed("b", 10, range(10, 20), (20,), "a")]
    states = [*(checkpoint("a", step) for step in (10, 30, 40)), checkpoint("b", 20)]
    history = lineage.decided(restarted(History(runs, states), 30), None)
    assert side_states.candidates_of(history, "c") == [checkpoint("b", 20), checkpoint("a", 30)]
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
    kept = {(state.run, state.step) for state in retention.to_keep(history, {1}, 2)}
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
    later = History([*SCAN, Segment("d", 20, 30, "a")], [*states, checkpoint("d", 30)])
    assert adoption.is_spent(restarted(later, 30, simulation=name), "x", named_state, 30)


def kept_after(runs):
    """The states in memory, which is pruned as each run begins and as it ends."""
    states = []
    for count, run in enumerate(runs, 1):
        begun = replace(run, end=run.first_step, clock=Clock(times=run.clock.times[:1]))
        states = side_states.worth_keeping(History([*runs[: count - 1], begun], states), "x", 2)
        times = dict(run.clock.times)
        for step in run.clock.checkpoints:
            span = snapshots.Times(times.get(0, 0), times[step - 1])
            states.append(replace(checkpoint(run.run, step), since=0, times=span))
        states = side_states.worth_keeping(History(runs[:count], states), "x", 2)
    return {(state.run, state.step) for state in states}


@pytest.mark.parametrize("step", [10, 20])
def test_the_times_keep_the_true_state_through_any_number_of_longer_mistakes(step):
    runs = [timed("t", 0, [n / 7 for n in range(30)], (20, 30)), timed("a", 0, range(20), (10, 20))]
    runs += [timed(run, 0, range(step, 70 + n), (30, 40)) for n, run in enumerate("bdefgh")]
    assert ("a", step) in kept_after(runs)


def test_a_first_try_takes_no_place_from_the_true_run():
    runs = [timed("t", 0, range(3), (3,))]
    runs += [timed(run, 0, range(10 * n, 10 * n + 10), (10,)) for n, run in enumerate("abde")]
    assert ("a", 10) in kept_after(runs)


def test_a_spin_up_takes_no_place_from_a_named_member():
    members = [named(run.upper(), run, 0, range(10, 20), (10,)) for run in "abde"]
    assert ("a", 10) in kept_after([named("spin-up", "s", 0, range(10), (10,)), *members])


def paced(run, pace, steps, checkpoints, follows="", start=0):
    return timed(run, steps[0], [start + pace * step for step in steps], checkpoints, follows)


def test_the_member_that_has_gone_on_furthest_leaves_the_others_their_places():
    runs = [paced(run, pace, range(10), (10,)) for pace, run in enumerate("abde", 1)]
    runs += [paced("f", 1, range(10, 33), (20, 30), "a"), paced("g", 2, range(10, 20), (20,), "b")]
    assert {("d", 10), ("e", 10), ("f", 30)} <= kept_after(runs)


def test_so_does_a_member_that_has_had_a_short_first_try():
    runs = [named("A", "a", 0, range(10), (10,)), named("B", "t", 0, range(3), (3,))]
    runs += [named("B", "b", 0, range(23), (10, 20)), named("D", "d", 0, range(10), (10,))]
    assert ("a", 10) in kept_after(runs)


@pytest.mark.parametrize("start", [0, 30])
def test_the_furthest_run_keeps_both_checkpoints_through_a_trial_and_many_mistakes(start):
    runs = [timed("a", 0, range(33), (20, 30)), paced("t", 0.5, range(5), (5,))]
    runs += [paced(run, 1, range(10), (10,), start=start) for run in "bdef"]
    assert {("a", 20), ("a", 30)} <= kept_after(runs)


def test_it_also_keeps_them_beside_two_trials_that_may_be_members():
    trials = [paced(run, pace, range(10), (5, 10)) for pace, run in enumerate("bd", 2)]
    assert {("a", 20), ("a", 30), ("b", 10)} <= kept_after([timed("a", 0, range(33), (20, 30)), *trials])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 5324")
def test_runs_that_forget_their_first_step_leave_the_true_state_in_memory():
    runs = [timed(run, 0, range(20), (20,)) for run in "abdef"]
    history = History(runs, [checkpoint(run.run, 20) for run in runs])
    assert checkpoint("a", 20) in side_states.worth_keeping(history, "x", 2)


@pytest.mark.parametrize(
    "true_run",
    [
        pytest.param("a", marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 5324")),
        *"bde",
    ],
)
def test_so_do_runs_that_each_go_on_from_the_time_of_the_last(true_run):
    """The runs before the true one are phases that were meant to count from 0."""
    runs = [timed(run, 0, range(10 * n, 10 * n + 10), (10,)) for n, run in enumerate("abdef")]
    assert (true_run, 10) in kept_after(runs)
