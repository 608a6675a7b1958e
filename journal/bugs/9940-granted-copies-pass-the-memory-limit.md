# 9940: Large results take a worker past its limit on starved cores

State: fixed. Harm: promise. Found by the checker of the tests, a model, who repeated a test.

## How it showed

Twelve analyses return 18 MB each, of no declared size, on two workers of 500 MB. With four such tests on four cores of a busy machine, 6 of 35 runs passed the limit once results between workers waited for grants (`1bc08287`).
Without those grants, 0 of 22 did. But those runs were not made at the same time, so the lead ran four versions side by side, twelve times each, at a load of about 60 on 32 cores.

| The code | Over the limit | Peaks in MB: least, median, most |
|---|---|---|
| `3622ce58`, before the new grants | 1 | 457, 482, 503 |
| Results wait for grants | 5 | 467, 497, 525 |
| **They do not** | 0 | 452, 470, 494 |
| That, without the fix of 8038 | 1 | 454, 471, 538 |

The third row's code also passed the limit in 2 of 20 runs just before, by up to 6 MB.

## Cause

There are two. With grants the store's part of the peak was about 10 MB larger, probably because a result stays uncommitted for longer, and so cannot be dropped.
The other is older. In every run above the limit, two executors held a result's temporaries at once, beside a store that was full.
A trace of the loans showed why. An executor repaid its loan after each batch of 50 ms, even with 36 MB in hand and the next task ready. The store then lent to the next executor, which was "alone" and so needed no room.
Later steps have a claim that keeps the others back, but a first step's peak is not known. On idle cores the whole step fits in one batch.

## Fix

Results and states no longer wait for grants, and have the limited window of 0.8.0 again. That cures the first cause.

For the second, an executor keeps its loan while it has tasks ready and holds more than it may have without asking (`_work_on` in `executor/process.py`). It still repays before it waits for another worker, so no two wait for each other.
With four such tests at once on four cores of a busy machine, 2 of 12 runs passed the limit before, and 9 had their peak with two or three executors at work. Afterwards none of 12 did either, and the peaks were 450 to 472 MB.

## Cost

A link between workers has one of two controls, by what it carries. Results and states share a slow link with the granted tiles, and are not counted in their budget.

Where memory is short, equals now wait for all of a large step's ready tasks, and not for one batch. No executor waits for a lower priority.

## Test

`test_a_worker_stays_within_its_limit_beside_many_results_of_no_declared_size[12]` in `tests/cluster/worker/test_large_results.py`. It is unchanged, and failed only on starved cores.
`test_a_first_step_keeps_its_loan_while_a_large_value_waits_for_its_next_task` in the same file shows the second cause in seconds. Without the fix it failed in 2 of 3 runs, and with it in none of 13.

## What did not work

The first guess was the fix of 8038, and the last row shows that it was wrong.
