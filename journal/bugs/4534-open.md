# 4534: A job that starts slowly in a leg skips steps

State: partly fixed. Harm: promise. Found by a model that tested or read `b4ebbfcf`.

## How it showed

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

Jobs of one priority skip different steps after a redistribution, and in the tester `record`'s soaks even after `wait_for_analysis` (scheduler/flow/leases.py:96). guarantees.md also excuses an analysis that "waits for its data", which DESIGN.md does not.

## Cause

Each job was offered steps as soon as it had started in the new leg. See [3423](3423-equals-go-on-at-different-steps.md).

## Fix

That of 3423: jobs of one priority start together. Two exceptions remain, and the manual states both. A job that needs over 30 s to start is not waited for. After more than one fault, an analysis may skip steps while it waits for its data. We did not reproduce the soak's difference after `wait_for_analysis`.

## Test

`tests.simulated.borders` demands that two jobs of one priority get the same steps, and every step that was waited for. Its seeds 2 to 41 passed.

For the first exception, `test_jobs_of_one_priority_skip_the_same_steps_though_one_is_slow_to_load` in `tests/simulated/jobs/test_redistribution.py` is an expected failure. It passes if loading takes 4 s in place of 35.

## Cost

See 3423.

## What did not work

We did not lift the 30 s. Nothing tells a job that is slow to load from one that hangs, and waiting without a limit would let that one silence all its equals.
