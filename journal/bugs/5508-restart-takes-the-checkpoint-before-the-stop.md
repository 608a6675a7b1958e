# 5508: A restart through the engine loses the last regular output, if a checkpoint came just before it

State: fixed. Harm: lost. Found by the tester `connectors`, a model.

## How it showed

With `Interval=10` and `CheckpointInterval=40`, a code writes 5, 15, 25, 35 and 45, and stops at 47. The restart writes 47, 55 and 65. A running sum ended at 200 for 245, with no reason on its values. Step 5, which the first run had published and saved, is `lost` in the second (G7, E4). adios2.md says that a chain of restarts has the steps of a run that never stopped. In the control the earlier checkpoint is at 30.
Real openPMD 0.17.1 on ADIOS2 2.12.1 showed it too, with signalled checkpoints, in 2 of 64 random chains. With the stop at 50, that output silently takes the place of 45: the sum is 250 for 245, and every step is `ok`.
It showed on every try, of two or more, and the control passes.

## Cause

By reading, the restart joins at step 5, which is 47 / 10 rounded up. `_put_first_outputs` gives that step up, and counts on the recipe to take it for a repeat. But there is also a state after step 4, so `first_new_step` (protocol/restarts/repeats.py) resumes from that one.

## Fix

A rank's `Join` now has the time of its first output. If that is exactly the time of an earlier run's irregular last output, which was one step later there, the restart is from that stop. The recipe then begins with the next step, whatever other states there are.

That left a restart which repeats the output of a signalled checkpoint, as in 45, 47, 55 and then 47, 55, 65. That 47 was never a step, so the campaign did not know its time.
Rank 0 now reports the time of each such output as it is written, and the run's `Clock.extras` keeps the last 32, also in `states.json`. They travel in the rank's status, so they arrive even if the run is killed before its next step.

## Test

The stories "a stop soon after a checkpoint" and "the same at a multiple" in `tests/cluster/engine/test_engine_restarts.py`. "Back to the checkpoint before that" guards the other choice.
The stories with a signal show the second part, and so does `test_a_run_that_is_killed_after_a_signalled_checkpoint_loses_no_output`.

## Cost

`Join` and `Run` have one more field, and so have a rank's status and the progress report. An output whose time stands still cannot be known again.

## What did not work

The engine first closed its bridge and joined anew at step 6, once 65 had shown the beat. The empty run at step 5 then counted as a rival parent, so the sum started afresh and ended at 120.
Taking any time later than step 5's for a later checkpoint was rejected on paper. A rollback to 40 with a longer time step would keep the old 45.
Storing the earlier run's beat was rejected too. A code that counts its outputs from the restart writes 50 after a rollback to 40, which would pass for a repeat.
