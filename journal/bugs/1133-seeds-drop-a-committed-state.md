# 1133: Two seeds report that the last copy of a committed state is dropped

State: fixed. Harm: promise. Found by the simulator's seeds 71074 and 1015353. The check was at fault, and the product is unchanged.

## How it showed

As it installed a new epoch, a worker dropped the last copy of a state that an earlier coordinator had committed. A reader already had that step's result. Neither seed has any other violation.

## Cause

Both seeds are storms, in which the pipeline's coordinator and its standby both die before a scheduler has heard of their latest commit.

| Seed | Committed | Both holders of the record are dead | The scheduler knew of |
|---|---|---|---|
| 71074 | Step 0, at 2.216 s | 2.324 s, by two crashes 10 ms apart | No step |
| 1015353 | Step 8, at 35.475 s | 35.617 s, by the loss of two machines 12 ms apart | Steps up to 6 |

The record alone says which state is the committed one. A worker's copy of a state looks the same whether its step was committed, failed on another worker, or never finished.
So the pipeline forfeits its state, as the manual says for the loss of both holders. The new epoch does not give those steps another value, as this entry first feared: it writes records without a status for them, and the state then starts afresh.

The check of [704](704-simulator-excuses.md) remembered the furthest commit of any coordinator, and so demanded a state that no living process could know to be committed.

## Fix

The check notes which workers were the coordinators at that commit. It stops demanding the state only if all of those are dead and the scheduler's watermark is behind the commit. That takes two faults, so every seed with single faults is checked as before.

## Test

`test_the_promises_hold_if_both_coordinators_die_before_their_commit_is_reported` in `tests/simulated/recovery/test_seeds.py` has both seeds.
`test_dropping_a_committed_state_is_caught_while_one_coordinator_lives` plants a scheduler that ignores the surviving coordinator, and the check still finds that.

## What did not work

Excusing every pipeline that the placement calls forfeited was not built. The check would then believe the very decision that it should test.
