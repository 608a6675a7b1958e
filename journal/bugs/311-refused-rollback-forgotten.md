# 311: A rollback whose recipe is refused is forgotten

State: fixed. Harm: wrong. Found by the operator tester.

## How it showed

The recipe had a typo in the batch job that rolled back. The next job restarted from that run's checkpoint, and got the abandoned run's state and rows.

## Cause

The command raised the refusal before it had written anything about the run.

## Fix

The run is in the history from the moment it forms (see [310](310-abandoned-run-comes-back.md)). The command notes it in the recording and in the saved states, and only then exits with the refusal. That includes a refusal at the submit itself.
A refused run with other arrays than the campaign's is another simulation on the same cluster, and supersedes nothing.

## Test

[A restart now names its parent, or has only one candidate](../stated-parents.md).
`test_a_rollback_without_a_job_may_have_written_the_checkpoint_unless_it_is_a_stranger` in `tests/unit/campaign/test_parents.py`, and `test_a_rollback_whose_recipe_is_refused_is_written_down` in `tests/cluster/campaign/test_batch_jobs.py`.

Up to 0.7.0: `test_a_rollback_whose_recipe_is_refused_is_written_down` in `tests/cluster/campaign/test_batch_jobs.py`, and `test_a_rollback_without_a_job_counts_unless_it_is_of_another_simulation` in `tests/unit/campaign/test_lineage.py`.

## Cost

A run that no `submit --keep` ever sees cannot be noted.

## What did not work

The first rule dropped every unserved run with other arrays. Reading it again showed that this cuts the ancestry of a campaign that later adds an array. Only runs after the last served one are dropped now.
