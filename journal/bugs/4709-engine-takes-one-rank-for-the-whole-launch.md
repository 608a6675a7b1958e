# 4709: Under an unknown launcher, each process of the engine is rank 0 of 1

State: fixed. Harm: wrong. Found by the tester `outside`, a model.

## How it showed

Under a launcher that is not in the table (MPICH's own `mpiexec.gforker`, which sets PMI_RANK and PMI_SIZE), each process takes itself for rank 0 of 1. If the output has only particles and one rank comes first, its 50 of 100 are published as all, as `ok`.

## Cause

The table of launchers serves to name a launch, so it has only those that give a name. The engine took any other for no launcher.

## Fix

Outside the table, the variables of PMI and PMIx tell the rank. If they do not tell the size, the engine asks for `Ranks`.

## Test

`test_a_launcher_that_is_not_in_the_table_still_tells_the_rank` in `tests/unit/native/test_engine_settings.py`.

## Cost

None that was measured.
