# 5471: A state goes on after a setting changes, if its function passes on a submodule or a module that it imports

State: fixed. Harm: wrong. Found by the tester `recipes`, a model.

## How it showed

`lab/config.py` reads `GAIN` from a JSON file, and a step's function calls `gain(lab.config)`. Another has `import settings` inside it, and calls `gain(settings)`. The file changes from 1 to 100 between two batch jobs. Both sums at step 5 are `ok` 303 since step 0, where 300 since step 3 is right (G7, K7). The same showed, with no `reason`, for `from constants import K` in the module, and with `getattr` and `vars` (7 of 7 forms). The control, which names `lab.config.GAIN`, passes, and so does a literal in the module's own text. b4ebbfcf has this bug too.

## Cause

By reading: `Digests._parts_of_function` counts a whole module only if a global or a closure's variable is handed on. For a submodule, or one that the function imports, `_parts_of_module` takes its text and the names that this one function spells, while the copy has the other variables too.

## Fix

Any module that a function hands on counts with all its variables, however the function has come by it (campaign/identity/module_uses.py).

## Test

`test_all_of_a_module_counts_that_a_function_imports_and_hands_on`, and the edit of a submodule, in `tests/unit/campaign/test_identity.py`.

## Cost

None.
