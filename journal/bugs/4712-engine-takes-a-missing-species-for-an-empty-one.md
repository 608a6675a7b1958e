# 4712: Engine takes a missing species for an empty one

State: open. Harm: wrong. Found by the tester `physicist`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

Live, with the variable-based encoding, a species that is missing from a step is published as `ok` and empty: [100, 0, 100, 0, 100]. The manual says that this raises, and with a file for each iteration it does. ADIOS2 keeps the earlier step's variables and attributes, and the engine takes those for this step's (native/engine/openpmd.py:124, :151). Also seen with conda-forge's openPMD 0.17.1 on the engine itself.

## Fix

None has landed.

## Test

`tests/known/cases/physicist/engine_takes_a_missing_species_for_an_empty_one.py`, as an expected failure.
