# 5716: A rollback's own restart starts afresh, if the time steps are powers of two

State: fixed. Harm: lost. Found by the tester `restarts`, a model.

The choice of a parent that is described here has been [replaced](../stated-parents.md).

## How it showed

Each step takes 1/1024 or 2/1024, as in a code with block time steps. A run puts steps 0 to 29, and the rollback 10 to 19, with two short steps more. Its ordinary restart at 20 starts afresh (G7, K4). This is the manual's own procedure after a blow-up.

It showed in 2 of 2 runs, and the control passes. **It is a regression: f548b603 and b4ebbfcf pass.** Passed through `lineage` alone, 6 and 20 of 1,000 such random clocks were reset, if the time step changed on 10% and 30% of the steps. On both old commits none was.

## Cause

From reading: the restart's first time, 39/1024, is the abandoned run's at step 19. `contenders._is_much_likelier` allows for such a chance only at times with six decimal digits. Binary fractions add up exactly, and have more.

## Fix

The fix of 5322 had caused this. An equal time no longer counts if the two runs are apart by a simple fraction of a time step at the checkpoint. Their steps are then multiples of one unit, whatever that is.

## Test

[A restart now names its parent, or has only one candidate](../stated-parents.md). This story has two, so without `follows` or `forget` it starts afresh, and says why.
`test_no_time_chooses_between_two_candidates` and `test_a_restart_follows_the_run_that_it_names_whatever_its_name_and_time` in `tests/unit/campaign/test_parents.py`.

Up to 0.7.0: `test_a_rollbacks_own_restart_finds_no_contender` in `tests/unit/campaign/test_lineage.py`, and the tester's case.

## Cost

With such a clock an equal time shows no return to the abandoned run, as before 5322. A few other clocks pass for such by chance.
