# 5151: A CF file's grid mapping stops `replay`, although no job reads it

State: fixed. Harm: stops. Found by the tester `connectors`, a model.

## How it showed

The CF conventions keep a projection in the attributes of an integer, such as `crs`, that is never written. `replay` ends at step 0 with "'crs' cannot be read", and advises changing the file. commands.md says that only the arrays which a job wants are read (Y1). The last release failed too. It showed in every run, and the control passes.

## Cause

Each scalar is declared as a static array, and is read on the first step whether or not a job uses it.

## Fix

A single number that was never written is left out, unless `--array` names it.

## Test

`test_what_else_a_file_holds_spoils_nothing` in `tests/cluster/cli/test_replay.py`.

## Cost

None.
