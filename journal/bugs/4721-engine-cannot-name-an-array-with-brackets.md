# 4721: Engine cannot name an array with brackets

State: open. Harm: stops. Found by the tester `physicist`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

An array with brackets in its name, `node_data[0]/values`, cannot be named in `Static` or `Ignore`: the simulation dies at step 1, told to name it there. The manual gives only `*` a meaning, but the lists go through `fnmatch` (native/engine/settings.py:120).

## Fix

None has landed.

## Test

`tests/known/cases/physicist/engine_cannot_name_an_array_with_brackets.py`, as an expected failure.
