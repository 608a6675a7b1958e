# 2042: With two buffers and the GIL held, a new lower job costs an alert a step

State: open. Harm: promise. Found by fresh seeds of the simulator's priority stories. It was not tried on real processes.

## How it showed

In seed 3000326 the alert skipped one of 30 steps, as `late offer`. The ranks held the GIL and had two buffers each. One lower job hung on lean memory, and another was submitted just before that step.

## Cause

The step was offered with elements while a rank's two buffers were taken, so its vote had to wait for its next `put`. By then a buffer was free, but the new job's contract had come too.
The rank put the step before it had worked that contract out, and it casts no vote meanwhile. That is the rest of [503](503-working-out-a-cut-blocks-the-rank.md).

## Fix

None was tried. A rank would have to vote under its old contract until the new one is ready.

## Test

`tests/simulated/jobs/test_two_slots.py` replays the seed, and is expected to fail.
