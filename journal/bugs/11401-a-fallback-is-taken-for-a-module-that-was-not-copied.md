# 11401: A function takes its fallback for a module that was not copied

State: open. Harm: wrong. Found by a model that read the manual of 0.8.0.

## How it showed

A function calls `import_module(name)` for a name that it gets as an argument, and returns a default on `ImportError`. The module lies on the analyst's `sys.path`, but not beside the function's file. The analyst's own call gives 7, and the workers' copy gives 1.

## Cause

A copy takes along the modules whose names are in the function's text or in its outer variables. Any other name is known only when a step runs, and the worker looks for it on its own path and beside the function's file.

## Fix

None was tried. A step could fail if an import fails for a module that the analyst's process can find, but the copy would have to list all of those.

## Test

The last case of `test_a_function_takes_no_fallback_for_a_module_that_the_analyst_has` in `tests/unit/executor/copies/test_modules.py` is an expected failure.
