"""Racks decide where second copies and stand-ins go, what is reserved, and what the status says."""

import random
from bisect import bisect_left
from collections import Counter

import pytest
from msgspec.structs import replace

from tailrace.client.status.survey import degradation_of
from tailrace.protocol.control.failure_groups import failure_groups
from tailrace.protocol.control.placement import Member, Placement
from tailrace.protocol.control.run_state import RunState
from tailrace.scheduler.leadership.entries import stand_in_hosts
from tailrace.scheduler.leadership.sides import is_majority
from tailrace.scheduler.placement import assignment, memory_plan
from tests.unit.scheduler.test_budget import MB, placed, reading

NINE = "a1 a2 a3 b4 b5 b6 c7 c8 c9"


def workers(layout, limit_bytes=1000 * MB):
    """Each word is a worker: a letter for its rack if it names one, and a digit for its machine."""
    return [
        Member(f"{word}.{number}", "", word[-1], 0, limit_bytes, stand_in="address", rack=word[:-1])
        for number, word in enumerate(layout.split())
    ]


def arranged(members, depth=0):
    _, demand = placed([reading(depth=depth)])
    placement = assignment.arrange(Placement(), members, demand, {})
    return placement, memory_plan.plan(placement, demand)


def pairs(placement):
    return zip(placement.members, (placement.members[standby] for standby in placement.standbys), strict=True)


@pytest.mark.parametrize(
    ("layout", "names"),
    [
        pytest.param("1 1 2", "112", id="no racks"),
        pytest.param("a1 a1 a2", "112", id="one rack"),
        pytest.param("a1 a2 b3", "aab", id="two racks"),
        pytest.param("a1 a2 3 4", "aa34", id="machines in no rack"),
        pytest.param("a1 1 b2 2", "aabb", id="a neighbour names the rack"),
        pytest.param("a1 b2 c3 c2 b1 d4", "aaaaad", id="racks that share machines"),
        pytest.param("a1 b1 a2 b2", "1122", id="all racks share machines"),
        pytest.param("a1 a1 b1 1", "aab1", id="a drill on one machine"),
    ],
)
def test_which_workers_may_fail_together(layout, names):
    assert "".join(group.name for group in failure_groups(workers(layout))) == names


def test_whatever_the_names_the_status_is_silent_only_if_every_single_loss_leaves_a_copy():
    rng, safe = random.Random(0), 0
    for _ in range(500):
        words = [rng.choice(["", "a", "b", "c"]) + rng.choice("12345") for _ in range(rng.randint(2, 8))]
        placement = assignment.arrange(Placement(), members := workers(" ".join(words)), None, {})
        machines = {member.machine for member in members}
        assert len(machines) == 1 or all(one.machine != other.machine for one, other in pairs(placement))
        if len({member.rack for member in members} - {""}) > 1:
            is_safe = not any(one.rack and one.rack == other.rack for one, other in pairs(placement))
            assert is_safe == (not degradation_of(placement, RunState())), words
            safe += is_safe
    assert safe > 100


def test_the_stand_ins_lie_in_different_racks():
    assert [host.rack for host in stand_in_hosts(workers(NINE))] == ["a", "b", "c"]


def test_a_rack_with_most_of_the_machines_is_no_majority():
    members = workers("a1 a2 a3 b4 c5")
    assert not is_majority(members, {member.id for member in members[:3]})
    assert is_majority(members, {member.id for member in members[3:]})


def test_a_job_is_taken_on_only_if_it_would_fit_without_a_rack():
    depth = next(depth for depth in range(500) if arranged(workers(NINE), depth)[1].shortfall)
    assert "cover for a lost rack" in arranged(workers(NINE), depth)[1].shortfall
    assert not arranged(workers("1 2 3 4 5 6 7 8 9"), depth)[1].shortfall
    survivors, budget = arranged(workers(NINE)[3:], depth - 1)
    assert budget.fits and all(one.rack != other.rack for one, other in pairs(survivors))


def test_copies_that_a_small_rack_cannot_hold_stay_on_different_machines_and_the_status_says_so():
    placement, budget = arranged(workers("a1 a1 a2 a2 a3 a3 b4"), depth=20)
    assert budget.fits and all(one.machine != other.machine for one, other in pairs(placement))
    assert degradation_of(placement, RunState()) == (
        "both copies of some data lie in one rack, because the other racks' workers have too little memory"
    )


def in_racks(*sizes):
    """Racks with these numbers of machines, which have two workers each."""
    return [
        Member(f"{rack}.{number}", "", f"{rack}.{number // 2}", 0, 1000 * MB, rack=f"rack {rack}")
        for rack, size in enumerate(sizes)
        for number in range(2 * size)
    ]


def longest_lag(members):
    return bisect_left(range(500), True, key=lambda depth: bool(arranged(members, depth)[1].shortfall)) - 1


@pytest.mark.parametrize("sizes", [(5,), (5, 4), (3, 3, 3)])
def test_a_small_rack_that_joins_gets_no_job_refused(sizes):
    assert longest_lag(in_racks(*sizes, 1)) >= longest_lag(in_racks(*sizes))


@pytest.mark.parametrize("sizes", [(5, 4, 1), (4, 4, 3), (3, 3, 3)])
@pytest.mark.parametrize("lost", ["rack 0", "rack 1", "rack 2"])
def test_the_largest_job_fits_after_the_loss_of_any_rack_with_its_copies_on_two_machines(sizes, lost):
    before, budget = arranged(members := in_racks(*sizes), longest_lag(members))
    survivors, demand = [member for member in members if member.rack != lost], budget.reservations.demand
    after = assignment.arrange_for_backlog(before, survivors, demand, {}, []).placement
    assert memory_plan.plan(after, demand).fits
    assert all(one.machine != other.machine for one, other in pairs(after))


def test_a_lone_rack_is_degraded_only_while_another_is_silent():
    placement, _ = arranged(workers("a1 a2"))
    assert not degradation_of(placement, RunState())
    assert not degradation_of(replace(placement, absent=workers("a3")), RunState())
    assert "racks' workers are silent" in degradation_of(replace(placement, absent=workers("b3")), RunState())


def test_each_of_thousands_of_workers_stands_by_for_one_also_after_a_rack_is_lost():
    members = [Member(str(n), "", f"m{n // 8}", 0, MB, rack=f"r{n // 512}") for n in range(4096)]
    random.Random(0).shuffle(members)
    whole = assignment.arrange(Placement(), members, None, {})
    rest = assignment.arrange(whole, [member for member in members if member.rack != "r0"], None, {})
    for placement in (whole, rest):
        assert all(one.rack != other.rack for one, other in pairs(placement))
        assert max(Counter(placement.standbys).values()) == 1
