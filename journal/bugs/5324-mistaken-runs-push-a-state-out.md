# 5324: Mistaken runs push the true state out of memory

State: partly fixed. Harm: lost. Found by the lead, a model, among the manual's known issues.

## How it showed

Without `--keep` or `save`, several runs forget `first_step`, and come at least as far as the true one. Its states are then gone.

## Cause

Memory has room for three states outside the latest run's ancestry, and among runs that came equally far the latest win (`side_states`). No bounded room can hold the states of any number of such runs.

## Fix

A run that has forgotten `first_step` counts from 0, but its time goes on. So the state from whose time it goes on now keeps a place, however many such runs there are and however far they come (`side_states._forgotten_origins`).

Without times, the last of the three places goes to the oldest run of that name. A batch script with this mistake makes it every time, so only its first run is true.

**No fix is possible for the rest.** Let six runs without times, names or a directory each put steps 0 to 19. Any one of the first five may be the true one, with trials before it and mistakes after it. The five stories have the same calls, and each needs another state.
The workers' memory is bounded, so some number of runs exceeds any room. Starting afresh with a state to adopt needs that state too, and refusing the next run would stop whoever merely repeats a simulation. A directory keeps them all.

## Test

In `tests/unit/campaign/test_lineage.py`: the original `test_runs_that_forget_their_first_step_leave_the_true_state_in_memory`, and the two that end in `mistakes`. The story with a trial before the true run is an expected failure.
On real processes: `test_a_state_outlasts_many_runs_that_forget_their_first_step` in `tests/cluster/campaign/test_coverage.py`.

## Cost

Without times, a true run that was not the first now outlasts two mistaken runs that come as far. It outlasted three.

## What did not work

The oldest run does not keep its place if there are no times and one mistake comes further than all other runs. That one's two checkpoints go first, by the rule of 3527.
