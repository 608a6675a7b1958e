# 4720: Engine dies of flush

State: open. Harm: stops. Found by the tester `physicist`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

A code that calls `Flush` after each step dies at the first, with "Engine Plugin does not support Flush". `BetweenStepPairs` is always false too, so a code that ends its steps by it dies with "blocks overlap". ADIOS2 does not pass these to a plugin, and the manual's list omits them (native/source/adios2_engine.cpp:104).

## Fix

None has landed.

## Test

`tests/known/cases/physicist/engine_dies_of_flush.py`, as an expected failure.
