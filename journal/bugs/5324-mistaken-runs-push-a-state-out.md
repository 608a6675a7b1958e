# 5324: Mistaken runs push the true state out of memory

State: open. Harm: lost. Found by the lead, a model, among the manual's known issues.

## How it showed

Without `--keep` or `save`, several runs forget `first_step`, and come at least as far as the true one. Its states are then gone.

## Cause

Memory has room for three states outside the latest run's ancestry, and among runs that came equally far the latest win (`side_states`). No bounded room can hold the states of any number of such runs.

## Fix

None has landed.

## Test

`test_runs_that_forget_their_first_step_leave_the_true_state_in_memory` in `tests/unit/campaign/test_lineage.py`, as an expected failure. It was not repeated on real processes.
