# 1473: New executors start beside a cancelled job's idle buffers

State: fixed. Harm: promise. Found by the second record tester. 0.5.0 has it too.

## How it showed

A long lag filled two workers of 1 GB, and was cancelled. A job of 40 small running sums followed within a second.
In four runs of eight a worker took 1,023 to 1,064 MB, for about half a second. With two sums it took 786 MB. No step failed, but an enforced limit would kill such a worker.

## Cause

The store keeps freed buffers for later steps. It gave them back only once it had measured that the executors needed the memory, and it measures once a second. Executors start and grow faster than that.

## Fix

Idle buffers stay out of the executors' whole share, and leave 6 MiB more for each executor (`Arena.trim`). The store gives them back on each tick, and before it takes fresh memory. The sizes that have been unused for longest go first.
One step's worth stays, so a job whose lag fills the worker still reuses its buffers. The case peaked at 713 MB.

The same tester saw campaigns on 400 and 450 MB peak 1 to 4% over, with stores that were fuller than a backlog may be. That fits this cause. But two reruns of those campaigns on the old code peaked at only 356 MB, so the fix is not shown on them.

## Test

`test_a_worker_stays_within_its_limit_as_many_analyses_follow_a_long_lag` in `tests/cluster/worker/test_executors.py`, which had peaked at 1,105 MB in three runs of five,
and `test_trimming_keeps_one_step_of_the_sizes_that_were_used_last` in `tests/unit/worker/test_arena.py`.

## Cost

On a worker that is over about two thirds full, a backlog of more than one step faults its pages in afresh. That was not timed.

## What did not work

Leaving only the executors' share free passed, but with peaks of 983 to 987 MB. Each of the 40 executors took 8 to 9 MB, where the plan counts 6 MiB.
