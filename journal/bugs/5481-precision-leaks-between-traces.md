# 5481: A recipe that sets a precision after its first call is refused

State: fixed. Harm: stops. Found by the fixer of 5463, a model.

## How it showed

A function sets the precision of `decimal`. The recipe applies it, feeds a scan with it, and then calls it once for a scale.
On real processes the job was refused. It runs in b4ebbfcf.

## Cause

A helper runs the recipe twice in one process. The second run began with the precision that the first had left.
Since the second fix of 4613 that counts in a definition, which so seemed to differ each time.

## Fix

Each trace puts back the options of arithmetic that the recipe has changed. One that an import has set must stay, since no later trace repeats the import.
So a recipe that both imports a module and changes an option is run once more, and what it does not set again is kept.

## Test

`test_a_recipe_that_sets_a_precision_is_the_same_each_time_it_runs` in `tests/unit/executor/copies/test_settings.py`. The script that showed it passes too.

## Cost

That one more run. By reading, a recipe is still refused if it imports a package that sets a precision only after a call that uses the same library.
