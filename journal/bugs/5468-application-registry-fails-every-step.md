# 5468: After `pint.set_application_registry`, every step fails with "different registries"

State: fixed. Harm: stops. Found by the tester `recipes`, a model.

## How it showed

The script follows Pint's advice: `ureg = UnitRegistry(); set_application_registry(ureg)`. Its function divides `pint.Quantity(u.sum(), "T")` by the constant `2 * ureg.tesla`. That gives 4 in the script and in b4ebbfcf, and now fails each step (L6, L8). It showed in both of two setups, and the control with `ureg.Quantity` passes.

A function that names `ureg = pint.get_application_registry()` is refused with a `RecursionError`, as it is in b4ebbfcf.

## Cause

By reading: since 9b750a64 a quantity travels with a copy of its registry, also if that is the application's, while `pint.Quantity` takes the worker's.

## Fix

The fix of 5402 had caused this. A first repair brought 5542 and 5543, so that fix is undone: see [5402](5402-pint-quantities-fail-every-step.md).

## Test

`tests/cluster/own_code/test_quantities.py` fails if a quantity takes a copy of its registry again.
