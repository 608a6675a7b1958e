# 4803: Replay truncates to the first iterations type

State: fixed. Harm: wrong. Found by the tester `outside`, a model.

## How it showed

After `make_constant(0)` at iteration 0, a current of [0, 0.75, 1.5] was replayed as [0, 0, 1].

## Cause

Every iteration was cast to the first one's type.

## Fix

The pass that reads each iteration's time also notes its types. Stored values decide the common type, and a constant widens it only if its value does not fit. A cast that would still lose a value raises.

## Test

`test_the_type_holds_the_values_of_all_iterations` in `tests/unit/client/test_saved_openpmd.py`.

## Cost

One more look at each component of each iteration as the series opens.

## What else was tried or weighed

NumPy's promotion of all types was rejected on paper: one float constant 0.0 would make 64-bit ids floats.
