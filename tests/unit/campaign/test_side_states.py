"""Which states stay in memory, when several lines of runs have to share an analysis' places."""

from random import Random

import pytest
from msgspec.structs import replace

from tailrace.protocol.state import lineage, parents, side_states
from tailrace.protocol.state.legs import Leg
from tailrace.protocol.state.snapshots import Clock, History, Segment, Snapshot, surviving_in, usable


class Memory:
    """Plays the scheduler and the coordinator of one analysis, and checks that its places suffice."""

    def __init__(self, checkpoints=2):
        self.history, self.saved, self._checkpoints = History(), set(), checkpoints

    def run(self, run, steps, marks=(), follows="", **facts):
        """Returns at how many checkpoints the run was to keep its state."""
        run, follows = Leg(run), Leg(follows)
        clock = Clock(tuple(marks)[-2:])
        segment = Segment(run, steps.start, steps.start, follows, clock, has_marks=bool(marks), **facts)
        segments = [*self.history.segments, segment]
        origins = [
            replace(state, is_checkpoint=True)
            for state in self.history.snapshots
            if state.run == follows and state.is_exact_for(steps.start)
        ]
        self._prune(History(segments, [*self.history.snapshots, *origins]))
        places = side_states.checkpoint_places(self.history, "x", self._checkpoints, self.saved)
        segments[-1] = replace(segment, end=steps.stop)
        for step in steps:
            state = Snapshot("x", None, 1, run, 1, len(segments), step, step + 1, is_checkpoint=False)
            marked = [replace(state, is_checkpoint=True)] if places and step + 1 in marks else []
            self._prune(History(segments, [*self.history.snapshots, *marked, state]))
        return places

    def forget(self, run):
        self._prune(History(lineage.forgetting(self.history.segments, run), self.history.snapshots))

    def _prune(self, history):
        history = lineage.without_forgotten(history)
        kept = side_states.worth_keeping(history, "x", self._checkpoints, self.saved)
        assert len({state.id for state in kept}) <= {1: 2, 2: 6}[self._checkpoints]
        self.history = History(history.segments, [state for state in history.snapshots if state in kept])

    @property
    def kept(self):
        return {(str(state.run), state.step) for state in self.history.snapshots}


@pytest.mark.parametrize(
    ("checkpoints", "places", "kept"),
    [
        (2, [2, 2, 1, 0, 0], {("a", 10), ("a", 20), ("b", 10), ("b", 20), ("c", 20), ("e", 25)}),
        (1, [1, 0, 0, 0, 0], {("a", 20), ("e", 25)}),
    ],
)
def test_runs_that_forget_their_first_step_get_only_the_places_that_are_left(checkpoints, places, kept):
    memory = Memory(checkpoints)
    assert [memory.run(run, range(25), (5, 10, 20)) for run in "abcde"] == places
    assert memory.kept == kept
    assert memory.run("f", range(20, 45), (30, 40), follows="a") == checkpoints
    assert {state for state in kept if state[0] in "bc"} | {("f", 40), ("f", 45)} <= memory.kept


def test_runs_that_mark_nothing_keep_their_ends_and_a_newcomer_has_what_is_left():
    memory = Memory()
    assert memory.run("a", range(10), (10,)) == 2
    assert [memory.run(run, range(5)) for run in "bcdefg"] == [2, 2, 2, 1, 0, 0]
    assert memory.kept == {("a", 10), *((run, 5) for run in "bcdeg")}


@pytest.mark.parametrize("checkpoints", [1, 2])
def test_no_number_of_mistaken_runs_pushes_out_the_end_of_a_chain_that_marks_nothing(checkpoints):
    memory = Memory(checkpoints)
    memory.run("a", range(10))
    memory.run("b", range(10, 20), follows="a")
    for run in "cdefghij":
        memory.run(run, range(25))
        assert ("b", 20) in memory.kept
    assert memory.run("k", range(20, 25), follows="b") > 0


def test_the_one_place_of_a_simulation_that_marks_stays_with_its_checkpoint():
    memory = Memory(checkpoints=1)
    memory.run("a", range(20), (20,))
    memory.run("b", range(20, 25), follows="a")
    memory.run("mistaken", range(1))
    assert memory.kept == {("a", 20), ("mistaken", 1)}


@pytest.mark.parametrize("release", ["save", "forget"])
def test_a_state_that_is_saved_or_forgotten_frees_its_place(release):
    memory = Memory(checkpoints=1)
    memory.run("a", range(10), (10,))
    if release == "save":
        memory.saved = {state.id for state in memory.history.snapshots}
    else:
        memory.forget("a")
    assert memory.run("b", range(12), (10,)) == 1
    assert memory.kept == {("b", 10), ("b", 12)}


def test_a_run_that_was_rolled_back_frees_its_place_once_a_later_one_has_come_as_far():
    memory = Memory()
    memory.run("0", range(20), (10, 20))
    for number in range(1, 12):
        first = 10 * number
        assert {(str(number - 1), first), (str(number - 1), first + 10)} <= memory.kept
        steps, marks = range(first, first + 20), (first + 10, first + 20)
        assert memory.run(str(number), steps, marks, follows=str(number - 1)) == 2


def test_a_chain_keeps_its_last_place_through_rollbacks_that_never_come_as_far():
    memory = Memory()
    memory.run("0", range(90), (10, 90))
    places = [memory.run(str(n), range(10, 90 - 10 * n), (90 - 10 * n,), follows="0") for n in range(1, 5)]
    assert places == [2, 2, 2, 1]
    assert {("0", 90), ("1", 80), ("2", 70), ("3", 60), ("4", 50)} <= memory.kept


def test_a_member_takes_no_place_from_the_spin_up_that_it_forks_from_until_that_is_forgotten():
    memory = Memory()
    memory.run("s", range(10), simulation="spin-up")
    memory.run("a", range(10, 40), (20, 30, 40), follows="s", simulation="A")
    assert memory.run("b", range(10, 12), follows="s", simulation="B") == 2
    memory.forget("s")
    assert memory.kept == {("s", 10), ("a", 30), ("a", 40), ("b", 12)}
    memory.run("c", range(12, 30), (20, 30), follows="b", simulation="B")
    assert memory.kept == {("a", 30), ("a", 40), ("c", 20), ("c", 30)}


@pytest.mark.parametrize("checkpoints", [1, 2])
@pytest.mark.parametrize(("first_step", "follows"), [(0, ""), (20, "a"), (25, "a")])
def test_a_run_without_a_step_displaces_nothing(checkpoints, first_step, follows):
    memory = Memory(checkpoints)
    memory.run("a", range(25), (10, 20))
    before = memory.kept
    memory.run("b", range(first_step, first_step), follows=follows)
    assert memory.kept == before


def test_the_ends_that_an_orphan_could_adopt_stay():
    memory = Memory()
    for run in "ab":
        memory.run(run, range(10))
    memory.run("orphan", range(10, 15), is_orphan=True)
    for run in "cdef":
        memory.run(run, range(5))
    assert {("a", 10), ("b", 10)} <= memory.kept


def test_the_oldest_line_keeps_its_last_checkpoint_when_only_one_place_is_left():
    memory = Memory()
    for run in "ab":
        memory.run(run, range(20), (10, 20))
    memory.run("c", range(20, 30), (30,), follows="a")
    assert side_states.checkpoint_places(memory.history, "x", 1, set()) == 1
    assert {(str(state.run), state.step) for state in side_states.worth_keeping(memory.history, "x", 1)} == {
        ("c", 30)
    }


def is_overtaken(state, history):
    """Whether a later run of its name and tree has gone back behind it, and then come as far as its run."""
    runs, roots = history.segments, parents.roots(history.segments)
    place, own = next((place, run) for place, run in enumerate(runs) if run.run == state.run)
    return any(
        (later.simulation, roots[later.run]) == (own.simulation, roots[own.run])
        and later.end >= state.step
        and not state.survives(surviving_in(runs, later.run))
        for later in runs[place + 1 :]
    )


@pytest.mark.parametrize("checkpoints", [1, 2])
def test_no_run_of_a_random_campaign_takes_a_marked_state_of_another_name(checkpoints):
    for seed in range(30):
        random, memory = Random(seed), Memory(checkpoints)
        for number in range(12):
            marked = [state for state in memory.history.snapshots if state.is_checkpoint]
            names = {str(run.run): run.simulation for run in memory.history.segments}
            name, first, follows = random.choice("ABC"), 0, ""
            if marked and random.random() < 0.6:
                origin = random.choice(marked)
                first, follows = origin.step, str(origin.run)
            steps = range(first, first + random.randrange(8))
            marks = [step + 1 for step in steps if random.random() < 0.4]
            owed = [s for s in marked if names[str(s.run)] != name and not is_overtaken(s, memory.history)]
            places = memory.run(str(number), steps, marks, follows=follows, simulation=name)
            assert {(str(state.run), state.step) for state in owed} <= memory.kept
            assert {(str(number), step) for step in marks[::-1][:places]} <= memory.kept
            assert places or names.get(follows) != name


def test_a_state_stays_exact_for_steps_that_both_a_restart_and_its_parent_have_skipped():
    """Run "a" skipped the steps 34 to 36. Run "b" goes on from it at step 35, and skips that one."""
    segments = [Segment(Leg("a"), 0, 37), Segment(Leg("b"), 35, 36, Leg("a"))]
    of_parent = Snapshot("x", None, 1, Leg("a"), 1, 1, 33, 37, is_checkpoint=False)
    own = replace(of_parent, run=Leg("b"), step=36)
    kept = side_states.worth_keeping(History(segments, [of_parent, own]), "x", 2)
    assert usable(History(segments, kept), "x")[-1].is_exact_for(36)
    assert of_parent in kept  # The simulation may yet return to that run's end.
