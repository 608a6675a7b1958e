"""Second copies move to a small machine only when it has room for what the cluster holds."""

import numpy as np

from tailrace.protocol.control.placement import Member
from tailrace.scheduler.placement import assignment, memory_plan
from tests.unit.scheduler.test_budget import MB, RANKS, placed, reading


def test_they_stay_together_while_an_earlier_runs_steps_would_not_fit():
    placement, demand = placed(limits=[6000 * MB, 6000 * MB], machines="aa")
    members = [*placement.members, Member("small", "", "b", 0, 400 * MB)]
    backlog = [np.full(RANKS, 10 * MB)]
    assert assignment.arrange(placement, members, demand, {}).standbys[:2] == [2, 2]
    assert assignment.arrange_for_backlog(placement, members, demand, {}, backlog).placement.standbys[:2] == [
        1,
        0,
    ]


def test_they_stay_together_if_a_lone_worker_of_the_same_size_could_not_hold_them_all():
    placement, demand = placed([reading(depth=20)], limits=[1000 * MB] * 7, machines="aaaaaab")
    assert memory_plan.plan(placement, demand).fits and assignment.keeps_copies_together(placement)
    placement, demand = placed([reading(depth=1)], limits=[1000 * MB] * 7, machines="aaaaaab")
    assert memory_plan.plan(placement, demand).fits and not assignment.keeps_copies_together(placement)


def test_they_stay_together_beside_lone_workers_on_two_other_machines_too():
    placement, demand = placed([reading(depth=36)], limits=[1000 * MB] * 10, machines="aaaaaaaabc")
    assert memory_plan.plan(placement, demand).fits and assignment.keeps_copies_together(placement)
