# 1407: A rollback with shorter time steps is still doubted

State: fixed. Harm: wrong. Found by the tester of the campaigns' fixes.

## How it showed

The time step collapsed after step 29 of 40. A rollback to 30 took one step of the old length, and went on well at a quarter of it. The link at 40 died before its first step, and the next began at 35.
That went on from the abandoned run's state with no `reason`, 5,001,225 for 1,225, and hid the good rows. It is right without the link that died, and in 0.5.0.

## Cause

Since [1406](1406-rollback-judged-by-the-abandoned-pace.md), `lineage._fits_better` tries the collapsed pace and the rollback's mean pace, but not the pace before the checkpoint. So the rollback is doubted.
The link without a time is then noted as following the abandoned run, and `_rivals` passes over such a link only for a restart at its own first step.

## Fix

A first step that is too low makes the first time late. So a run is doubted only for a time that is later than the fastest known pace explains: its own, or that of the run it follows, before or after the checkpoint.

## Test

[A restart now names its parent, or has only one candidate](../stated-parents.md). This story has two, so without `follows` or `forget` it starts afresh, and says why.
`test_no_time_chooses_between_two_candidates` and `test_a_restart_follows_the_run_that_it_names_whatever_its_name_and_time` in `tests/unit/campaign/test_parents.py`.

Up to 0.7.0: `test_a_rollback_with_shorter_steps_outlasts_a_link_without_a_step` in `tests/unit/campaign/test_shorter_steps.py`.

## Cost

None.

## What did not work

Trying one pace after another, in the fixes of 1402 and 1406, left a case each time.
