"""Which run a restart follows: the one that it names, or else the only one that it can have come from."""

from itertools import accumulate, pairwise
from random import Random

import pytest
from msgspec.structs import replace

from tailrace.protocol.restarts import orphans
from tailrace.protocol.state import lineage, snapshots
from tailrace.protocol.state.legs import Leg, whole_run
from tailrace.protocol.state.snapshots import History, Moment, Segment
from tests.unit.campaign.test_lineage import checkpoint, restarted, timed


def ran(run, first_step, end, checkpoints=(), follows="", **facts):
    """A run whose times are its steps, and whose end is known unless the facts say otherwise."""
    facts = {"has_ended": True, "launch": f"id-{run[0]}"} | facts
    return replace(timed(run, first_step, range(first_step, end), checkpoints, follows), **facts)


def after_first_time(runs, first_step, time=None, **facts):
    first = None if time is None else Moment(first_step, time)
    return lineage.decided(restarted(History(runs), first_step, **facts), first).segments


def parent(runs, first_step, time=None, **facts):
    """It is empty for an orphan."""
    return str(after_first_time(runs, first_step, time, **facts)[-1].parent)


PRODUCTION = ran("a", 0, 40, (30, 40))
KILLED = ran("a", 0, 27, (10, 20), has_ended=False)
BLOW_UP = [ran("a", 0, 100, (90, 100)), ran("b", 20, 40, (30, 40), "a")]
SCAN = [ran("a", 0, 20, (10, 20), simulation="A"), ran("b", 0, 20, (10, 20), simulation="B")]
LEGS = [ran("a", 0, 12, (10,), has_ended=False), ran("a+1", 12, 25, (20,), "a")]


@pytest.mark.parametrize(
    ("runs", "first_step", "follows"),
    [
        pytest.param([PRODUCTION], 0, "", id="a new start"),
        pytest.param([PRODUCTION], 40, "a", id="a chain"),
        pytest.param([PRODUCTION], 10, "a", id="a rollback"),
        pytest.param([PRODUCTION], 35, "a", id="a checkpoint without a mark"),
        pytest.param([PRODUCTION], 60, "a", id="a batch job that no cluster saw"),
        pytest.param([ran("a", 0, 27, (10, 20)), ran("b", 20, 25, (25,), "a")], 25, "b", id="a crash"),
        pytest.param([KILLED], 30, "a", id="a killed cluster"),
        pytest.param([KILLED, ran("b", 20, 40, (30, 40), "a")], 40, "b", id="and its restart"),
        pytest.param([KILLED, ran("b", 10, 40, (30, 40), "a")], 40, "", id="which went back further"),
        pytest.param([PRODUCTION, ran("t", 10, 13, (), "a")], 40, "", id="a short trial"),
        pytest.param(
            [PRODUCTION, ran("b", 10, 20, (20,), "a")], 30, "", id="or a rollback that went on unseen"
        ),
        pytest.param(
            [PRODUCTION, ran("t", 30, 45, (45,), "a"), ran("b", 40, 60, (60,), "a")],
            60,
            "b",
            id="a trial that production has passed",
        ),
        pytest.param(
            [PRODUCTION, ran("t", 10, 13, (), "a", has_ended=False)], 40, "", id="with no known end"
        ),
        pytest.param([PRODUCTION, ran("t", 10, 13, (), "a")], 60, "", id="and an unseen batch job"),
        pytest.param([PRODUCTION, ran("f", 0, 25, (10, 20))], 40, "a", id="a forgotten first step"),
        pytest.param([PRODUCTION, ran("f", 0, 45, (30, 40))], 40, "", id="that came as far"),
        pytest.param(BLOW_UP, 40, "", id="a blow-up"),
        pytest.param(BLOW_UP, 20, "a", id="its rollback again"),
        pytest.param([ran("a", 0, 20), ran("b", 0, 25)], 20, "", id="members without marks"),
        pytest.param(
            [ran("a", 0, 25, (25,)), ran("d", 25, 30, (), "a"), ran("b", 0, 20)],
            20,
            "",
            id="a restart's mark",
        ),
        pytest.param([BLOW_UP[0], ran("b", 20, 45, (30, 40), "a")], 42, "", id="an unmarked one after that"),
        pytest.param(
            [ran("a", 0, 58, (30,)), ran("b", 30, 55, (55,), "a")], 55, "b", id="one mark for each batch job"
        ),
        pytest.param(
            [ran("a", 0, 30, (30,)), ran("d", 30, 60, (60,), "a"), ran("b", 0, 20, (20,))],
            20,
            "",
            id="beside another simulation that may have gone back",
        ),
        pytest.param(
            [ran("a", 0, 20, (20,)), ran("m", 200, 201, (), "a"), ran("b", 20, 30, (30,), "a")],
            30,
            "b",
            id="a mistyped first step",
        ),
        pytest.param(
            [ran("a", 0, 20, (20,)), ran("m", 200, 201, (), "a"), ran("b", 20, 30, (30,), "a")],
            40,
            "",
            id="a mistyped first step and then an unseen batch job, which look like a trial",
        ),
        pytest.param(
            [ran("a", 0, 20, (20,)), ran("b", 30, 35, (), "a"), ran("t", 20, 23, (), "a")],
            30,
            "",
            id="a trial after a restart at that step",
        ),
        pytest.param(
            [ran("a", 0, 20, (20,)), ran("b", 40, 45, (), "a"), ran("t", 20, 23, (), "a")],
            30,
            "",
            id="a trial after a restart beyond that step",
        ),
        pytest.param(LEGS, 10, "a", id="a first leg"),
        pytest.param(LEGS, 20, "a+1", id="a later leg"),
    ],
)
def test_a_restart_follows_its_only_candidate(runs, first_step, follows):
    assert parent(runs, first_step, first_step) == follows


@pytest.mark.parametrize("steps_in_last_leg", [0, 1])
def test_a_run_that_crashed_before_its_first_mark_is_no_candidate_once_its_old_legs_are_dropped(
    steps_in_last_leg, monkeypatch
):
    monkeypatch.setattr(lineage, "RECENT_LEGS", 1)
    crashed = [ran("b", 40, 41, (), "a"), *(ran(f"b+{n}", 40 + n, 41 + n, (), "b") for n in range(1, 20))]
    crashed.append(ran("b+20", 60, 60 + steps_in_last_leg, (), "b"))
    runs = [PRODUCTION, *crashed, ran("d", 40, 45, (45,), "a")]
    assert len(fewer := lineage.recent(runs)) < 7
    assert parent(fewer, 45, 45) == parent(runs, 45, 45) == "d"


@pytest.mark.parametrize("seed", range(20))
def test_dropping_old_legs_changes_no_restarts_parent_however_many_checkpoints_they_mark(seed, monkeypatch):
    monkeypatch.setattr(lineage, "RECENT_LEGS", 1)
    random, runs, without_legs = Random(seed), [], []
    for name, first in [("a", 0), ("b", 20), ("d", random.choice([0, 20, 40]))]:
        ends = [*accumulate((random.randint(0, 3) for _ in range(40)), initial=first)]
        marks = range(first + 10, ends[-1] - random.choice([0, 30]), random.choice([2, 10]))
        for number, (start, end) in enumerate(pairwise(ends)):
            follows = str(runs[-1].run) if number else "a" * bool(first)
            runs.append(ran(f"{name}+{number}", start, end, marks, follows, has_ended=number == 39))
        without_legs.append(ran(name, first, ends[-1], marks, "a" * bool(first)))
    assert len(fewer := lineage.recent(runs)) <= 3 * 10
    for step in range(0, 120, 2):
        assert whole_run(parent(fewer, step, step)) == whole_run(parent(runs, step, step)), step
        # A wrong time is found out at least where it would be in runs without legs.
        assert whole_run(parent(fewer, step, step - 15)) in ("", parent(without_legs, step, step - 15)), step


def uneven(run, seed, first_step, end, start=0, **facts):
    random = Random(seed)
    times = accumulate((random.uniform(0.9, 1.1) for _ in range(first_step + 1, end)), initial=start)
    return replace(timed(run, first_step, [*times], **facts), has_ended=True)


@pytest.mark.parametrize("time", [0, 20, 39, 40, 41, 70, None])
def test_no_time_chooses_between_two_candidates(time):
    rollback = uneven("b", 1, 10, 40, 10, checkpoints=(30, 40), follows="a")
    assert parent([uneven("a", 0, 0, 40, checkpoints=(30, 40)), rollback], 40, time) == ""
    assert (
        parent([PRODUCTION, replace(timed("b", 0, range(30, 70), (30, 40)), has_ended=True)], 40, time) == ""
    )
    assert parent([uneven("a", 0, 0, 25), uneven("b", 1, 0, 20)], 20, time) == ""


@pytest.mark.parametrize(("stated", "follows"), [("id-a", "a"), ("id-b", "b"), ("b", "b"), ("id-x", "")])
@pytest.mark.parametrize("facts", [{}, {"simulation": "other"}, {"is_forgotten": True}])
def test_a_restart_follows_the_run_that_it_names_whatever_its_name_and_time(stated, follows, facts):
    runs = [replace(run, **facts) for run in BLOW_UP]
    assert not restarted(History(runs), 40, stated_parent=stated).segments[-1].awaits_time
    assert parent(runs, 40, -1000, stated_parent=stated) == follows


def test_an_unknown_id_is_not_taken_for_the_only_candidate():
    assert parent([PRODUCTION], 40, 40, stated_parent="id-x") == ""


@pytest.mark.parametrize(
    ("runs", "time", "follows"),
    [([PRODUCTION], 60, "a"), ([KILLED], 60, "a"), (LEGS, 60, "a+1"), ([PRODUCTION], 0, ""), (SCAN, 60, "")],
)
def test_naming_a_run_that_nobody_saw_costs_no_earlier_state(runs, time, follows):
    assert parent(runs, 60, time, stated_parent="id-x") == parent(runs, 60, time) == follows


@pytest.mark.parametrize(("first_step", "follows"), [(0, ""), (10, "a"), (12, "a"), (20, "a+1")])
@pytest.mark.parametrize("stated", ["id-a", "a", "a+1"])
def test_an_id_stands_for_all_legs(first_step, follows, stated):
    assert parent(LEGS, first_step, stated_parent=stated) == follows
    assert all(leg.is_forgotten for leg in lineage.forgetting(LEGS, stated))


@pytest.mark.parametrize(
    ("runs", "name", "first_step", "follows"),
    [
        (SCAN, "A", 20, "a"),
        (SCAN, "B", 20, "b"),
        (SCAN[:1], "B", 20, ""),
        (SCAN[:1], "", 20, ""),
        ([PRODUCTION], "A", 40, ""),
        ([*SCAN, ran("d", 20, 40, (40,), "a", simulation="A")], "B", 40, "b"),
        ([SCAN[0], ran("d", 10, 13, (), "a", simulation="branch")], "branch", 10, "a"),
        ([SCAN[0], ran("d", 10, 13, (), "a", simulation="branch")], "branch", 20, "d"),
        ([SCAN[0], ran("d", 10, 20, (20,), "a", simulation="branch")], "A", 20, "a"),
    ],
)
def test_a_name_is_a_history(runs, name, first_step, follows):
    assert parent(runs, first_step, first_step, simulation=name) == follows


def test_a_run_of_another_name_is_no_restart_of_ranks_that_were_given_up():
    sequel = replace(SCAN[0], run=Leg("c"), first_step=20)
    assert not lineage.was_restarted(History(SCAN), sequel, 0)
    assert lineage.was_restarted(History([SCAN[0], replace(SCAN[1], simulation="A")]), sequel, 0)


@pytest.mark.parametrize("first_step", [0, 10, 40, 200])
@pytest.mark.parametrize("unserved", [False, True])
@pytest.mark.parametrize("legs", [1, 2])
@pytest.mark.parametrize("restart", [40, 60])
def test_a_run_that_has_put_no_step_displaces_nothing(first_step, unserved, legs, restart):
    first = ran("e", first_step, first_step, (), "a", unserved=unserved, has_ended=legs == 1)
    empty = [first, replace(first, run=Leg("e", 1), follows=Leg("e"), has_ended=True)][:legs]
    assert parent([PRODUCTION, *empty], restart, restart) == "a"


@pytest.mark.parametrize(("arrays", "follows"), [("own", ""), ("other", "a")])
def test_a_rollback_without_a_job_may_have_written_the_checkpoint_unless_it_is_a_stranger(arrays, follows):
    refused = Segment(Leg("b"), 10, 45, Leg("a"), arrays=arrays, unserved=True, has_ended=True)
    assert parent([PRODUCTION, refused], 40, 40, arrays="own") == follows


def test_a_run_that_was_noted_without_the_directory_in_view_is_linked_to_its_runs():
    noted = Segment(Leg("c"), 40, 40, unserved=True, stated_parent="id-b")
    assert lineage.merged_segments(History(BLOW_UP), [noted])[-1].follows == Leg("b")


@pytest.mark.parametrize(("first_step", "follows"), [(40, "b"), (20, "a"), (10, "a"), (90, "b")])
def test_a_forgotten_run_counts_only_as_far_as_another_has_gone_on_from_it(first_step, follows):
    assert parent(lineage.forgetting(BLOW_UP, "id-a"), first_step) == follows


def test_so_do_its_states():
    states = [checkpoint("a", 10), checkpoint("a", 20), checkpoint("a", 90), checkpoint("b", 40)]
    left = lineage.without_forgotten(History(lineage.forgetting(BLOW_UP, "a"), states)).snapshots
    assert left == [*states[:2], states[3]]
    assert parent(lineage.forgetting(LEGS, "a"), 20) == ""


def test_a_run_stays_forgotten_whichever_list_says_so():
    forgotten = lineage.forgetting(BLOW_UP, "a")
    assert lineage.merged_segments(History(forgotten), BLOW_UP) == forgotten
    assert lineage.merged_segments(History(BLOW_UP), forgotten) == forgotten


@pytest.mark.parametrize(
    ("runs", "facts", "time", "words"),
    [
        (
            BLOW_UP,
            {},
            40,
            ["2 earlier runs", "run a (steps 0 to 99) or b (steps 20 to 39)", "tailrace forget"],
        ),
        ([PRODUCTION], {}, 0, ["time does not go on", "run a (steps 0 to 39)"]),
        (LEGS, {}, 0, ["run a (steps 0 to 24), restart"]),
        (LEGS, {"stated_parent": "id-x"}, 0, ["run a (steps 0 to 24), restart"]),
        ([PRODUCTION], {"simulation": "new"}, 40, ["has the name 'new'", "run a ("]),
        (SCAN[:1], {}, 40, ["has no name", "of simulation 'A'"]),
        ([PRODUCTION], {"stated_parent": "id-x"}, 40, ["it follows 'id-x'", "run a ("]),
        (lineage.forgetting([PRODUCTION], "a"), {}, 40, ["forgotten", "run a ("]),
    ],
)
def test_an_orphan_is_told_why_and_how_to_go_on(runs, facts, time, words):
    segments = after_first_time(runs, 40, time, **facts)
    why = orphans.why(segments, orphans.among_own_parts(segments))
    assert all(text in why for text in (*words, "restart at step 40", "TAILRACE_FOLLOWS")), why


@pytest.mark.parametrize(("runs", "time"), [(BLOW_UP, 40), ([PRODUCTION], 0), (SCAN, 40)])
def test_an_orphan_goes_on_from_the_run_whose_state_it_adopts(runs, time):
    history = History(lineage.adopting(restarted(History(runs), 40).segments, {Leg("a")}))
    assert lineage.decided(history, Moment(40, time)).segments[-1].follows == Leg("a")


@pytest.mark.parametrize(
    ("time", "follows"),
    [(20, "a"), (19, "a"), (19.001, "a"), (29, "a"), (None, "a"), (0, ""), (15, ""), (100, "")],
)
def test_a_sole_candidate_goes_on_unless_the_times_contradict_it(time, follows):
    assert parent([ran("a", 0, 20, (10, 20))], 20, time) == follows


@pytest.mark.parametrize(("time", "ancestry"), [(41, ["c+1", "c", "a"]), (1, ["c+1"])])
@pytest.mark.parametrize("leg_step", [40, 41])
def test_the_first_time_has_its_say_in_whichever_leg_it_comes(time, ancestry, leg_step):
    history = History(after_first_time([PRODUCTION], 40, launch="id-c"))
    history = lineage.with_run(
        history, Segment(Leg("c", 1), leg_step, leg_step, unserved=True, launch="id-c")
    )
    assert [*map(str, snapshots.surviving(lineage.decided(history, Moment(41, time)).segments))] == ancestry


@pytest.mark.parametrize(("time", "follows"), [(29, ""), (29.5, ""), (38, "b"), (39, "b"), (39.5, "b")])
def test_the_leap_of_a_run_with_a_stale_first_step_is_no_time_step(time, follows):
    runs = [timed("a", 0, range(20), (20,)), timed("b", 20, range(30, 40), (30,), "a")]
    assert parent(runs, 30, time) == follows


@pytest.mark.parametrize(("time", "follows"), [(11, "a"), (0, "")])
def test_the_states_have_the_times_that_older_releases_did_not_note_for_the_runs(time, follows):
    state = replace(checkpoint("a", 11), since=0, times=snapshots.Times(0, 10))
    history = restarted(History([Segment(Leg("a"), 0, 25)], [state]), 11)
    assert lineage.decided(history, Moment(11, time)).segments[-1].parent == Leg(follows)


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


def test_a_run_without_times_keeps_its_parent():
    """Its times were all NaN."""
    runs = [
        timed("a", 0, range(10), (10,)),
        timed("b", 0, range(10, 20), (10,)),
        Segment(Leg("d"), 10, 15, Leg("a")),
    ]
    assert parent(runs, 15, 15) == "d"
