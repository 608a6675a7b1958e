# 601: A replaced job's backlog overwrites newer steering values

State: fixed. Harm: wrong. Found by the clients' tester.

## How it showed

A slow job steered a name with the step's number, and a quick job replaced it. Rank 0 saw the value go back 13 times in 60 steps, as in 23 to 8. A latched `stop` could be cleared in the same way.

## Cause

The scheduler took each setting that lay beyond its own pipeline's watermark. Settings were ordered by step only within one progress report, so the old job's backlog won whenever it came later.

## Fix

The run state has, for each name, the step of the latest value that an analysis gave it. A setting of an earlier step is dropped. The run state outlives the scheduler, so a failover changes nothing. The rule also holds for two jobs of different names that steer one value.

## Test

`tests/unit/scheduler/test_scheduler.py`.

## Cost

One name and one number in the run state for each steered name, at most 64. Of two jobs that steer one name, the one that lags is never heard.

## What did not work

Silencing a job once it is replaced was considered and dropped: its last steps may set a name that the new job does not steer.
