# 5547: A recipe is refused if an import in it sets a precision, and it raises that later (rest of 5481; rare; works in b4ebbfcf)

State: fixed. Harm: stops. Found by the tester `launches`, a model.

## How it showed

`analyses` first imports a package that sets the precision of `decimal` to 50. It feeds a scan with one call, sets 60, and makes another call. The job is refused, since a value "differs each time the recipe is run" (K7, U1). It showed in 2 of 2 runs. The control leaves the precision alone, and passes. So does the case on b4ebbfcf.

## Cause

By reading: `Tracer.trace` keeps only the options that the second run does not set again. The recipe sets this one again, so the import's 50 is dropped, and later traces make the first call with 28.

## Fix

Each trace also notes the options that its calls took. If the recipe sets an option again, the first value that a call had only in the first run is the import's, and it stays (`set_by_imports` in `executor/copies/installed/library_options.py`).

## Test

The last row of `test_a_recipe_that_sets_a_precision_is_the_same_each_time_it_runs` in `tests/unit/executor/copies/test_settings.py`, and the tester's case.

## Cost

None. The limit in the entry of 5481 stays.

## What else was weighed

Reading the options at the end of each import would be exact. But Python has no hook there, and a wrapper's frame would hide from the observer of reads whose import it is.
