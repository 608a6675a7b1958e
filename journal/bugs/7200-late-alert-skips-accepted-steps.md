# 7200: A late alert skips accepted steps after it has begun, if the ranks are cut off

State: fixed. Harm: promise. Found by [the generator](../one-generator.md), as seed 43 at `c9ddd965`.

## How it showed

An alert of priority 1 was compiled two seconds after a lower recipe. It had results from step 30 on. Then the only rank was cut off for 13 s, and the alert skipped the steps 56 to 64, which were `accepted`.
Its results said `skipped`, and the lower job used those steps, so no data was lost. But the highest priority must get every accepted step once it runs.

To replay the seed at that commit, take `tests/simulated/generator/solver.py` from `d4e84fce`.

## Cause

While the ranks were fast, the lower job had been promised the steps up to 83. The ranks then slowed, so the alert was promised only twelve steps ahead, and no further offer reached the rank.
A new dict is invited to all the steps that others were promised, and begins only where it has them all. A recipe from before the first put was never invited. Standing votes only moved the draws.

The fix of [6240](6240-open.md) came later, and invited such a recipe once the scheduler had stopped holding steps for it. That cured this seed's story.
But a scheduler's successor begins that hold anew in a later leg, although the steps have been promised by then. The alert again skipped up to 41 accepted steps.

## Fix

A recipe is invited whenever coming steps have been promised without it, whether or not steps are being held.

## Test

`test_a_late_alert_skips_no_accepted_step_once_it_runs_though_the_ranks_are_cut_off` in `tests/simulated/jobs/test_borders.py`. Both cases fail at `c9ddd965`, and the one that loses a scheduler still did at `9b71701b`.

## Cost

A recipe that has no room for all the promised steps is invited only to the last of them, as a dict is. With four buffers, beside a lower job that reads a twelfth as much, it began at step 77, and at `c9ddd965` at step 35.
That is at most the 6.5 s that offers reach ahead, at the pace at which they were made. In return it skipped no accepted step, where it had skipped 36.

## What is left

Such a recipe may still be offered earlier steps singly, if room comes free. From the code, a cut at that time could leave the same gap. No story of mine showed it.
