"""Random jobs below an alert. Replay a seed with `python -m tests.simulated priorities SEED`."""

import pytest

from tests.simulated import priorities, users
from tests.simulated.story import Story

SEEDS = [3_000_000 + n for n in (*range(6), 10, 36, 73, 104, 114, 250, 326, 477, 587, 703)]


@pytest.mark.parametrize("seed", SEEDS)
def test_the_top_alert_gets_every_step_and_no_job_loses_one(seed):
    assert priorities.run(seed) == []


def test_a_job_with_large_pieces_costs_the_alert_no_step_beside_a_backlog_of_small_ones():
    with users.in_floats(), users.rows_by_rank(priorities.ROWS):
        story = Story(analysis="peak", period_s=1.0, buffer_bytes=4 * priorities.PIECE_BYTES, holds_gil=True)
        story.world.hung.add(200)
        story.submit(200, "corner", priority=-1)
        story.world.run(10)
        story.submit(300, "total", priority=-1)
        story.world.run(5)
    assert {got.status for got in story.results} == {"ok"}
