# 5461: A state goes on after a unit of the recipe's Pint registry is redefined

State: fixed. Harm: wrong. Found by the tester `recipes`, a model.

## How it showed

A recipe has `ureg.define("rho_s = 1 * meter")` and `WIDTH = 1 * ureg.rho_s`, and its function returns `WIDTH.to("m").magnitude`. The definition becomes `100 * meter` between two batch jobs. The sum at step 5 is `ok` 303 since step 0, with no `reason`, where 300 since step 3 is right (G7, K7). It showed in both of two setups. The control, which edits the magnitude, passes.

## Cause

By reading: since 9b750a64 the pickler sends a quantity with its registry, but `Digests._parts_of_object` still takes Pint's own `__reduce__`, which has only the magnitude and the unit's name.

## Fix

The fix of 5402 had caused this. A first repair brought 5542 and 5543, so that fix is undone: see [5402](5402-pint-quantities-fail-every-step.md).

## Test

`tests/cluster/own_code/test_quantities.py` fails if a quantity takes a copy of its registry again.
