# 10351: A job between the top one and a flood skips for the flood's sake

State: partly fixed. Harm: promise. Found by a developer, a model, as a relative of the record tester's bug 10000.

## How it showed

In the simulator, the links carry a third of what the lowest of three jobs reads. The middle one reads a probe or an eighth of each block, and skipped half or more of its steps.

## Cause

There were two. Every priority but the first gives way while a rank's link is behind, and the rank counted the lowest job's steps against the middle one too.
And where the top job's steps lie in parts of one slot, a part had room for that job alone.

## Fix

A rank counts only the tiles of an offer's own priority and above (`_is_behind` in `bridge/run/voter.py`). A part has room for all but the lowest priority, as long as a slot still holds four (`_shared_part_bytes` in `bridge/arrays/buffers.py`).

These are the middle job's skips in 50 steps, over five to twelve seeds.

| The top job, and the middle one | Before | Counting by priority | And shared parts |
|---|---|---|---|
| A probe, and an eighth | 25 to 27 | 0 | 0 |
| An eighth, and a probe | 36 | 36 | 0 |

A *slow* middle job, which now gets its steps, then held the slots that the flood had left, and cost the top job up to 3 steps. Two more rules ended that, in 24 runs of 24.

- A priority and those below it together leave the top job the last slot (`_crowds_slots`, see [521](521-lower-priority-holds-back-higher.md)). With that alone the top job skipped a step in 6 of the 24 runs, against 3 before any of this.
- A rank that needs a slot first hands over the steps that the primary has already. It used to take the oldest, whose flooded tiles were still on their way.

On real processes, with the links and the flood of bug 10000, a middle job that reads a twelfth skipped 110 of 120 steps before and none afterwards, in one run each on a busy machine.
Its results were then up to 4.6 s late, so only 93 had come when the run ended. That delay was not traced.

## What did not work

The first form of `_crowds_slots` also held a job back on ranks that it does not read. That cost the probe up to 31 steps, and was at first taken for the rule's price.
It also missed a step that left a part for a whole slot, which cost the top job a step in 2 of 28 runs.

## Test

`test_a_flood_costs_neither_of_two_higher_priorities_a_step` and `test_a_slow_or_large_job_between_them_costs_the_top_one_none` in `tests/simulated/jobs/test_summaries.py`.
[10603](10603-a-middle-job-still-skips-for-a-flood.md) is what is left, and has the case that is expected to fail.

## Cost

A slot is split into fewer parts if there is a middle job, but into at least four where it gave more.
With eight buffers and messages that are now and then late, `_crowds_slots` costs a lower job about 3 steps in 1,000 [in the simulator](../testers/0.9-strict.md#two-differences-from-080).
