# 9402: A replacement that is refused at a restart ends the old recipe's recorder

State: fixed. Harm: lost. Found by the tester of the fixes to campaigns, a model.

## How it showed

A recorder waited for a restart, and a mistyped recipe was submitted with `--replace`. The old recipe served the next run, as [8022](8022-a-faulty-replacement-between-runs-wins.md) promises. But its recorder exited with 1, and the directory had none of the ten accepted steps.
That took an old recipe that needs 2 s to compile. With a quick one the recorder went on.

## Cause

The old recipe is compiled only after the refusal. Until then the run has no program, and the recorder took the refusal for final.

## Fix

A refusal is not final while the command's own recipe is active, and has yet to be compiled for that run. A command whose own `--replace` is refused may still exit with 1.

## Test

`test_the_recorder_waits_for_the_old_recipe_to_take_the_run` in `tests/cluster/campaign/test_refused_replacements.py`.

## Cost

None.
