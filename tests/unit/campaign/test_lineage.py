"""Which run a restart goes on from, and which superseded states stay in memory."""

from itertools import accumulate
from random import Random

import pytest
from msgspec.structs import replace

from tailrace.campaign import retention
from tailrace.protocol.restarts import adoption
from tailrace.protocol.state import lineage, side_states, snapshots
from tailrace.protocol.state.contenders import contenders
from tailrace.protocol.state.snapshots import Clock, History, Moment, Segment, Snapshot


def checkpoint(run, step):
    return Snapshot("x", None, 1, run, 1, ord(run), step - 1, step, is_checkpoint=True)


def restarted(history, first_step, arrays="", **facts):
    return lineage.with_run(
        history, Segment("c", first_step, first_step, arrays=arrays, unserved=True, **facts)
    )


def parent(runs, first_step, time=None, step=None, **facts):
    """The run that a restart follows, once it has put its first step or that one, at that time."""
    first = None if time is None else Moment(step or first_step, time)
    return lineage.decided(restarted(History(runs), first_step, **facts), first).segments[-1].parent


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


ROLLED_BACK = History(
    [Segment("a", 0, 25), Segment("b", 11, 15, "a")], [checkpoint("a", 11), checkpoint("a", 21)]
)
FORGOTTEN = History([Segment("a", 0, 25), Segment("b", 0, 12)], [checkpoint("a", 21), checkpoint("b", 11)])
PASSED = History(
    [Segment("a", 0, 25), Segment("b", 0, 40, "", Clock((31,)))], [checkpoint("a", 21), checkpoint("b", 31)]
)
THINNED = History([Segment("a", 0, 25), Segment("b", 0, 50, "", Clock((31, 41)))], PASSED.snapshots)
UNDONE = History(
    [*FORGOTTEN.segments, Segment("d", 21, 30, "a")], [checkpoint("a", 11), *FORGOTTEN.snapshots]
)
PASSED_AND_UNDONE = History([*PASSED.segments, Segment("d", 21, 25, "a")], PASSED.snapshots)


@pytest.mark.parametrize(
    ("history", "first_step", "stops", "origin"),
    [
        (ROLLED_BACK, 11, {"a": 11}, 11),
        (ROLLED_BACK, 15, {"a": 11, "b": 15}, 11),
        (ROLLED_BACK, 21, {}, None),
        (ROLLED_BACK, 23, {}, None),
        (ROLLED_BACK, 5, {"a": 5}, None),
        (FORGOTTEN, 23, {"a": 23}, 21),
        (FORGOTTEN, 11, {"b": 11}, 11),
        (FORGOTTEN, 0, {}, None),
        (PASSED, 21, {"a": 21}, 21),
        (THINNED, 21, {}, None),
        (UNDONE, 11, {}, None),
        (UNDONE, 35, {"a": 21, "d": 35}, 21),
        (PASSED_AND_UNDONE, 31, {"b": 31}, 31),
    ],
)
def test_a_run_takes_the_furthest_state_of_its_own_history(history, first_step, stops, origin):
    history = restarted(history, first_step)
    assert {run: stop for run, stop in snapshots.surviving(history.segments).items() if run != "c"} == stops
    assert next((state.step for state in reversed(snapshots.usable(history, "x"))), None) == origin


def named(name, *arguments, **options):
    return replace(timed(*arguments, **options), simulation=name)


SCAN = [named("A", "a", 0, range(20), (10, 20)), named("B", "b", 0, range(20), (10, 20))]
FORKS = [SCAN[0], *(named(run.upper(), run, 20, range(20, 40), (40,), "a") for run in "de")]


@pytest.mark.parametrize(
    ("runs", "name", "first_step", "follows"),
    [
        (SCAN, "A", 20, "a"),
        (SCAN, "B", 20, "b"),
        (SCAN, "", 20, ""),
        (SCAN, "batch job 3", 20, ""),
        (SCAN[:1], "batch job 2", 20, "a"),
        ([SCAN[0], replace(SCAN[1], simulation="A")], "A", 20, ""),
        ([*SCAN, named("A", "d", 20, range(20, 40), (40,), "a")], "B", 20, "b"),
        ([*SCAN, named("A", "d", 20, range(20, 40), (40,), "a")], "B", 40, "b"),
        ([SCAN[0], Segment("d", 0, 0, simulation="batch job 2")], "batch job 2", 20, "a"),
        (FORKS, "D", 40, "d"),
        (FORKS, "E", 40, "e"),
        (FORKS, "batch job 4", 40, "e"),
    ],
)
def test_a_name_decides_if_an_earlier_run_has_had_it(runs, name, first_step, follows):
    assert parent(runs, first_step, first_step, simulation=name) == follows


def test_the_grid_decides_between_two_simulations():
    runs = [replace(SCAN[0], grid=(8,)), replace(SCAN[1], grid=(16,))]
    assert parent(runs, 20, 20, grid=(8,)) == "a"


@pytest.mark.parametrize(
    ("time", "follows"),
    [(20, "a"), (19, "a"), (19.001, "a"), (29, "a"), (None, "a"), (0, ""), (15, ""), (100, "")],
)
@pytest.mark.parametrize("name", ["", "A"])
def test_a_sole_candidate_goes_on_unless_the_times_contradict_it(time, follows, name):
    assert parent(SCAN[:1], 20, time, simulation=name) == follows


@pytest.mark.parametrize("checkpoints", [(), (100,), (10, 100)])
@pytest.mark.parametrize(
    "times",
    [
        pytest.param([1.3**step for step in range(101)], id="grows on every step"),
        pytest.param([*(step / 1000 for step in range(98)), 1, 2, 3], id="has just recovered from a shock"),
    ],
)
def test_an_adaptive_time_step_is_judged_by_its_length_at_the_checkpoint(times, checkpoints):
    runs = [timed("a", 0, times[:100], checkpoints)]
    assert parent(runs, 100, times[100]) == "a"
    assert parent(runs, 100, 20 * times[100]) == ""


@pytest.mark.parametrize("stray", [-5, 0, 1000])
def test_a_stray_time_just_before_the_checkpoint_hides_no_contradiction(stray):
    runs = [timed("a", 0, [*range(18), stray, 19], (20,))]
    assert [parent(runs, 20, time) for time in (20, 1, 100)] == ["a", "", ""]


def test_a_clock_that_runs_backwards_contradicts_nothing():
    assert parent([timed("a", 0, range(20, 0, -1), (20,))], 20, 0) == "a"


@pytest.mark.parametrize(("time", "follows"), [(2.0, "a"), (2.2, "b"), (2.13, ""), (0, "")])
def test_clocks_that_are_close_decide_only_by_an_exact_fit(time, follows):
    runs = [timed(run, 0, [pace * n for n in range(20)], (20,)) for run, pace in (("a", 0.1), ("b", 0.11))]
    assert parent(runs, 20, time) == follows


@pytest.mark.parametrize(("end", "follows"), [(41, "a"), (40, "")])
def test_a_short_run_whose_pace_happens_to_fit_does_not_displace_one_that_reached_the_step(end, follows):
    """Unless "a" has put step 40 at that very time, "b" may have got there too, on a cluster that died."""
    uneven = [step + (step % 2) / 4 for step in range(end)]
    assert parent([timed("a", 0, uneven, (40,)), timed("b", 0, range(12), (10,))], 40, 40) == follows


@pytest.mark.parametrize(("clock", "follows"), [(11, "a"), (0, ""), (30, "a")])
def test_the_states_have_the_times_that_older_releases_did_not_note_for_the_runs(clock, follows):
    states = [
        replace(checkpoint(run, 11), since=0, times=snapshots.Times(first, first + 10))
        for run, first in (("a", 0), ("e", clock))
    ]
    history = restarted(History([Segment("a", 0, 25), Segment("e", 0, 12)], states), 11)
    assert lineage.decided(history, Moment(11, 11)).segments[-1].parent == follows


@pytest.mark.parametrize(
    ("first_step", "times", "follows"),
    [
        (0, [10 + k for k in range(12)], "a"),
        (0, [10 + k / 10 for k in range(12)], "a"),
        (0, [9 + k for k in range(12)], "a"),
        (0, range(12), ""),
        (5, range(10, 13), "a"),
        (5, range(5, 8), ""),
        (5, range(5, 10), "b"),
        (9, range(9, 10), "b"),
        (9, [9.1, 10.2], "b"),
        (9, range(10, 13), "a"),
    ],
)
def test_the_times_of_the_runs_tell_a_wrong_first_step_without_any_state(first_step, times, follows):
    true = timed("a", 0, range(12), checkpoints=(5, 10))
    second = timed("b", first_step, times, checkpoints=(10,), follows="a" if first_step else "")
    assert parent([true, second], 10, 10) == follows


@pytest.mark.parametrize(("own_time", "next_time", "follows"), [(9.5, 11, "b"), (10, 12, "b"), (10, 10, "a")])
def test_the_restarts_time_tells_one_repeated_longer_step_from_a_mistake(own_time, next_time, follows):
    runs = [timed("a", 0, range(10), checkpoints=(10,)), timed("b", 9, [own_time], (10,), follows="a")]
    assert parent(runs, 10, next_time) == follows


def parent_beside_states_of_a(runs, step, time):
    history = restarted(History(runs, [checkpoint("a", saved) for saved in range(10, 200, 10)]), step)
    return lineage.decided(history, Moment(step, time)).segments[-1].parent


@pytest.mark.parametrize("seed", range(20))
def test_a_rollback_that_repeats_uneven_times_is_followed_however_the_abandoned_mean_pace_fits(seed):
    random = Random(seed)
    times = [step + 0.3 * (random.randrange(2) if seed else step % 2) for step in range(200)]
    runs = [timed("a", 0, times, range(10, 200, 10)), timed("b", 10, times[10:65], range(20, 65, 10), "a")]
    assert {parent_beside_states_of_a(runs, step, times[step]) for step in range(20, 66, 5)} == {"b"}


@pytest.mark.parametrize("checkpoints", [(), (15, 18, 19)])
def test_an_uneven_rollback_is_followed_though_its_time_at_the_checkpoint_is_forgotten(checkpoints):
    times = [*range(16), 17, 19, 21]
    runs = [timed("a", 0, times[:15]), timed("b", 5, times[5:], checkpoints, "a")]
    assert parent(runs, 15, 15) == "b"


def test_a_name_leads_back_to_an_abandoned_run_where_uneven_times_cannot():
    times = [*range(15), 15.5]
    runs = [named("A", "a", 0, times[:15], (15,)), named("B", "b", 5, times[5:15], (15,), "a")]
    assert parent(runs, 15, times[15]) == "b"
    assert parent(runs, 15, times[15], simulation="A") == "a"


def test_a_mistaken_first_step_still_shows_where_the_true_runs_checkpoint_is_forgotten():
    runs = [timed("a", 0, range(200), range(10, 200, 10)), timed("b", 10, range(11, 36), (20, 30), "a")]
    assert parent_beside_states_of_a(runs, 30, 30) == "a"


def test_a_clock_that_stands_still_shows_no_mistake():
    runs = [timed("a", 0, [0] * 12, checkpoints=(5, 10)), timed("b", 5, [0] * 5, follows="a")]
    assert parent(runs, 10, 0) == "b"


@pytest.mark.parametrize(("arrays", "stops"), [("own", {"a": 11, "b": 21}), ("other", {"a": 21})])
def test_a_rollback_without_a_job_counts_unless_it_is_of_another_simulation(arrays, stops):
    """The run "b" was noted on a new cluster, which had not read the directory."""
    saved = History(ROLLED_BACK.segments[:1], ROLLED_BACK.snapshots)
    segments = lineage.merged_segments(saved, [Segment("b", 11, 11, arrays=arrays, unserved=True)])
    found = snapshots.surviving(restarted(History(segments, saved.snapshots), 21, "own").segments)
    assert {run: stop for run, stop in found.items() if run != "c"} == stops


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
    assert restarted(History(lineage.merged_segments(saved, held)), 40).segments[-1].follows == "d"


@pytest.mark.parametrize(("first", "follows"), [((10, 10), "a"), ((17, 17), "a"), ((10, 20), "b")])
def test_a_restart_passes_over_a_mistaken_run_that_another_has_followed(first, follows):
    """Only the restart's own first time tells that from a rollback within a new phase."""
    runs = [timed("a", 0, range(10), (10,)), timed("b", 0, range(10, 30), (10, 20))]
    runs.append(timed("d", 20, range(30, 33), follows="b"))
    assert parent(runs, 10, first[1], first[0]) == follows


@pytest.mark.parametrize(
    ("abandoned", "times"),
    [([min(step, 19) + 1e-6 * step for step in range(40)], range(20, 30)), ([0] * 10 + [1] * 30, [1] * 10)],
)
def test_a_rollback_is_believed_where_the_abandoned_runs_clock_stood_still(abandoned, times):
    runs = [timed("a", 0, abandoned, (20, 30)), timed("b", 20, times, (30,), follows="a")]
    assert parent(runs, 30, 2 * times[-1] - times[-2]) == "b"


def test_a_run_that_ended_before_its_first_step_leaves_the_choice_to_the_next():
    runs = [timed("a", 0, range(10), (10,)), timed("b", 0, range(10, 20), (10,)), Segment("d", 10, 10, "a")]
    assert parent(runs, 10, 20) == "b"


def test_the_times_of_a_run_without_a_job_choose_whom_it_follows():
    saved = History([timed("a", 0, range(10), (10,)), timed("b", 0, range(10, 20), (10,))])
    refused = replace(timed("d", 10, range(20, 25)), unserved=True)
    assert lineage.merged_segments(saved, [refused])[-1].follows == "b"


def test_a_run_that_is_read_from_a_directory_before_its_first_time_has_its_candidates_again():
    runs = [timed("a", 0, range(10), (10,)), timed("b", 0, range(10, 20), (10,)), Segment("c", 10, 10, "a")]
    assert restarted(History(runs), 10).segments[-1].candidates == ("a", "b")


def test_a_rollback_is_believed_though_the_time_step_had_collapsed_just_after_its_checkpoint():
    abandoned = timed("a", 0, [min(step, 29) + 1e-6 * max(0, step - 29) for step in range(40)], (30, 40))
    runs = [abandoned, timed("b", 30, range(30, 40), (40,), follows="a")]
    assert parent(runs, 40, 40) == "b"


def test_a_rollback_with_shorter_steps_outlasts_a_link_without_a_step():
    abandoned = timed("a", 0, [min(step, 29) + 1e-6 * max(0, step - 29) for step in range(40)], (30, 40))
    rollback = timed("b", 30, [30 + 0.25 * step for step in range(10)], (35, 40), follows="a")
    history = lineage.with_run(History([abandoned, rollback]), Segment("d", 40, 40))
    assert parent(history.segments, 35, 31.25) == "b"


@pytest.mark.parametrize("first_step", [5, 10, 15, 25])
@pytest.mark.parametrize("is_new_phase", [False, True])
@pytest.mark.parametrize("empty_links", [[10], [10, 10], [10, 20]])
def test_a_new_phase_outlasts_a_link_without_a_step(first_step, is_new_phase, empty_links):
    history = History([timed("a", 0, range(10), (5, 10)), timed("b", 0, range(10, 20), (5, 10))])
    for n, step in enumerate(empty_links):
        history = lineage.with_run(history, Segment(f"empty{n}", step, step))
        history = lineage.decided(history, None)
    first = Moment(first_step, first_step + 10 * is_new_phase)
    history = restarted(history, first_step)
    history = lineage.decided(history, first)
    assert snapshots.surviving(history.segments).keys() & {"a", "b"} == {"b" if is_new_phase else "a"}


def test_a_run_without_times_keeps_its_parent():
    """Its times were all NaN."""
    runs = [timed("a", 0, range(10), (10,)), timed("b", 0, range(10, 20), (10,)), Segment("d", 10, 15, "a")]
    assert parent(runs, 15, 15) == "d"


@pytest.mark.parametrize("has_empty_link", [False, True])
@pytest.mark.parametrize(
    ("pace", "first", "follows"),
    [
        (0.01, (30, 30), "a"),
        (0.01, (34, 36), "a"),
        (3, (30, 30), "a"),
        (0.01, (30, 0.3), "b"),
        (0.01, (30, 15), ""),
        (0.01, (30, 0), ""),
        (0.95, (30, 30), "a"),
        (0.95, (30, 30.1), ""),
    ],
)
def test_a_trial_from_step_0_is_passed_over_if_the_restarts_time_rules_it_out(
    has_empty_link, pace, first, follows
):
    """In the last the time is nearer to the first run's, but a longer time step explains it too."""
    runs = [timed("a", 0, range(30), (20, 30)), timed("b", 0, [pace * n for n in range(35)], (20, 30))]
    history = restarted(History(runs + [Segment("d", 30, 30, "b")] * has_empty_link), 30)
    history = lineage.decided(history, Moment(*first))
    assert snapshots.surviving(history.segments).keys() & {"a", "b"} == set(follows)


@pytest.mark.parametrize("trial_pace", [1e-6, 0.01])
@pytest.mark.parametrize("time", [0, 1])
def test_a_clock_that_starts_again_does_not_lead_back_to_a_slow_trial(trial_pace, time):
    runs = [timed("a", 0, [trial_pace * n for n in range(12)], (10,)), timed("b", 0, range(12), (10,))]
    assert parent(runs, 10, time) != "a"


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


@pytest.mark.parametrize("trial_steps", [1, 3])
@pytest.mark.parametrize("first_step", [30, 40])
@pytest.mark.parametrize("has_time", [False, True])
def test_a_trial_cannot_be_told_from_a_rollback_that_went_on_unrecorded(trial_steps, first_step, has_time):
    runs = [timed("a", 0, range(40), (30, 40)), timed("b", 10, range(10, 10 + trial_steps), follows="a")]
    assert parent(runs, first_step, first_step if has_time else None) == ""


def test_a_rollback_without_a_step_leaves_no_doubt():
    assert parent([timed("a", 0, range(40), (30, 40)), timed("b", 10, [], follows="a")], 40, 40) == "b"


@pytest.mark.parametrize(
    ("rollback_steps", "adopted", "follows"), [(0, {"d": 29}, "d"), (0, {"a": 9}, "b"), (20, {"d": 29}, "b")]
)
def test_adopting_a_state_undoes_a_rollback_that_has_put_no_step(rollback_steps, adopted, follows):
    runs = [timed("a", 0, range(20), (10, 20)), timed("d", 20, range(20, 30), (30,), "a")]
    runs.append(timed("b", 10, range(10, 10 + rollback_steps), follows="a"))
    history = History(lineage.adopting(restarted(History(runs), 30).segments, adopted))
    assert lineage.decided(history, Moment(30, 30)).segments[-1].parent == follows


def test_the_run_after_an_undecided_restart_goes_on_from_it():
    rivals = [timed("a", 0, range(50), (10, 30, 40, 50)), timed("b", 10, range(10, 20), (20,), "a")]
    assert parent([*rivals, replace(timed("d", 30, range(30, 40), (40,)), is_orphan=True)], 40, 40) == "d"


def test_a_run_that_began_at_the_step_is_a_rival_of_a_later_trial():
    production = [timed("a", 0, range(20), (20,)), timed("b", 30, range(30, 35), follows="a")]
    assert parent([*production, timed("d", 20, range(20, 23), follows="a")], 30, 30) == ""


@pytest.mark.parametrize(("time", "follows"), [(40, "a"), (25, "b")])
def test_another_time_step_tells_the_two_apart(time, follows):
    runs = [timed("a", 0, range(40), (30, 40)), timed("b", 10, [10, 10.5, 11], follows="a")]
    assert parent(runs, 40, time) == follows


@pytest.mark.parametrize("known_end", [28, 40])
@pytest.mark.parametrize("new_pace", [0.5, 2, 100])
@pytest.mark.parametrize(("rollbacks_pace", "follows"), [(1, ""), (0.5, "a")])
def test_a_rollback_may_have_changed_its_time_step_unrecorded(known_end, new_pace, rollbacks_pace, follows):
    times = [min(step, 22) + new_pace * max(0, step - 22) for step in range(40)]
    abandoned = timed("a", 0, times[:known_end], (20, min(known_end, 30)))
    rollback = timed("b", 10, [10 + rollbacks_pace * n for n in range(10)], (20,), "a")
    assert parent([abandoned, rollback], 30, times[30]) == follows


def test_that_holds_where_the_abandoned_runs_time_at_the_rollbacks_end_is_forgotten():
    times = [min(step, 11 + step / 2) for step in range(40)]
    runs = [timed("a", 0, times, (30, 40)), timed("b", 10, times[10:20], (20,), "a")]
    assert parent(runs, 30, times[30]) == ""


@pytest.mark.parametrize("name", "AB")
def test_a_name_tells_a_trial_from_a_rollback(name):
    runs = [named("A", "a", 0, range(40), (30, 40)), named("B", "b", 10, range(10, 13), follows="a")]
    assert parent(runs, 40, 40, simulation=name) == name.lower()


def test_the_last_states_of_both_are_offered_and_kept():
    runs = [timed("a", 0, range(40), (30, 40)), timed("b", 10, range(10, 20), (20,), "a")]
    states = [*(checkpoint("a", step) for step in (10, 30, 40)), checkpoint("b", 20)]
    history = lineage.decided(restarted(History(runs, states), 30), None)
    assert side_states.candidates_of(history, "c") == [checkpoint("b", 20), checkpoint("a", 30)]
    assert {checkpoint("b", 20), checkpoint("a", 30)} <= {*side_states.worth_keeping(history, "x", 2)}


def test_a_run_that_was_killed_past_its_last_checkpoint_is_no_rival_of_its_restart():
    runs = [timed("a", 0, range(17), (10,)), timed("b", 10, range(10, 12), follows="a")]
    assert parent(runs, 20, 20) == "b"


def test_a_rollback_that_has_closed_is_followed_as_far_as_it_came():
    rollback = timed("b", 10, range(10, 30), (20, 30), "a")
    assert parent([timed("a", 0, range(40), (30, 40)), rollback], 30, 30) == "b"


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


@pytest.mark.parametrize("known_end", [20, 50])
def test_a_closed_trial_is_not_followed_although_productions_state_for_the_step_is_gone(known_end):
    """It was thinned out, or the cluster was killed before it was saved."""
    production = timed("a", 0, range(known_end), (known_end - 10, known_end))
    trial = timed("b", 10, range(10, 13), follows="a")
    assert parent([production, trial], 30, 30) == ""


def uneven_times(seed, start, count):
    random = Random(seed)
    return [*accumulate((random.uniform(0.9, 1.1) for _ in range(count - 1)), initial=start)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 5322")
def test_a_return_to_an_abandoned_run_with_uneven_times_does_not_follow_the_rollback():
    times = uneven_times(0, 0, 41)
    rollback = timed("b", 10, uneven_times(1, times[10], 30), (30, 40), "a")
    assert parent([timed("a", 0, times[:40], (30, 40)), rollback], 40, times[40]) != "b"


@pytest.mark.parametrize("seed", range(1, 6))
@pytest.mark.parametrize("repeats_checkpoint", [False, True])
def test_a_return_that_repeats_the_abandoned_runs_time_does_not_follow_the_rollback(seed, repeats_checkpoint):
    times = uneven_times(0, 0, 45)
    rollback = timed("b", 10, uneven_times(seed, times[10], 30), (30, 40), "a")
    assert parent([timed("a", 0, times, (30, 40)), rollback], 40, times[40 - repeats_checkpoint]) != "b"


def test_a_return_that_is_far_from_the_rollbacks_time_does_not_follow_it():
    times = uneven_times(0, 0, 41)
    slower = [times[10] + 0.7 * time for time in uneven_times(1, 0, 30)]
    runs = [timed("a", 0, times[:40], (30, 40)), timed("b", 10, slower, (30, 40), "a")]
    assert parent(runs, 40, times[40]) == ""


@pytest.mark.parametrize(
    "time_step",
    [
        lambda random: random.uniform(0.9, 1.1),
        lambda random: random.uniform(0.1, 2),
        lambda random: random.choice([0.1, 0.2, 0.4]),
        lambda random: random.choice([1, 2]) / 1024,
        lambda random: random.choice([1, 2]) / 7,
    ],
)
def test_a_rollbacks_own_restart_finds_no_contender(time_step):
    for random in map(Random, range(300)):
        old = [*accumulate(time_step(random) for _ in range(45))]
        new = [*accumulate((time_step(random) for _ in range(31)), initial=old[9])][1:]
        runs = [timed("a", 0, old, (30, 40)), timed("b", 10, new[:30], (30, 40), "a")]
        history = restarted(History(runs), 40)
        assert history.segments[-1].long_shots == ("a",)
        assert not contenders(history, history.segments[-1], Moment(40, new[30]), "b")


@pytest.mark.parametrize("seed", range(5))
def test_an_unmarked_uneven_run_goes_on_beside_a_longer_copy_or_a_forgotten_first_step(seed):
    times = uneven_times(seed, 0, 400)
    first, forgetful = timed("a", 0, times[:20]), timed("b", 0, times[20:])
    assert parent([timed("b", 0, times), first], 20, times[20]) == "a"
    assert parent([first, forgetful], 20, times[20]) == "a"
    assert parent([first, forgetful, timed("d", 20, times[20:100], follows="a")], 100, times[100]) == "d"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 5323")
def test_an_unnamed_member_with_the_same_times_and_no_marks_follows_no_other():
    assert parent([timed("a", 0, range(20)), timed("b", 0, range(25))], 20, 20) != "a"


def test_an_unmarked_uneven_run_goes_on_after_a_longer_try():
    times = uneven_times(1, 0, 21)
    assert parent([timed("a", 0, uneven_times(0, 0, 25)), timed("b", 0, times[:20])], 20, times[20]) == "b"


def test_an_unnamed_member_with_uneven_times_and_no_marks_follows_no_earlier_one():
    times = uneven_times(0, 0, 25)
    assert parent([timed("b", 0, uneven_times(1, 0, 20)), timed("a", 0, times)], 20, times[20]) == ""


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 5323")
def test_an_unnamed_member_with_uneven_times_and_no_marks_follows_no_other():
    times = uneven_times(0, 0, 25)
    assert parent([timed("a", 0, times), timed("b", 0, uneven_times(1, 0, 20))], 20, times[20]) != "b"


def restarted_member(marks=()):
    """Its restart at step 20 has left a mark there, whether or not it marks any checkpoint itself."""
    times = uneven_times(1, 0, 40)
    return [timed("b", 0, times[:20], (20,)), timed("d", 20, times[20:], marks, "b")]


def test_nor_does_it_follow_one_whose_only_mark_a_restart_has_left():
    times = uneven_times(0, 0, 25)
    assert parent([*restarted_member(), timed("a", 0, times)], 20, times[20]) == ""


def test_that_member_can_still_roll_back_if_anything_speaks_for_it():
    other, time = timed("a", 0, uneven_times(0, 0, 25)), uneven_times(1, 0, 21)[20]
    first, second = restarted_member()
    assert parent([first, second, other], 20, time) == "b"
    assert parent([first, other, second], 20, time - 0.1) == "b"
    assert parent([*restarted_member((40,)), other], 20, time - 0.1) == "b"
    assert parent([first, timed("d", 20, [], follows="b"), other], 20, time) == "b"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 5323")
def test_an_unmarked_member_that_rolls_back_after_a_restart_follows_no_other():
    times = uneven_times(0, 0, 30)
    own = [timed("a", 0, times[:25], (25,)), timed("d", 25, times[25:], follows="a")]
    assert parent([timed("b", 0, uneven_times(1, 0, 20)), *own], 20, times[20]) != "b"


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


@pytest.mark.parametrize("marks", [(10,), (20, 30)])
def test_a_spin_up_takes_no_place_from_members_with_clocks_of_their_own(marks):
    members = [paced(run, pace, range(10), (10,), start=marks[-1]) for pace, run in enumerate("abde", 2)]
    assert kept_after([timed("s", 0, range(marks[-1]), marks), *members]) == {(run, 10) for run in "abde"}


def test_the_member_that_has_gone_on_furthest_leaves_the_others_their_places():
    runs = [paced(run, pace, range(10), (10,)) for pace, run in enumerate("abde", 1)]
    runs += [paced("f", 1, range(10, 33), (20, 30), "a"), paced("g", 2, range(10, 20), (20,), "b")]
    assert {("d", 10), ("e", 10), ("f", 30)} <= kept_after(runs)


def test_so_does_one_that_was_the_longest_from_the_start():
    others = [paced(run, pace, range(10), (10,)) for pace, run in enumerate("bde", 2)]
    assert {("a", 30), ("b", 10), ("d", 10)} <= kept_after([timed("a", 0, range(33), (20, 30)), *others])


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


def test_a_run_whose_only_mark_was_restarted_from_is_no_contender():
    old, new = uneven_times(0, 0, 60), uneven_times(1, 0, 21)
    runs = [timed("a", 0, old[:30], (30,)), timed("d", 30, old[30:], (60,), "a")]
    assert parent([*runs, timed("b", 0, new[:20], (20,))], 20, new[20]) == "b"


@pytest.mark.parametrize("mistyped", [40, 200])
@pytest.mark.parametrize("length", [1, 15])
@pytest.mark.parametrize("times", [range(41), uneven_times(0, 0, 41)])
def test_a_run_whose_first_step_was_corrected_leaves_no_rival(times, length, mistyped):
    runs = [timed("a", 0, times[:20], (20,)), timed("b", mistyped, times[20 : 20 + length], follows="a")]
    assert parent([*runs, timed("d", 20, times[20:30], (30,), "a")], 40, times[40]) == "d"


@pytest.mark.parametrize("times", [range(35), [0] * 35])
def test_a_later_run_with_the_same_first_time_may_be_the_mistake(times):
    runs = [timed("a", 0, times[:20], (20,)), timed("b", 30, times[30:], follows="a")]
    assert parent([*runs, timed("d", 20, times[30:31], follows="a")], 30, times[30]) != "d"


@pytest.mark.parametrize(("time", "follows"), [(29, "a"), (29.5, "a"), (38, "b"), (39, "b"), (39.5, "b")])
def test_the_leap_of_a_run_with_a_stale_first_step_is_no_time_step(time, follows):
    runs = [timed("a", 0, range(30), (20, 30)), timed("b", 20, range(30, 40), (30,), "a")]
    assert parent(runs, 30, time) == follows


def test_an_empty_run_with_a_mistyped_first_step_leaves_no_rival():
    runs = [timed("a", 0, range(20), (20,)), timed("b", 200, [], follows="a")]
    assert parent([*runs, timed("d", 20, range(20, 30), (30,), "a")], 40, 40) == "d"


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
