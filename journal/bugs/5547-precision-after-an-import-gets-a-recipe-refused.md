# 5547: A recipe is refused if an import in it sets a precision, and it raises that later (rest of 5481; rare; works in b4ebbfcf)

State: open. Harm: stops. Found by the tester `launches`, a model.

## How it showed

`analyses` first imports a package that sets the precision of `decimal` to 50. It feeds a scan with one call, sets 60, and makes another call. The job is refused, since a value "differs each time the recipe is run" (K7, U1). It showed in 2 of 2 runs. The control leaves the precision alone, and passes. So does the case on b4ebbfcf.

## Cause

By reading: `Tracer.trace` keeps only the options that the second run does not set again. The recipe sets this one again, so the import's 50 is dropped, and later traces make the first call with 28.

## Fix

None has landed.

## Test

`tests/known/cases/leads/precision_after_an_import_gets_a_recipe_refused.py`, as an expected failure.
