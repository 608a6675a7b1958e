# 5269: An edit to an alert's threshold in a helper module resets a state that does not use it

State: fixed. Harm: lost. Found by the tester `operator`, a model.

## How it showed

The recipe has `import settings`. A scan's function uses `settings.GAIN`, and a separate alert `settings.THRESHOLD`. Only the threshold is edited between two batch jobs. The sum starts afresh: 5 since step 5, for 10 since step 0. K7 and campaigns.md say that a helper's text counts only where it alters the code or variables of a function that leads to the state, and that other analyses and thresholds do not. It showed in both of two setups. With `from helper import f` the state goes on, and the control without the edit passes.

## Cause

By reading: `_parts_of_module` (campaign/identity/digests.py) holds the digest of the module's whole text beside the values of the names that are used.

## Fix

A module's text counts only if a function may do more with the module than look names up in it: if it hands it on, imports it as it runs, or uses a name such as `__dict__`.

## Test

`test_a_helpers_setting_counts_only_if_the_function_may_use_it` in `tests/unit/campaign/test_identity.py`.

## Cost

None.
