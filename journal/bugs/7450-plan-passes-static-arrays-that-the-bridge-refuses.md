# 7450: `plan` passes static arrays that the bridge refuses

State: fixed. Harm: stops. Found by [the manual's reader](../testers/manual-0.8.md), a model, while it checked the reference's figures.

## How it showed

With a static array of 190 MB on one rank, `tailrace plan` named a memory limit and exited with 0. A bridge with 150 MB raised at once: "copying 150,000,000 bytes of static arrays needs a put_timeout of 0.3 s".
So a batch job that had been planned could wait in the queue, and then fail as it started, or in C and Fortran run without analysis.

## Cause

The plan runs the scheduler's rules. This rule is the bridge's own: the first put copies all static arrays, read or not, and they count twice.

## Fix

The plan applies the bridge's check to the rank that holds the most. It counts the blocks of the layout, so it does not see a shared face, or a copy of a block that a lower rank sends.

## Test

`test_a_wrong_description_is_named` in `tests/cluster/cli/test_plan.py` has the case, and failed before the fix. The test after it shows that more ranks or a longer timeout pass.
