# 10351: A job between the top one and a flood skips for the flood's sake

State: partly fixed. Harm: promise. Found by a developer, a model, as a relative of the record tester's bug 10000.

## How it showed

In the simulator, the links carry a third of what the lowest of three jobs reads. The middle one reads a probe or an eighth of each block, and skipped half or more of its steps.

## Cause

There were two. Every priority but the first gives way while a rank's link is behind, and the rank counted the lowest job's steps against the middle one too.
And where the top job's steps lie in parts of one slot, a part had room for that job alone.

## Fix

A rank counts only the tiles of an offer's own priority and above (`_is_behind` in `bridge/run/voter.py`). A part has room for all but the lowest priority, as long as a slot still holds four (`_shared_part_bytes` in `bridge/arrays/buffers.py`).

These are the middle job's skips in 50 steps, over five to eight seeds.

| The top job, and the middle one | Before | Counting by priority | And shared parts | And the last slot is left |
|---|---|---|---|---|
| A probe, and an eighth | 25 to 27 | 0 | 0 | 0 |
| An eighth, and a probe | 36 | 36 | 0 | 0 to 5 |

Without the last column's rule, a *slow* middle job took the slot that the flood had left, and cost the top job up to 3 steps. With it the top job skipped none in 64 runs of eight arrangements.

**What is left** is that rule's price. Until a slot has been split, the middle job skips a step for which the top job has the last whole slot. Splitting the slot at that moment would probably cure it, and was not tried.

## Test

In `tests/simulated/jobs/test_summaries.py`: `test_a_flood_costs_neither_of_two_higher_priorities_a_step`, and `test_a_probe_above_a_flood_shares_the_parts_of_a_slot_with_the_top_job`, whose second case is an expected failure.

## Cost

A slot is split into fewer parts if there is a middle job, but into at least four where it gave more.
