# 9202: Saving a member's state makes the pool drop its results

State: fixed. Harm: lost. Found by the tester of the operator's tools, a model.

## How it showed

After `job.save` in a pool without `keep`, the cluster was stopped within seconds, with nobody waiting.

## Cause

A directory for states was taken for a recording.

## Fix

Results count as on disk only if the job has a recorder.

## Test

`test_a_state_that_is_saved_by_hand_costs_no_result_and_comes_back` in `tests/cluster/pool/test_troubles.py`.

## Cost

None.
