"""Second copies move to a small machine only when it has room for what the cluster holds."""

from tailrace.protocol.control.placement import Member
from tailrace.scheduler.placement import assignment
from tests.unit.scheduler.test_budget import MB, RANKS, placed


def test_they_stay_together_while_an_earlier_runs_steps_would_not_fit():
    placement, demand = placed(limits=[6000 * MB, 6000 * MB], machines="aa")
    members = [*placement.members, Member("small", "", "b", 0, 400 * MB)]
    crowded = demand.with_reserved(demand.reserved, {RANKS: RANKS * 10 * MB})
    assert assignment.arrange(placement, members, demand, {}).standbys[:2] == [2, 2]
    assert assignment.arrange(placement, members, crowded, {}).standbys[:2] == [1, 0]
