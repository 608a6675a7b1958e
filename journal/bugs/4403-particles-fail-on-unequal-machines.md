# 4403: Particles fail on unequal machines

State: fixed. Harm: lost. Found by the tester `clients`, a model.

## How it showed

Seven workers of 600 MB were on one machine, and one was on another. Every step of 24 MB was `accepted` and `failed`, although the manual promised about an eighth of the limit.

## Cause

The lone worker held the second copies of the seven. A worker took in no more particles than its part of that standby's room, which was 16.5 MB.

## Fix

A step needs no second copy on a worker while its rank still has it. So the step that a pipeline needs next may take half of its own worker's reservation, whatever the standby has.
It is copied only within the standby's part. Otherwise it stays `pending` on its rank until it is committed.

Backlogs and lags must free their ranks' buffers, so they keep the smaller room. The manual now states that limit.

## Test

`test_a_standby_of_many_workers_takes_none_of_their_room_and_keeps_to_its_own` in `tests/simulated/jobs/test_excess.py`. It fails without the fix.

## Cost

A standby of two workers reserves a sixth more for particles, and one of seven three eighths more. A receipt for such a step waits for the commit.

## What did not work

The first check of the standby's room knew only the tiles that were still needed. Others passed it, and the test's standby held 9,216 bytes in a room of 5,119.
Reserving a whole room on the standby for each worker was rejected on paper. It would not fit, and the copies would then share a machine even for a few particles.
