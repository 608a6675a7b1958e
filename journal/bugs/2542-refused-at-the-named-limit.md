# 2542: A job was refused at the memory limit that its refusal had named

State: fixed. Harm: stops. Found by a tester on real processes.

## How it showed

"A worker would need a memory limit of 547.2 MB and has 547.2 MB." Another job was told 670.6 MB, and at that limit 670.8 MB.
A job whose executors did not fit was told no limit at all, and once they fitted it was refused again for its steps. On a batch system each try is another wait in the queue.

## Cause

The figure was rounded to the nearest 0.1 MB. It was also worked out at the present limit, although more memory lets an analysis run more steps at once, each with a version of its state.

## Fix

Both refusals name a limit. It is rounded up, and the reservations are worked out again at that limit until they fit.
It can be a little more than the least, since a larger limit also gives results a larger share.

## Test

`test_a_job_is_accepted_at_the_limit_that_its_refusal_names` in `tests/unit/scheduler/test_budget.py`.
