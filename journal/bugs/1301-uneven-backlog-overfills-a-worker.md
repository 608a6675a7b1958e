# 1301: An earlier run's uneven backlog overfills a worker

State: fixed. Harm: promise. Found in the simulator, by random stories that were written for [114](114-suspended-analysis-loses-steps.md). The overflow was not shown on real processes.

## Since [the ledger](../ledger.md)

No job gives up its cover to go on beside a backlog any more. `test_no_worker_overfills_if_ranks_move_beside_an_uneven_backlog_of_the_run_before` in `tests/simulated/jobs/test_memory.py` has the case.

The sections below tell how things stood before that.

## How it showed

A hung analysis that read three of four ranks drained beside the next run. In 2 of 250 stories a store then held more pieces than its share, by 3% and 6%.

## Cause

The plan knew only the total size of a draining job's steps, and took that to be spread evenly over the ranks. It also charged a step with one copy as half of one with two, although its primary has all of it.
A worker with more than its share was then promised the same memory again for the next run's steps.

## Fix

A draining pipeline carries its pieces' sizes by rank, as runs of equal sizes. A worker is charged the larger of the even share, with its cover, and what it really holds.

Both stories now pass.

**What remains.** If the draining steps leave the next run's job too little room, it goes on without cover, and the status is `degraded`. A fault that then moves ranks can still overfill a store, by 3% to 25% in 3 of 200 further stories.
The placement does not look where the draining steps lie, and steps that are promised cannot be taken back.
On real processes, `python -m tests.promises.hanging DIRECTORY --carry --seed 5` shows the missing cover: its next run is `degraded` with all three workers, before and after a fault. It keeps the other promises.

## Test

`tests/unit/scheduler/test_backlogs.py`. For what remains, `test_no_worker_overfills_if_ranks_move_while_the_next_run_goes_without_cover` in `tests/simulated/jobs/test_stranded_steps.py` is expected to fail.

## Cost

The next run skips the steps that would have overfilled that worker. If all ranks' pieces differ in size, the placement has two more numbers for each rank and draining pipeline.

## What did not work

Two ways to mend the rest were not built. Never going without cover would make the next run skip every step until the hang ends, with no fault, which is [515](515-hung-job-blocks-the-next-run.md).
Holding promised steps back on their ranks after the fault has neither harm, and is described in [1109](1109-joiner-on-second-machine-causes-skips.md).

Charging every rank for the largest piece was not built. A slow job that read a few ranks would then have starved the next run.

About twenty stories without a fault did not overfill a store on the old code, since the cover of so few workers hid the error.
