# 11201: An outage at the start of a leg uses up the wait for equal jobs

State: fixed. Harm: promise. Found by seed 930176 of [the generator](../one-generator.md), at `ceb5a862`.

## How it showed

A machine was walled off for 45 s, just as a leg began. Afterwards the ranks waited for the analysis, and put eight steps, which were all `accepted`. The alert got them, and another recipe of its priority skipped them all, although it took under a second to start.

## Cause

Jobs of one priority start together in a leg, but none is waited for longer than 30 s ([4534](4534-open.md)). That time was counted on the scheduler's clock, so it ran on during the seal, when no job can be compiled, loaded or started.
The first job that was ready in the next epoch was then offered steps alone, and `wait_for_analysis` returned.

## Fix

The `Supervisor` counts only the ticks in which an epoch is under way, as `Holds` does for a stream's readers. The same count limits the wait at a restart, and that of a leg for its recipes.

Beginning the 30 s afresh in each epoch was considered, and not built. With a worker that comes and goes, a recipe that never compiles could then hold its equals back for good.

## Cost

A recipe that hangs as it is compiled now holds its equals back for what is left of the 30 s after an outage, where the outage used to count.

## Test

`test_jobs_of_one_priority_start_together_after_a_long_outage_at_the_start_of_a_leg` in `tests/simulated/jobs/test_redistribution.py`. The slower job used to skip two of its five steps. The seed passes too, whole and shrunk.
