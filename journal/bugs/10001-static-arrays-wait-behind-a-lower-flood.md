# 10001: The top job's static arrays wait behind a lower flood

State: fixed. Harm: untold. Found by the tester of the record, a model.

## How it showed

In the setting of [10000](10000-a-second-alert-skips-for-a-lower-flood.md), the top job read a static mask. When a worker retired, it stalled for 10 to 70 s and skipped 58 steps or more. So it did in 0.8.0.

## Cause

There were three, which showed one after the other.

1. A static tile names no readers. So it had priority 0 for the grants, and went on the lowest lane of its rank.
2. Two workers had one link for all second copies, on which the top job's lay behind the flood's.
3. A rank used a lane only once its primary had answered on it, and the lowest until then. A new primary's request for the missing tiles raced with that answer. If it won, the top job's tiles went behind all of the flood's.

## Fix

Static arrays have their job's priority and lane. The highest priority that reads elements has a link of its own between two workers. A rank uses a lane as soon as it has dialled it, and counts its primary as silent until that has answered.

With the first change alone the case failed in two of four runs, and with the first two in three of four. With all three it passed four of four, with no skip and a delay of at most 1.7 s.

## Test

`test_a_job_with_static_arrays_skips_no_step_as_a_worker_retires` and the two after it in `tests/simulated/jobs/test_floods.py`.

## Cost

Two workers have one more link if two priorities' tiles are copied between them. A second priority's copies still share theirs with all lower ones.
