# 3526: A worker that returns after a redistribution makes a rank drop its steps

State: fixed. Harm: lost. Found by `tests.promises.mixed`, before any release.

## How it showed

A machine was cut off, the ranks redistributed, and the cut healed. One rank then dropped its pending and promised steps, and its `close` named them as undelivered.
The other ranks had been told `accepted`, and every analysis published those steps as `lost`. It showed in two of four runs that had about ten long cuts each, and a redistribution every ten steps or so.

## Cause

A rank lets a holder go by sending `Detach`, and leaves it to the holder to hang up. Behind a cut that link stays open, with the `Attach` of the old leg.
If the worker got the new placement before TCP had resent the `Detach`, it answered that this run had been replaced. The rank took that answer from any link, and so left its present leg.

## Fix

A rank heeds only the links of its present session (`Links.owns`).

## Test

`test_a_holder_that_was_let_go_cannot_end_the_ranks_run` in `tests/unit/bridge/test_rank.py`. The fault `cut-healed-unevenly` of `tests.promises.mixed` provokes the race.
With the seed 35, two of its four cuts lost steps before the fix, and none after it. In the simulator it is `test_a_worker_that_was_cut_off_through_a_redistribution_costs_no_step_when_it_returns`.
