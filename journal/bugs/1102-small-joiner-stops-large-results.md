# 1102: A small worker joins, and every job stops

State: fixed. Harm: stops. Found by the tester of the workers' fixes. The fix of [406](406-results-outside-the-plan.md) caused it, so no release has it.

## How it showed

A job published 32 MB a step on two workers of 2 GB. A worker of 160 MB joined, and from then on every job skipped every step.

## Cause

The plan charged each working worker for large results, but the workers' weights knew nothing of them. So the small worker got a full share, and the plan no longer fitted.
Unit tests showed the same for large job documents, as the tester had suspected, and for static arrays.

## Fix

One function gives what a worker holds however few ranks it has, and both the plan and the weights use it. A worker without room for that gets no work. The weights also count static arrays. The case now has 24 of 24 steps accepted.

## Test

`test_small_workers_do_not_stop_a_job_with_a_large_result_or_document` in `tests/unit/scheduler/test_budget.py` tries joiners of 110 to 295 MB. Two tests beside it cover static arrays, and results that only just fit.

## Cost

A worker whose data memory would be over four fifths full of results and documents stays idle beside larger ones. If only one worker is large enough, a new job is refused ([1161](1161-large-results-leave-one-copy.md)).

## What did not work

Charging only the coordinators was not built. The small worker had a full weight, so it could be one.
