# 7501: A slow lower job that reads only summaries delays a higher job

State: fixed. Harm: promise. Found by the tester of paths, a model. No release had it.

## How it showed

Two ranks put 1 MiB every 0.6 s. A job of priority -1 made a slow built-in computation from each step's maximum. The results of a job of priority 0, which read the elements, came 160 to 173 ms after the put.
Before aa7cb54f they took 24 to 31 ms. A running job is never to be held back by one of lower priority.

## Cause

A rank's elements waited for every built-in analysis that reads only summaries, whatever its priority, for up to a quarter of a step or 0.2 s.

## Fix

They wait only for those whose priority is no lower than that of any reader of elements (`View.summary_readers`). The same run then took 21 to 27 ms.

## Cost

Below a job that reads elements, an alert has only the pause that it had in 0.7.0. A slow reader of summaries still delays its equals and lower jobs by as much as before.

## Test

`test_elements_wait_for_no_summaries_of_a_lower_priority` in `tests/simulated/jobs/test_summaries.py`. Its case with priority 1 fails without the fix.
