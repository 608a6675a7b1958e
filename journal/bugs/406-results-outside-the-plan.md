# 406: Results on their way are outside the plan

State: partly fixed. Harm: stops. Found by the stress tester.

## How it showed

One analysis that returned 32 MB from a delayed function took a worker with a limit of 500 MB to 2,382. Six that each declared a result of 50 MB took one to 1,068 MB, with no overload.

## Cause

Up to 64 steps may be under way, as far as the compiler's estimates allow, and those left out results. A delayed function has no estimate at all.
Both coordinators also keep each pipeline's latest result whatever its size.

## Fix

- An executor counts what it emits beyond the estimates: results, and values for other workers. While uncommitted steps have emitted over 4 MiB of that, later steps wait. The first case now peaks at 327 MB.
- The plan charges results of a known size to their coordinators, twice each. The second case is refused, with the figures.
- A result of unknown size fails its step if the results of its priority and above would not fit in the shares of the results and the executors.

**What remains.** Six delayed functions that each made 18 MB at the same moment still took a worker to 681 MB, down from 764, and 8 executors were killed.
Memory is looked at once a second, and the results of unknown size may take the executors' share a second time. The job that stopped last also keeps its latest results outside the plan.

## Test

The two tests of `later_steps_wait` in `tests/unit/executor/test_runner.py`, `test_large_results_are_charged_to_the_workers_that_may_come_to_hold_them` in `tests/unit/scheduler/test_budget.py`,
and `test_large_results_of_no_declared_size_get_room_by_priority` in `tests/unit/worker/test_results.py`.

For what remains, `test_a_worker_stays_within_its_limit_beside_several_results_of_no_declared_size` in `tests/cluster/worker/test_large_results.py` is expected to fail.
The peak is sampled and can be missed, so the mark is not strict. It was 673 MB in the first run.

## Cost

With results of over 4 MiB, a step begins only once the last one is known to be committed. So those steps no longer overlap.
They go on while the scheduler is away, since the root then announces the commits: see [971](971-results-pile-up-without-scheduler.md).

## What did not work

- Counting results alone changed nothing: 2,373 MB. The function ran on a rank's worker, and its value piled up on the way to the coordinator.
- Fitting the number of steps under way to the sizes seen so far was not built. One large result after small ones would defeat it.
