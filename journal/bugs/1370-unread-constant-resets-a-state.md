# 1370: A constant that no function reads resets a state

State: fixed. Harm: lost. Found by the tester of analysts' code.

## How it showed

A recipe set `lab.JOB` in a small installed package to a number that differs in each batch job. Its function never read it, and the state started afresh in the next job. `lab.VERBOSE = True` lost a state of 0.5.0 in the same way. 0.5.0 does not have this bug, which came with the fix of [bug 813](813-changed-module-setting-is-ignored.md).

## Cause

`installed_settings` takes every changed public constant of the package, and all enter the digest.

## Fix

A constant enters the digest only if the package's text leads to it from a name that the analyst's code uses, or from a decorated function. All are still sent. The case of `JOB` passes.

## Test

`test_an_installed_packages_constant_does_not_count_unless_it_is_read` in `tests/unit/campaign/test_needless_resets.py` failed before the fix.

## Cost

A constant that such code does read, such as `VERBOSE`, is a change, since nothing shows that it leaves the answer alone.

## What did not work

Nothing else was tried.
