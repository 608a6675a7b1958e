# 1133: Two seeds report that the last copy of a committed state is dropped

State: open. Harm: promise. Found by the simulator's seeds 71074 and 1015353, and not shown on real processes.

## How it showed

As it installed a new epoch, a worker dropped the last copy of a state that an earlier coordinator had committed. A reader already had that step's result. Neither seed has any other violation.

## Cause

It is not yet known whether the product or the check is at fault. In both seeds, the coordinator that had committed is no member of the new epoch. In seed 71074 its standby is none either, and the new epoch computes the step again from its pieces.

The check of [704](704-simulator-excuses.md) remembers the furthest commit of any coordinator, also of a dead one. So it may ask for a state that nobody needs any longer. An analysis that draws random numbers could, however, give that step another value the second time.

## Fix

None.

## Test

`test_no_committed_state_is_dropped_after_the_loss_of_its_coordinator` in `tests/simulated/recovery/test_seeds.py` is expected to fail.

## What did not work

Nothing was tried.
