# 4413: A first step claims no memory

State: fixed. Harm: stops. Found by the suite, as bug 3585. A model that wrote none of the code measured the causes.

## How it showed

Four analyses that each move a whole field took a worker past the 572 MB that their refusal named, in 7 of 24 runs, up to 608 MB.

## Cause

An executor reported its first step's unknown peak as 0, so all first steps held their values at once.
An executor whose peak was under an equal part of the executors' share kept its freed heap, although the largest peak was lent that room too.
The test added up readings that were tens of milliseconds apart, and was off by up to 109 MB either way.

## Fix

A first step claims memory for the values that the compiler knows it to hold. A guess came first, and caused [5036](5036-hung-first-step-silences-others.md). What executors take without asking is a part of what the largest peak leaves.
A claim is twice the peak again, without the margin of bug 3585.
The plan now also counts the stand-in, the executors' copied pages and the values that travel. See [intermediate values](../intermediate-values.md).

Values from peers need no loan, and the plan counts those of one step for each job. So an analysis now runs further steps at once only as far as their values fit in memory that is neither reserved nor lendable.

## Test

`test_a_first_step_keeps_a_claim_between_its_batches` and the test after it, in `tests/unit/worker/test_scratch.py`. They were not run without the fix.
The test of bug 3585 now uses `tests/cluster/memory_sampler.py`. Of 22 runs on four cores, most of them beside other tests, 22 passed. The highest peak was 526 MB.

A reviewer doubted that sampler, and was right. With four runs on four cores it left gaps of 3 to 6 s, since it listed all of the machine's processes between samples.
It now surveys in a thread, sees a new process at once, and fails on a gap of 1 s, or if gaps of over 50 ms take a fifth of the time. In the 16 runs of the first two rows, its longest gap was 0.4 s.

| Code | Limit, MB | Runs over it | Highest peak, MB |
|---|---|---|---|
| `e4abf3c4` without the first step's claim | 572 | 3 of 8 | 612 |
| `e4abf3c4` without any source change of `458b3434` | 572 | 2 of 8 | 574 |
| With the new plan | 896 | 0 of 74 | 672 |

The load average was 50 or more. The last series was stopped at 74 to free the cores. At the higher limit the test probably no longer depends on the claim, which only the unit tests then guard.

With those bounds the sampler at first failed 10 of 78 runs on overloaded cores, since it shared its CPU time with the test's ranks. It now has its own session, and a higher priority where that is allowed.
The test then passed 100 runs in a row, four at a time on four cores. The highest peak was 664 of 896 MB, and the longest gap 0.19 s.

`test_the_least_limit_has_room_for_the_exchanged_values_of_all_steps_that_run_at_once` in `tests/unit/scheduler/test_budget.py` fails without that bound. At a least limit of 1,455 MB the plan let three steps run at once, with which a worker could need 1,569 MB.
That is a worst case worked out from the plan. No test shows a real worker past its limit for this reason.

## Cost

The test's refusal names 896 MB in place of 572. First steps take turns on a tight worker. The time that this costs was not measured.
