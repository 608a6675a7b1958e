# 5734: After a corrected put, a rank's last step is lost if another rank is over 30 s behind (from the fix of 5424; rare; works in f548b603 and b4ebbfcf)

State: fixed. Harm: lost. Found by the tester `functions`, a model.

The code and the test below are deleted, since times no longer number the steps: see [A put states its step](../stated-steps.md).

## How it showed

Every step has its own rising time. Rank 1 corrects a refused put of step 1, puts step 2, and closes. Rank 0 puts step 2 only 40 s later, as after writing its last output. Rank 1's `close` gives up after 30 s, and step 2 is `lost` on a healthy cluster, in a run that ends `closed`.
In a run with three ranks, the two others had that step `accepted`, and rank 1 listed it as undelivered (B1, S8, U1). It showed in 3 of 3 runs. The control has no refused put, and passes. It is a regression: f548b603 and b4ebbfcf pass.

## Cause

By reading: the step is withheld until all ranks have put it. `Rank.is_closed` does not count a withheld step as draining, so `close` abandons it after 30 s although it was admitted, and its worker would take it.

## Fix

A withheld step gets the 600 s that any admitted step gets. The shorter wait had been added to the fix of 5424 as an afterthought, to spare a close beside a paused rank. It is gone.

## Test

[A put now states its step](../stated-steps.md) after a refused one. No step is withheld.
`test_ranks_that_try_every_step_twice_lose_none` in `tests/cluster/bridge/test_refused_puts.py`.

Up to 0.7.0: `test_close_waits_as_long_for_a_step_that_a_second_try_withholds` in `tests/unit/bridge/test_rank.py`.

## Cost

After a second try at the step before the last, `close` waits up to 600 s for a paused rank.
