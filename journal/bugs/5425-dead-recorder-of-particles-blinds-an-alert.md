# 5425: Once the recorder of a particle recipe is killed, an alert skips every step, and `close` waits

State: fixed. Harm: stops. Found by the tester `steps`, a model.

## How it showed

A recorded recipe and an alert read the same particles, at the default priority. A step has 8 MB, and the room is 66 MB. The recorder is killed at step 2, the recipe's results fill their room, and it is suspended.
campaigns.md says that the others then go on, and G6 that a suspended analysis costs them no step and does not delay `close`.
But steps 10 and 21 to 23 stay `pending`, and every step from 24 to the run's end at 79 is `skipped`. `close(10)` names those four as undelivered.
It repeated in 3 of 3 runs. The control, whose recorder lives, accepts all 80. **It is a regression:** b4ebbfcf passes the same script, accepts every step from 33 on, and delivers all.
With its default timeout, `close` had not returned after about two minutes in 3 of 3 further runs, which I then ended (S8).
If the alert reads a field instead, or has a higher priority, it goes on. But one to three steps stay `pending`, and `close` waits for them.

## Cause

From reading: a suspended pipeline that `is_held_up` does not count as suspended in `Excess._may_get_room`. So its tiles are neither given room nor refused, and wait on the rank for as long as the recorder is away.
Steps that were promised to it before its suspension add more such tiles, until they fill the rank's four buffers, and it votes for no further step. I have not found out which change made the difference to b4ebbfcf.

## Fix

The difference was the fix of [4402](4402-paused-stream-reader-loses-particle-steps.md), which let such tiles wait because refusing them failed accepted steps.
Since [5341](5341-step-without-room-is-accepted-and-failed.md) a refusal is a skip. So the exception is gone, and no tile waits for a suspended pipeline alone.

## Test

`test_a_pipeline_that_its_reader_holds_up_keeps_its_accepted_steps_and_no_buffer_of_a_rank` in `tests/simulated/jobs/test_excess.py`. It fails without the fix.
It replaces the test of 4402, which asked for the wait, and it also has the checker compare the receipts with the results.

## Cost

A reader that pauses for over 20 s skips the steps that had found no room by then.
