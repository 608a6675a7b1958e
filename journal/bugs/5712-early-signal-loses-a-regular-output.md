# 5712: Through the engine, a signal soon after a restart loses the last regular output before it

State: fixed. Harm: lost. Found by the tester `restarts`, a model.

## How it showed

With `Interval=10` and `CheckpointInterval=40`, a code writes 5, 15, 25, 35, 45 and stops at 47. Its restart does not repeat 47, and writes 49 on a signal, then 55 and 65. A running sum ends at 200 for 245, `ok` and with no `reason`. Step 5, which the first run had published, is `lost` in the second (G7, E4). This is a relative of 5508.

It showed in 2 of 2 runs, and the control passes. f548b603 fails too, and on b4ebbfcf the program fails.

## Cause

From reading: the restart joins at step 5, and there are states both before and after that step. No earlier run had the time 49, so `repeats.first_new_step` resumes from the one before. A rollback to 40 would have written 45, so the outputs 49, 55 and 65 do tell the two apart, if only later.

## Fix

The campaign now goes by iterations. Once two steps in a row have kept a beat, rank 0 reports it, and the run's `Clock.beat` keeps it, also in `states.json`. A restart's `Join` says where in the interval its first output lies.
If that is before the beat of its ancestors, the step's regular output is still to come, and the recipe begins with that step. If it is after, and an ancestor had a checkpoint there, the recipe begins with the next.
The rules of 5508 and 5711, which go by times, remain for runs that have shown no beat. They also remain for a first output exactly one interval after a periodic checkpoint, since a code that counts from its restart begins a new beat there.

## Test

The story "a restart that begins with a signal" in `tests/cluster/engine/test_engine_restarts.py`. "A short run between two signals" and "a short run that ends on the beat" guard the other choice. 5721 has the results of random chains.

## Cost

`Join`, `Run`, a rank's status, the progress report and a stored run each have one more optional field.
By reading, a rollback that moves the beat later within a step now passes for a restart from a later checkpoint, if there is one right after that step. The old output then stays in place of the new. An example is 35, 45 and a stop at 47, and then 49, 59 from the checkpoint at 40.

## What did not work

These were rejected on paper. Taking any time after the stop's for a later restart would misjudge a rollback with a longer time step. Joining only once the outputs show the beat may mean joining as Python exits (see `engine-steps.md`).
The first build named the new type `Beat`, which hid the message of that name, so every heartbeat raised.
