# 5069: A recipe of 0.6.0 with a relative `import_module` fails every step

State: open. Harm: stops. Found by the tester `operator`, a model.

## How it showed

The recipe imports `physics.model`, and a function calls `import_module(".model", "physics").mass(u)`. It ran under 0.4.0, 0.5.0 and 0.6.0. After the upgrade it is accepted, and then every step is `failed` with "physics.model.mass was not copied, since no function of this call names it", although the package is on the workers' `PYTHONPATH` (U1, L8). `b4ebbfcf` fails too. It repeats every time, and the control with `import_module("physics.model")` passes.

## Cause

By reading: `_looked_up` (executor/copies/names.py) ignores the call's second argument, and `searched_modules` (executor/copies/variables.py) matches only whole strings. So the package is copied with an empty copy of its submodule, which hides the real one.

## Fix

None has landed.

## Test

`tests/known/cases/backup/relative_import_module_fails_every_step.py`, as an expected failure.
