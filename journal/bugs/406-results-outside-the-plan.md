# 406: Results on their way are outside the plan

State: fixed. Harm: stops. Found by the stress tester.

## Since [the ledger](../ledger.md)

Large steps [take turns until they are committed](../ledger.md#whole-steps-in-turn), and the latest results of no declared size may take a quarter of the limit. Beyond that the oldest are dropped, as earlier results are.
Twelve results of 18 MB on workers of 500 MB now peak at 424 to 456 MB, down from 981. What a recorder has yet to write is never dropped, so the latest results of a recorded job must still fit.

The sections below tell how things stood before that.

## How it showed

One analysis that returned 32 MB from a delayed function took a worker with a limit of 500 MB to 2,382. Six that each declared a result of 50 MB took one to 1,068 MB, with no overload.

## Cause

Up to 64 steps may be under way, as far as the compiler's estimates allow, and those left out results. A delayed function has no estimate at all.
Both coordinators also keep each pipeline's latest result whatever its size.

## Fix

- An executor counts what it emits beyond the estimates: results, and values for other workers. While uncommitted steps have emitted over 4 MiB of that, later steps wait. The first case now peaks at 327 MB.
- The plan charges results of a known size to their coordinators, twice each. The second case is refused, with the figures.

- Freed memory goes back. Six delayed functions that each made 18 MB still took a worker to 755 MB, and nearly all of that stayed at rest. Each idle executor had 68 MB: `malloc` kept what it had freed, and the loop kept its last message.
  An executor that has emitted beyond the plan now maps large blocks one by one, and the store does so for results and values from 8 MiB. Three runs peaked at 406, 420 and 473 MB.

- A long backlog makes way. Five results of 40 MB fitted on workers of 1 GB, and so did a slow job's backlog, at 544 MB, but together they took 1,111 MB.
  Coordinators now report what each pipeline's results take, also for the job that stopped last, and the scheduler lets in that much less of a backlog. Six runs of the case then peaked at 956 to 1,004 MB.
  In the three that were broken down, the store kept to its share, at 599 to 641 MB. The executors took 310 to 380 MB, of a share of 269 MB, since all five made their results at once.
  The backlog keeps at least 8 steps, and more for each further priority and for a time window. No job is refused or stopped by these figures.
  Those peaks were measured before the fix of [1842](1842-shrinking-backlog-starves-the-top.md), since which each priority's backlog makes way by itself.

**What remains.** Results of no declared size still take a worker past its limit if they do not fit beside those few steps, or if the backlog was there before they were first made. A lean budget takes no notice of them.
No plan can prevent the first two. Before its first step, a function that returns 60 MB looks just like one that returns a number. Once a dozen have returned, their steps are accepted, and each result must be on two workers.
A worker can then only hold the results or lose them, and the same goes for the backlog's accepted steps. Twelve results of 18 MB peaked at 936 MiB on workers of 500 MB, with twelve executors at 62 MiB each.
The backlogs of several slow or hung jobs may also leave the results too little room between them.

## Test

The two tests of `later_steps_wait` in `tests/unit/executor/test_runner.py`, and `test_large_results_are_charged_to_the_workers_that_may_come_to_hold_them` in `tests/unit/scheduler/test_budget.py`.

`test_a_worker_keeps_no_memory_that_results_of_no_declared_size_have_freed` in `tests/cluster/worker/test_large_results.py` has the six functions.

`tests/simulated/jobs/test_large_results.py` has the backlog, and the two ways in which making room for results could starve a job.

`test_a_worker_stays_within_its_limit_beside_many_results_of_no_declared_size` in `tests/cluster/worker/test_large_results.py` has the twelve.

## Cost

With large results of no declared size, a step begins only once the last one is known to be committed. So those steps no longer overlap. [1107](1107-large-results-skip.md) has the limit.
They go on while the scheduler is away, since the root then announces the commits: see [971](971-results-pile-up-without-scheduler.md).

Such an executor faults its large temporaries in afresh for each task, and a store its large results and values. That was not timed.

Beside large results, a slow job skips steps sooner: 33 of 47 in the case, against 23.

## What did not work

- A test of the worker's whole memory at rest passed on the old code too, so it now also looks at each executor.
- `malloc_trim` after each batch mended the memory at rest, but left peaks of 493 to 695 MB. Within a step, a freed value is just too small for its own pickle, so an executor had three copies where it needs two.
- Counting results alone changed nothing: 2,373 MB. The function ran on a rank's worker, and its value piled up on the way to the coordinator.
- Fitting the number of steps under way to the sizes seen so far was not built. One large result after small ones would defeat it.
- Shrinking the backlog to the usual least of 4 steps starved the lower priorities. Even 8 steps for each priority left the third with 4 steps of 19 in the simulator, where ranks had many slots.
- Taking the results out of the room that all priorities share starved the top one beside a lower backlog: see [1842](1842-shrinking-backlog-starves-the-top.md).
- Charging the sizes seen as if they had been declared was not built. A job that had been running would then get no step for good, while its latest results stayed.
- Failing a step whose result of unknown size had no room brought the six delayed functions down to 681 MB. It lost accepted steps after a crash, and was undone: see [1101](1101-crash-fails-large-results.md).
