# 5542: A package's Pint constant and the script's have different registries, and every step fails (rest of 5468; works in b4ebbfcf)

State: fixed. Harm: stops. Found by the tester `launches`, a model.

## How it showed

An installed package has `FIELD = pint.Quantity(2.0, "tesla")`, and the function divides it by a `pint.Quantity` of the script. Nobody makes or sets a registry. That gives 16 in the script and in b4ebbfcf, and now fails with "different registries", in 2 of 2 runs (L8, U1). The control makes the second quantity inside the function, and passes. Two functions that use the real MetPy passed.

## Cause

By reading: the worker imports the package first, so its constant takes the worker's default registry. `quantities._fill_if_new` then puts the copy of the analyst's in that one's place.

## Fix

The fixes of 5402 and 5468 had caused this, and are undone. A quantity takes the worker's own application registry again.

## Test

The tester's case passes. `tests/cluster/own_code/test_quantities.py` fails if a quantity takes a copy of its registry again.

## Cost

None.
