# 113: Ranks that have yet to dial are taken to have moved on

State: fixed. Harm: lost. Found by the core tester.

## How it showed

A worker was restarted during a long step of a solver that holds the GIL. Then the scheduler's machine crashed. The new scheduler forfeited the states, though the restarted worker had them all.

## Cause

A rank that was neither connected to a surviving worker nor seen to close was counted as gone to a later placement. These ranks had simply not dialled yet.

## Fix

Moving on needs a rank's own word: its answer to `CheckEpoch`, the epoch in its `Detach`, or the epoch in its `Join` if it has lost both holders. With no word either way, the scheduler waits for a rank (`Takeover.awaits_ranks`).

## Test

`test_ranks_that_have_yet_to_dial_a_new_worker_have_not_moved_on` in `tests/simulated/recovery/test_evidence.py`, which fails without the fix. The case passes.

## Cost

If such ranks also die unseen, the cluster waits for the next simulation or for `give-up ranks`, and then keeps the states.

## What did not work

Waiting for the answer to `CheckEpoch` alone would never end for a rank that has missed its route. It dials no surviving worker, and a scheduler in a seal gives no directions. Hence the epoch in `Join`.

The first fix brought a new fault, which one simulator seed in several hundred found. Only a benched worker survived, the rank had truly stayed, and accepted steps were published as `skipped`: the lost worker had gone on within the same epoch. The old rule had covered that by luck. Verdicts now count as unknown whenever no serving worker has reported, and a test has that story.
