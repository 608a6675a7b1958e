# 1103: Static arrays overfill the workers beside the jobs of earlier runs

State: fixed. Harm: promise. Found by the tester of the workers' fixes. The fix of [515](515-hung-job-blocks-the-next-run.md) caused it, so no release has it.

## How it showed

Short runs followed each other, each with a slow job that read a static mesh of 112 MB. Workers with a limit of 400 MB took 455 MB.

## Cause

A job is admitted as if the draining jobs were gone, and only its steps waited for real room. The ranks sent its static arrays at once, though it got no step.

## Fix

A rank sends a job's static arrays only once a step has been offered to that job. An offer means that the plan has room for them too. The case now peaks at 345 MB.

## Test

`test_a_static_array_is_not_sent_until_the_workers_have_room_for_a_step_of_its_job` in `tests/unit/bridge/test_rank.py`.

## Cost

The static arrays of a job that asks for few steps travel shortly before its first one, and no longer at `submit`. That delay was not measured.
In the case, the third run still skips all of its steps, since there is no room for them.

## What did not work

Counting the draining jobs at `submit` was not built. It would refuse a recipe for a whole run again.
