# 2081: An executor is killed for the store's idle buffers

State: fixed. Harm: promise. Found by the long check `tight-memory-spread`, with seed 198192 on a loaded machine.

## How it showed

The check's lasting job did not get three results within 60 s of the start, and two workers logged "an executor ran out of memory at 50 MiB".
With `--period 2` the same check shows both before its first fault. They have separate causes.

## Cause

**The kills.** A worker that was over its limit counted the store's idle buffers as memory in use, and killed executors to make room beside them. The next tick would have given those buffers back.
In 7 of 9 kills that were traced, the worker was 2 to 16 MB over its limit and had 11 to 48 MB of idle buffers. The victim was the lasting job's derivative, which takes two pieces of 24 MB.
A step fails if its executor is killed twice. That was not seen, since most kills came between steps.

**The wait** was the check's own mistake. A visiting job of a higher priority was accepted, and left the lasting job no memory until it was cancelled, 54 steps later.
The guarantees allow that. Slow steps stretch it past the check's patience, which took no notice of priorities. In five runs, each of the 25 gaps of over 15 s lay mostly within such visits.

## Fix

A worker that is over its limit first gives its idle buffers back, and any that are left do not count against the executors.

The check's 60 s now stand still while every analysis of the lasting job is skipping for memory and a job of a higher priority runs. The limit, the workload and the seed are the same.

Executors are still killed if what is really in use passes the limit, as in the other two traced kills. No plan knows an analysis' temporary values, and the manual says what happens then.

## Test

`test_idle_buffers_go_before_any_executor_is_killed` in `tests/unit/worker/test_memory_shares.py`.
The check with `--period 2` had one kill and failed. It now has none and passes, with a gap of 106 s. Two runs of 70 s with faults had 8 kills before, and 1 after.
The original command passes, with 26 faults and no failed step. It still logs 21 kills, which were not traced.

## Cost

A worker that was over its limit faults its next step's pages in afresh. That was not timed.

## What did not work

Making executors give back what they have freed was not built. It would spare idle ones, whose death costs only a restart. But a task's peak would stay and last longer, so more kills would come within a step.

Counting temporary values in the plan was not built either. It would refuse jobs that run today without a failed step.
