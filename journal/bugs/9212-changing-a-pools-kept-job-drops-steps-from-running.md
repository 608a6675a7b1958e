# 9212: Changing a pool's kept job drops steps from running members' states

State: partly fixed. Harm: lost. Found by the tester of the operator's tools, a model.

## How it showed

A job was cancelled and submitted again with one more analysis, as the manual says. The unchanged sum went on from step 1, and lacked steps 2 to 62, which had been `ok`.

## Cause

A cancel drops a job's states, and the last save was that of the last checkpoint.

## Fix

A member's home saves a kept job's states, and only then cancels it.

## Test

`test_a_job_that_is_changed_goes_on_from_its_state_at_the_cancel` in `tests/cluster/pool/test_troubles.py`. What is left shows in `tests/known/cases/changed_job_lacks_steps.py`, an expected failure whose member puts as fast as it can. Its sum lacked 23 steps of 307.

## Cost

A cancel takes effect one save later. A step that is analysed during that save still has a row and is in no state, which each later value names. The tester's case lacked one such step, where it had lacked 61. An exact cure needs a cancel that leaves its states to the recorder.

## What did not work

Handing a job over between two steps would leave no gap, but a pool's `submit` has no `--replace`, and that is a feature.
