# 4702: A checkpoint between outputs is not marked

State: fixed. Harm: lost. Found by the tester `physicist`, a model.

## How it showed

`CheckpointInterval = 25` with `Interval = 10` marks only every 50th iteration, with no warning. A restart from WarpX's checkpoint 75 leaves outputs 60 and 70 out of every state: 650 for 780. With 1000 and 30, two checkpoints in three are useless. Only an output's own iteration is tested, not whether a checkpoint lies before the next output. The tester `outside` found it too.

## Cause

Only the output's own iteration was compared with `CheckpointInterval`.

## Fix

A step is marked if a checkpoint lies between its iteration and the next output's. See [the design](../engine-steps.md).

## Test

`test_each_regular_output_counts_once` in `tests/cluster/engine/test_engine_restarts.py`.

## Cost

None that was measured.
