# 10603: A job between the top one and a flood still skips a few steps

State: open. Harm: promise. Found by [the second tester of pools](../testers/0.9-second-pool.md), a model.

## How it showed

Four ranks put 8.8 MB each every 0.3 s, and the lowest of three jobs flooded four workers' links of 150 Mbit/s. The middle job read a twelfth or a sixteenth.
It skipped 1 to 4 of 120 steps in each of six runs on a busy machine, because "the workers' links are too slow". It skipped none on the same links without the flood. The top job skipped none, and every value was right.

## Cause

This is what the fix of [10351](10351-a-job-between-skips-for-a-lower-flood.md) leaves. It was not traced.

## Fix

None was tried.

## Test

`tests/known/cases/middle_job_skips_for_a_flood.py` is expected to fail.
