# 4723: Engine waits again for each file

State: open. Harm: promise. Found by the tester `outside`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

Without a cluster, a program that begins a new file every few steps waits out `FirstWait`, 60 s by default, for each file: waits of [8, 0, 8, 0, 8, 0] s at `FirstWait=8` (native/engine/engines.py:87-88, native/engine/feed.py:69).

## Fix

None has landed.

## Test

`tests/known/cases/outside/engine_waits_again_for_each_file.py`, as an expected failure.
