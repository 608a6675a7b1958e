# 850: A draining job's steps crowd onto a few workers

State: fixed. Harm: stops. Found by the property test of priorities (seed 3000036), while [515](515-hung-job-blocks-the-next-run.md) was being fixed.

## How it showed

In the simulator, a hung job's run had four ranks, and the next run had two. As that began, a store held more pieces than it had room for.

## Cause

A draining job's partition lay with the new run's rank of the same number, modulo the number of ranks. After a run on many workers, a run of one rank thus put the whole backlog on two of them.
A much larger run does the same, since its first ranks are neighbours. The states that a recipe keeps between runs lay by the same rule.

## Fix

Each pipeline knows the size of its run. Under a run of another size, all that it holds is spread evenly over the workers, as captures already were. The plan of memory counts it in that way.

## Test

`test_its_steps_stay_spread_over_the_workers_whatever_the_size_of_the_next_run` in `tests/simulated/jobs/test_draining.py`.

## Cost

None that we measured. The spread ignores differences in the workers' memory.

## What did not work

Leaving the data where it was is cheaper, but the placement would have to keep each earlier run's primaries through every failover. It was not built.
