# 4702: Engine checkpoint between outputs is not marked

State: open. Harm: lost. Found by the tester `physicist`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

`CheckpointInterval = 25` with `Interval = 10` marks only every 50th iteration, with no warning. A restart from WarpX's checkpoint 75 leaves outputs 60 and 70 out of every state: 650 for 780. With 1000 and 30, two checkpoints in three are useless. Only an output's own iteration is tested, not whether a checkpoint lies before the next output (native/engine/settings.py:40). The tester `outside` found it too.

## Fix

None has landed.

## Test

`tests/known/cases/physicist/engine_checkpoint_between_outputs_is_not_marked.py`, as an expected failure.
