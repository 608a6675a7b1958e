# 4707: Engine takes unwritten particles for none

State: open. Harm: wrong. Found by the tester `outside`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

The engine does the same: a global array of 100 particles that is left out of a step gives [100, 0, 100, 0] as `ok`, where the manual promises an error. So does real variable-based openPMD. The rows are never compared with the global shape (native/engine/plain.py:60, native/engine/openpmd.py:151).

## Fix

None has landed.

## Test

`tests/known/cases/outside/engine_takes_unwritten_particles_for_none.py`, as an expected failure.
