"""The rule that gives members their places."""

import random
from collections import Counter
from itertools import count

import pytest
from msgspec.structs import replace

from tailrace.pool.seating import PoolMachine, SeatingPlan, Serving, next_plan

IDS = map(str, count())


def machine(name, places=2, rack="", **others):
    return PoolMachine(name, rack, places, 2, **others)


def planned(plan, machines, *requests, serving=(), has_had_run=True):
    """`serving` has the machines that any cluster's log names."""
    logs = {seat.cluster: Serving([*serving], has_had_run) for seat in plan.seats.values()}
    return next_plan(plan, machines, requests, logs, IDS.__next__)


def workers(plan):
    return {member: sorted(seat.workers) for member, seat in plan.seats.items()}


def test_members_wait_in_the_order_in_which_they_came():
    plan = planned(planned(SeatingPlan(), [machine("m")], "y", "z"), [machine("m")], "a", "z")
    assert (workers(plan), plan.queue) == ({"y": ["m", "m"]}, ["z", "a"])
    plan = planned(plan, [machine("m", ended=[plan.seats["y"].cluster])], "a", "z")
    assert (workers(plan), plan.queue) == ({"z": ["m", "m"]}, ["a"])


def test_a_member_waits_for_places_in_two_racks():
    machines = [machine("a", 9, "r1"), machine("b", 9, "r1"), machine("c", 1, "r2")]
    plan = planned(SeatingPlan(), machines, "x", "y")
    assert (workers(plan), plan.queue) == ({"x": ["a", "c"]}, ["y"])


def test_a_crowded_member_spreads_once_another_machine_has_come():
    plan = planned(planned(SeatingPlan(), [machine("a")], "x"), [machine("a"), machine("b")])
    assert (workers(plan), plan.seats["x"].home) == ({"x": ["a", "b"]}, "a")


def test_a_lost_machines_places_are_made_up_before_a_newcomer_gets_any():
    plan = planned(SeatingPlan(), [machine("a"), machine("b")], "x", "y")
    plan = planned(plan, [machine("b"), machine("c")], "z")
    assert (workers(plan), plan.queue) == ({"x": ["b", "c"], "y": ["b", "c"]}, ["z"])
    assert {seat.home for seat in plan.seats.values()} == {"b"}


def test_a_leaving_machine_keeps_what_no_other_has_room_for():
    plan = planned(SeatingPlan(), [machine("a")], "x")
    assert planned(plan, [machine("a", is_leaving=True)]) == plan
    assert workers(planned(plan, [machine("a", is_leaving=True), machine("b", 1)])) == {"x": ["a", "b"]}


def test_only_as_many_idle_members_are_ended_as_wait():
    plan = planned(SeatingPlan(), [machine("m", 6)], "a", "b", "c")
    for idle in "c", "cb", "abc":  # The one that has been idle longest goes, whatever their machine's order.
        plan = planned(plan, [machine("m", 6, idle=[plan.seats[name].cluster for name in idle])], "d")
        assert [name for name, seat in plan.seats.items() if seat.is_wanted_back] == ["c"]


def test_the_end_of_an_idle_member_satisfies_the_one_that_waits():
    plan = planned(SeatingPlan(), [machine("m", 4)], "a", "b")
    a, b = (seat.cluster for seat in plan.seats.values())
    plan = planned(
        planned(plan, [machine("m", 4, idle=[a, b])], "c"), [machine("m", 4, idle=[a, b], ended=[a])], "c"
    )
    assert {name: seat.is_wanted_back for name, seat in plan.seats.items()} == {"b": False, "c": False}


@pytest.mark.parametrize(("places", "kept"), [(2, ["b", "b"]), (1, ["b"]), (0, None)])
def test_a_leaving_machine_ends_an_idle_member_only_if_no_other_can_hold_it(places, kept):
    plan = planned(SeatingPlan(), [machine("a")], "x")
    leaving = machine("a", is_leaving=True, idle=[plan.seats["x"].cluster])
    seat = planned(plan, [leaving, machine("b", places)]).seats["x"]
    assert (None if seat.is_wanted_back else seat.workers) == kept


@pytest.mark.parametrize("seed", range(20))
def test_no_machine_is_overfilled_and_a_plan_comes_to_rest(seed):
    rng, plan = random.Random(seed), SeatingPlan()
    known = [machine(f"m{number}", rng.randint(1, 5), rng.choice(["", "r1", "r2"])) for number in range(5)]
    for turn in range(30):
        ended = [seat.cluster for seat in plan.seats.values() if rng.random() < 0.2]
        alive = [replace(own, is_leaving=rng.random() < 0.1, ended=ended) for own in rng.sample(known, 4)]
        before, requests = plan, [*plan.queue, f"member{turn}"]
        for _ in range(4):
            settled, plan = plan, planned(plan, alive, *requests)
        assert plan == settled
        taken = Counter(name for seat in plan.seats.values() for name in seat.workers)
        assert taken <= Counter({own.name: own.places for own in alive})
        kept = {seat.cluster for seat in before.seats.values()} - set(ended)
        assert kept <= {seat.cluster for seat in plan.seats.values()}


def test_a_machine_that_is_cut_off_gets_no_newcomer_and_its_members_move():
    plan = planned(SeatingPlan(), [machine(name, 4) for name in "abc"], "x")
    plan = planned(plan, [machine("a", 4, is_cut_off=True), machine("b", 4), machine("c", 4)], "y")
    assert (workers(plan), plan.seats["x"].home) == ({"x": ["b", "c"], "y": ["b", "c"]}, "b")


@pytest.mark.parametrize("cut_off", ["a", "b", ""])
@pytest.mark.parametrize(("serving", "home"), [("a", "a"), ("b", "b"), ("ab", "a"), ("", "a")])
def test_in_a_full_pool_a_home_moves_only_to_where_its_cluster_goes_on(cut_off, serving, home):
    sound = [machine("a", 1), machine("b", 1)]
    plan = planned(SeatingPlan(), sound, "x")
    split = [machine(own, 1, is_cut_off=own == cut_off, unreached=[other]) for own, other in ("ab", "ba")]
    plan = planned(plan, split, serving=serving)
    assert (workers(plan), plan.seats["x"].home) == ({"x": ["a", "b"]}, home)
    assert planned(plan, split, serving=serving) == planned(plan, sound) == plan


@pytest.mark.parametrize(("unreached", "home"), [(["a"], "b"), ([], "a")])
def test_a_home_is_on_a_leaving_machine_if_the_cluster_there_reaches_no_other(unreached, home):
    plan = planned(SeatingPlan(), [machine("a"), machine("b")], "x")
    plan = planned(plan, [machine("a"), machine("b", is_leaving=True, unreached=unreached)], serving="b")
    assert plan.seats["x"].home == home


def test_a_member_stays_behind_a_cut_for_as_long_as_its_ranks_reach_it_there():
    plan = planned(SeatingPlan(), [machine(name) for name in "abc"], "x")
    split = [machine("a"), machine("b", is_cut_off=True), machine("c")]
    plan = planned(plan, split, serving="b")
    assert (workers(plan), plan.seats["x"].home) == ({"x": ["a", "b"]}, "b")
    assert planned(plan, split, "x", serving="b", has_had_run=False) == plan  # Its home is to stop it.
    plan = planned(plan, split, "x", serving="b")
    assert (workers(plan), plan.seats["x"].home) == ({"x": ["a", "c"]}, "a")


def test_a_deserted_cluster_has_workers_only_while_nobody_waits():
    plan = planned(SeatingPlan(), [machine("m")], "x")
    deserted = [plan.seats["x"].cluster]
    assert planned(plan, [machine("m", deserted=deserted)]) == plan
    plan = planned(plan, [machine("m", deserted=deserted)], "y")
    assert (workers(plan), plan.seats["x"].home) == ({"x": [], "y": ["m", "m"]}, "m")
    plan = planned(plan, [machine("m", deserted=deserted, ended=[plan.seats["y"].cluster])])
    assert workers(plan) == {"x": ["m", "m"]}


def test_a_deserted_cluster_takes_none_of_the_places_that_a_waiting_member_has_too_few_of():
    plan = planned(SeatingPlan(), [machine("m", 3)], "x")
    plan = planned(plan, [machine("m", 3, deserted=[plan.seats["x"].cluster])], "y", "z")
    assert (workers(plan), plan.queue) == ({"x": [], "y": ["m", "m"]}, ["z"])
