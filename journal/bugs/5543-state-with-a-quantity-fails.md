# 5543: A state that holds a Pint quantity fails every step after a restart, or at once with one's own registry (works in b4ebbfcf)

State: fixed. Harm: lost. Found by the tester `launches`, a model.

## How it showed

A scan's state is `dict(energy=0 * JOULE)`, and each step adds the constant `JOULE`. With the default registry steps 0 to 2 are right. After a restart from the checkpoint, every step fails with "different registries" (G7, K4, U1). With `ureg = pint.UnitRegistry()` (the argument `own`) all steps of the first run fail too. Each form showed in 2 of 2 runs. The control keeps a magnitude, and passes. Both forms give 1 to 6 on b4ebbfcf.

## Cause

By reading, and not traced further: since the fixes of 5402 and 5468 a constant travels with a copy of its registry. A state is pickled apart from the function, so it has another copy. The application registry is shared by a random key, and the next submit has a new key.

## Fix

The fixes of 5402 and 5468 had caused this, and are undone. A quantity takes the worker's own application registry again.

## Test

`tests/cluster/own_code/test_quantities.py`, and the tester's case.

## Cost

None.
