# 1271: A submodule that only a lambda uses is not imported

State: fixed. Harm: stops. Found by the second tester of upgrades, as a lead.

## How it showed

A recipe had `import lib.gains`, and only a lambda inside `analyses` called `lib.gains.scaled`. It failed with "module 'lib' has no attribute 'gains'".

## Cause

cloudpickle imports the submodules whose names a function uses, but does not look into the functions that are written inside it.

## Fix

`executor/namespaces.py` looks at their names too.

## Test

`test_a_helper_that_only_a_lambda_uses_is_found_through_its_folder` in `tests/cluster/campaign/test_subfolder_helpers.py`.

## Cost

None.

## What did not work

Nothing was tried in vain.
