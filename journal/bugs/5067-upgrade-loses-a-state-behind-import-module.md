# 5067: A state of the last release starts afresh if its function calls `import_module`

State: open. Harm: lost. Found by the tester `operator`, a model.

## How it showed

A recipe's function calls `import_module("model")`, and the module is on the workers' `PYTHONPATH`. `b4ebbfcf` recorded ten steps under `--keep`. With nothing changed, the restart under the newest code gave 10 since step 10 for 55 since step 0, "since its definition has changed" (U2, K7). The changelog has no such exception. With `job.save` and `resume=` the same happens for `importlib.import_module`, `__import__` and `find_spec`, and `find_spec` needs no `PYTHONPATH` for it. It repeats every time. The control with `import model` passes, and so do the same states of 0.5.0 and 0.6.0. The case needs `PYTHON_070`, the Python of `b4ebbfcf`.

## Cause

By reading: since `b4ebbfcf`, `searched_modules` (executor/copies/variables.py) imports each module of `Names.looked_up`, so it is copied and enters the digest. `b4ebbfcf` copied it only if something else had imported it. Nothing in campaign/identity recognises that release's digest.

## Fix

None has landed.

## Test

`tests/known/cases/backup/upgrade_loses_a_state_behind_import_module.py`, as an expected failure.
