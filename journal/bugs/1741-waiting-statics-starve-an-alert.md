# 1741: A job that waits for its static arrays starves an alert

State: fixed. Harm: promise. Found by the tester of the last fixes to memory. The fix of [1323](1323-static-arrays-overfill-beside-a-backlog.md) caused it, so no release has it.

## How it showed

A low job hung with a backlog, and an alert ran above it. Then a job came at the alert's priority, which needed only summaries and a static mesh. The alert skipped 55 of the next 60 steps, for as long as the hang lasted.

## Cause

While one job waited for room for its static arrays, its whole priority and all below were refused every step, so that the backlog would shrink. Refusing summaries frees nothing, and a hung backlog never shrinks.

## Fix

A waiting pipeline that is sent only summaries is left out by itself, like a recipe that is not ready. [1744](1744-equal-newcomer-starves-an-alert.md) has since replaced that rule.

In the case, the alert has all 60 steps.

## Test

`tests/simulated/jobs/test_static_arrays.py`, with the new job at the alert's priority and above it.

## Cost

Until its static arrays have room, such a job skips steps that its equals get. `wait_for_analysis` does not wait for it if another job gets the step.

## What did not work

Two ways were not built.

- Refusing the job at `submit` would also refuse it beside a backlog that is gone a second later. A hang is not known for 20 s.
- Leaving out every waiting pipeline would be simpler. But a simulation that waits for its analyses would then run on beside an alert, while a recipe with a mesh skipped the next run's first steps.
