# 5507: The engine still drops the first regular output if a checkpoint follows it

State: fixed. Harm: lost. Found by the tester `connectors`, a model.

## How it showed

With `Interval=10`, a code writes 0, 9, 19, 29 and 39, and a signalled checkpoint at 14. The output at 9 is left out, though its step is free, so the sum is 87 for 96 (E4). adios2.md says that such an output is regular. The entry of 5142 admits this as a cost, but neither the manual nor the known issues do. In the control the checkpoint is at 24.
A stop does the same. With real openPMD, after the runs 0, 9, 16 and 19, 29 and so on, 16 stays in the sum in place of 9 for good.
It showed on every try, of two or more, and the control passes.

## Cause

`_follow` keeps only one irregular output, and gives it up at the next.

## Fix

A rank holds up to four outputs since the last regular one. An output exactly one interval after any of them confirms a new beat, and all held outputs on that beat become steps.
A run that stops at 14, after 0 and 9, lost 9 too. There 9 now takes the step that the old beat has failed to fill. See [the design](../engine-steps.md).

## Test

The four stories that end in "a new beat", and "checkpoints that agree in a pause", in `tests/cluster/engine/test_engine_restarts.py`.

## Cost

A rank may hold four irregular outputs in place of one. A fifth displaces the oldest, which the manual states.
A pause from 0 on, with a checkpoint at 9 and a stop at 14, looks like that stopped run, so its 9 counts too.

## What did not work

Letting any whole number of intervals after any held output confirm a beat was rejected on paper. In 10, 33, 47, 53, 60, the checkpoint at 53 would take the step of 60.
