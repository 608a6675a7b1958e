# 4710: A constant mesh that a step leaves out keeps its old value

State: fixed. Harm: wrong. Found by the tester `outside`, a model.

## How it showed

In a variable-based openPMD series, a constant mesh that a step leaves out is published with the step before's value: [3, 3, 5], as `ok`. Replay refuses it. Also seen with the real openPMD 0.17.1, and for a species of constants. Old attributes are taken for current.

## Cause

In a variable-based series, ADIOS2 keeps the variables and attributes of earlier steps, and the engine took them for the present one's.

## Fix

What this rank has not put counts only if openPMD's table of groups lists it for the step. A missing species raises, as a missing mesh does.

## Test

`test_what_an_iteration_leaves_out_is_not_taken_from_the_one_before` in `tests/cluster/engine/test_adios2.py`, on files from the real openPMD.

## Cost

None that was measured.
