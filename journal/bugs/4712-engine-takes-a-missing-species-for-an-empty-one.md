# 4712: A species that a step leaves out is published as empty

State: fixed. Harm: wrong. Found by the tester `physicist`, a model.

## How it showed

Live, with the variable-based encoding, a species that is missing from a step is published as `ok` and empty: [100, 0, 100, 0, 100]. The manual says that this raises, and with a file for each iteration it does. ADIOS2 keeps the earlier step's variables and attributes, and the engine takes those for this step's. Also seen with conda-forge's openPMD 0.17.1 on the engine itself.

## Cause

In a variable-based series, ADIOS2 keeps the variables and attributes of earlier steps, and the engine took them for the present one's.

## Fix

What this rank has not put counts only if openPMD's table of groups lists it for the step. A missing species raises, as a missing mesh does.

## Test

`test_what_an_iteration_leaves_out_is_not_taken_from_the_one_before` in `tests/cluster/engine/test_adios2.py`, on files from the real openPMD.

## Cost

None that was measured.
