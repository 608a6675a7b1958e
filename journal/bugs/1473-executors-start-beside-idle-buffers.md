# 1473: New executors start beside a cancelled job's idle buffers

State: open. Harm: promise. Found by the second record tester. 0.5.0 has it too.

## How it showed

A long lag filled two workers of 1 GB, and was cancelled. A job of 40 small running sums followed within a second.
In four runs of eight a worker took 1,023 to 1,064 MB, for about half a second. With two sums it took 786 MB. No step failed, but an enforced limit would kill such a worker.

## Cause

The store keeps freed buffers for later steps, and gives them back only in its ticks (`Arena.tick` in `worker/storage/arena.py`). The new job's executors start without waiting for that.

## Test

`test_a_worker_stays_within_its_limit_as_many_analyses_follow_a_long_lag` in `tests/cluster/worker/test_idle_buffers.py` is expected to fail.
It peaked at 1,105 MB in three runs of five. The peak depends on the moment of a tick, so the mark is not strict.
