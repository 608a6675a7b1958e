# 3527: Several runs that forgot `first_step` push the true run's states out of memory

State: fixed. Harm: lost. Found by `tests.promises.campaign`, with the seed 750017. It came in after 0.6.0.

Superseded: [the states of other lines of runs are no longer ranked](../places-for-states.md).

## How it showed

A recipe ran without a directory. For the second time on that cluster a run forgot its `first_step`, and the right restart followed, from the last checkpoint but one.
That state was gone, so the analysis started afresh, and said so. After four such runs in a row, no state of the true run was left.

## Cause

Memory has three places for the states of runs outside the latest one's ancestry. They were dealt in turn to all such runs, the latest first (`side_states._of_other_simulations`).

## Fix

Among runs of one name, the one that came strictly furthest keeps its checkpoints first. By that rule, a mistaken run that goes further than the true one still comes first. A directory keeps the states of both.

## What did not work

The first fix ranked a mistaken run last once a later restart had passed it over. That left the mistaken runs in a row, which a batch script with this mistake would make.

## Test

[A marked state is no longer pushed out](../places-for-states.md).
`test_runs_that_forget_their_first_step_get_only_the_places_that_are_left` in `tests/unit/campaign/test_side_states.py`.

Up to 0.7.0: `test_nor_does_a_second_run_that_counted_from_0`. On real processes, a restart went on after four mistaken runs in a row.
