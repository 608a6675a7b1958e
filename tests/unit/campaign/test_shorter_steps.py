"""A rollback that goes on with a shorter time step, after a blow-up in which the time step collapsed."""

from tailrace.protocol.state import lineage
from tailrace.protocol.state.snapshots import History, Moment, Segment
from tests.unit.campaign.test_lineage import restarted, timed


def test_a_rollback_with_shorter_steps_outlasts_a_link_without_a_step():
    abandoned = timed("a", 0, [min(step, 29) + 1e-6 * max(0, step - 29) for step in range(40)], (30, 40))
    rollback = timed("b", 30, [30 + 0.25 * step for step in range(10)], (35, 40), follows="a")
    history = lineage.with_run(History([abandoned, rollback]), Segment("d", 40, 40))
    assert lineage.predecessor_by_time(restarted(history, 35), Moment(35, 31.25)) == "b"
