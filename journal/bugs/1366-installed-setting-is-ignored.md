# 1366: A changed number in an installed package is still ignored

State: partly fixed. Harm: wrong. Found by the tester of analysts' code.

## How it showed

After `lab.GAMMA = 1.4`, the workers computed with the file's `5 / 3`, as `ok`. They also missed a change to `GAIN = 5.0` in a package that has a setter for it. The manual says that changes to public numbers are sent. 0.5.0 has this bug too.

## Cause

`installed_settings` looks only at names that the file assigns just once, and with a literal.

## Fix

Arithmetic on literals counts as a literal. A setter that the module never calls itself does not count as a second assignment. A number that a package works out from other names is still left to the workers ([813](813-changed-module-setting-is-ignored.md)).

## Test

`test_a_number_of_an_installed_package_arrives` in `tests/unit/graph/test_missed_settings.py` failed before the fix.

## Cost

None that was measured.

## What did not work

Nothing else was tried.

## Since 0.6.0

That fix went with the search for settings. An installed package now travels by name, as in cloudpickle, unless it is registered there. See [one copy for each call](../one-copy-for-each-call.md).

The test above has gone too. What is left of it counts as [4613](4613-workers-use-other-settings.md), which has the expected failure.
That entry also has what was tried since, and why no exact rule exists.
