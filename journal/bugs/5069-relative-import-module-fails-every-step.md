# 5069: A recipe of 0.6.0 with a relative `import_module` fails every step

State: fixed. Harm: stops. Found by the tester `operator`, a model.

## How it showed

The recipe imports `physics.model`, and a function calls `import_module(".model", "physics").mass(u)`. It ran under 0.4.0, 0.5.0 and 0.6.0. After the upgrade it is accepted, and then every step is `failed` with "physics.model.mass was not copied, since no function of this call names it", although the package is on the workers' `PYTHONPATH` (U1, L8). `b4ebbfcf` fails too. It repeats every time, and the control with `import_module("physics.model")` passes.

## Cause

By reading: `_looked_up` (executor/copies/names.py) ignores the call's second argument, and `searched_modules` (executor/copies/variables.py) matches only whole strings. So the package is copied with an empty copy of its submodule, which hides the real one.

## Fix

A function that imports by a call now takes along each loaded module of the analyst's that its strings may spell: one that a string names, those inside such a package, and, if a string begins with a dot, those inside its own package and the packages that it uses. Strings in its variables count too. A relative name with a literal package is imported for the copy, as a whole name is.

## Test

`test_a_submodule_that_a_function_looks_up_is_copied_whole` in `tests/unit/campaign/test_identity.py`. It has five spellings.

## Cost

An edit to any loaded module of such a package resets the function's state.

## What did not work

Reading the call's second argument covers only the first of the five spellings.
