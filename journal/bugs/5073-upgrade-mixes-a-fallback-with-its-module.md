# 5073: After the upgrade a state mixes a function's fallback with the module that it now finds

State: open. Harm: wrong. Found by the tester `operator`, a model.

## How it showed

A function tries `import_module("model")`, which lies beside the recipe, and falls back on `ImportError`. 0.6.0 did not send that module, so steps 0 to 9 took the fallback. The newest code copies it, and the state still goes on: 1045 since step 0 with no `reason`, where the two meanings give 55 and 5500 (G7, K7). No file was changed. It showed in both of two setups, and also with `find_spec`. The control, whose workers could always import the module, passes. Mind this when fixing 5067: a state of `b4ebbfcf` that took the fallback must go on starting afresh.

## Cause

Not traced. The state passes as unchanged by 0.6.0's digest, which leaves out a module that is only looked up, and format 3 does not say which imports failed.

## Fix

None has landed.

## Test

`tests/known/cases/backup/upgrade_mixes_a_fallback_with_its_module.py`, as an expected failure.
