# 5788: A pint.Quantity in a state fails every step, if the function also names a registry of its own (from the fix of 5402; rare; works in f548b603 and b4ebbfcf)

State: fixed. Harm: stops. Found by the tester `takeovers`, a model.

## How it showed

A scan keeps a `pint.Quantity` of the default registry. Its function turns code units into a plain number with a registry of its own, and never mixes the two. Python gives 0, 8,000 and 24,000. Every step fails with "different registries" (L8, U1). So does such a quantity that one call hands to the next, if either names the other registry.
It showed in 2 of 2 runs, and the control passes. It is a regression: f548b603 and b4ebbfcf pass.

## Cause

By reading: `Opened._takes_quantity` moves every quantity among the arguments to the copy's registry, also one that never belonged to it (executor/copies/opened.py).

## Fix

The third fix of [5402](5402-pint-quantities-fail-every-step.md) had caused this, and is undone.

## Test

The tester's case passes. No test was added, since the code is gone.

## Cost

5402 is open again.
