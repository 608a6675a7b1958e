# 9208: A stopped pool refuses the next scan's submit

State: fixed. Harm: promise. Found by the tester of the operator's tools, a model.

## How it showed

The manual's commands, run again in the same folder with an edited recipe, failed with "the job runs already", and members got the old recipe.

## Cause

Jobs outlast a stop, and a submit never replaced one.

## Fix

A submit replaces a job of its name or directory from before the latest stop. Other jobs still outlast a stop, as in 0.8.0.

## Test

`test_a_submit_replaces_a_job_from_before_a_stop_and_keeps_out_of_the_pools_folder` in `tests/cluster/pool/test_troubles.py`.

## Cost

None.
