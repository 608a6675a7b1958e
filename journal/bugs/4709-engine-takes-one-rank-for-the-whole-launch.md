# 4709: Engine takes one rank for the whole launch

State: open. Harm: wrong. Found by the tester `outside`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

Under a launcher that is not in the table (MPICH's own `mpiexec.gforker`, which sets PMI_RANK and PMI_SIZE), each process takes itself for rank 0 of 1. If the output has only particles and one rank comes first, its 50 of 100 are published as all, as `ok` (bridge/launch.py:99-100).

## Fix

None has landed.

## Test

`tests/known/cases/outside/engine_takes_one_rank_for_the_whole_launch.py`, as an expected failure.
