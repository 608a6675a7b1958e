# 4311: A recorder that is killed after a replacement drops rows

State: fixed. Harm: lost. Found by the tester of the part `operator`, a model.

## How it showed

The recorder had followed a `--replace`, was killed, and was run again. Thirteen of 40 accepted steps stayed `missed`, and it exited 0.

## Cause

Following a replacement overwrote the manifest's `job_id` without setting `replaced_id`. The next recorder did not know of the old job, and released it.

## Fix

The recorder sets `replaced_id`. The next one also follows every recipe that the cluster keeps for this recording, which covers several replacements in a row.

## Test

`test_a_recorder_that_is_killed_after_a_replacement_still_records_the_old_job` in `tests/cluster/campaign/test_recorder_backlogs.py`.

## Cost

None.

## What did not work

The first test passed without the fix too. It ran the recorder again while the old job was still running, and a running job was always found. The old job must be over.
