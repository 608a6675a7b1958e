# 1370: A constant that no function reads resets a state

State: open. Harm: lost. Found by the tester of analysts' code.

## How it showed

A recipe set `lab.JOB` in a small installed package to a number that differs in each batch job. Its function never read it, and the state started afresh in the next job. `lab.VERBOSE = True` lost a state of 0.5.0 in the same way. 0.5.0 does not have this bug, which came with the fix of [bug 813](813-changed-module-setting-is-ignored.md).

## Cause

`installed_settings` takes every changed public constant of the package, and all enter the digest.

## Fix

None yet.

## Test

`test_an_installed_packages_constant_does_not_count_unless_it_is_read` in `tests/unit/campaign/test_needless_resets.py` is expected to fail.
