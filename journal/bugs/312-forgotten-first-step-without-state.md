# 312: Without a state, a mistaken run's rows stay

State: fixed. Harm: wrong. Found by the operator tester.

## How it showed

A recipe of a mean and an alert ran to step 20. The next run forgot `first_step`. After the right restart, the steps 0 to 19 still showed the mistaken run's values.

## Cause

Checkpoints and times were known only from snapshots, which such a recipe has none of.

## Fix

Each run's checkpoints and times come from rank 0's timestamps, and are part of its entry in the history (see [310](310-abandoned-run-comes-back.md)).

## Test

[A restart now names its parent, or has only one candidate](../stated-parents.md). This story has two, so without `follows` or `forget` it starts afresh, and says why.
`test_follows_undoes_a_forgotten_first_step_without_any_state` in `tests/cluster/campaign/test_batch_jobs.py`.

Up to 0.7.0: `test_the_times_undo_a_forgotten_first_step_without_any_state` in `tests/cluster/campaign/test_batch_jobs.py`, and `test_the_times_of_the_runs_tell_a_wrong_first_step_without_any_state` in `tests/unit/campaign/test_lineage.py`.

## Cost

None that was measured.

## What did not work

Nothing else was tried.
