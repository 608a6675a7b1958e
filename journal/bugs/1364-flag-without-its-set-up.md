# 1364: A flag arrives without the solver that it stands for

State: fixed. Harm: stops. Found by the tester of the fixes to analysts' code. The second fix of [813](813-changed-module-setting-is-ignored.md) caused it, so no release has it.

## How it showed

A function did `if N != len(x): prepare(len(x))`. After one local call `N` was sent, the factorisation could not be, and every step failed.

## Cause

A function that only stores its arguments was taken for a setter that the analyst had called.

## Fix

What a setter writes is the module's own if the module's code calls that setter on the way. The case passes.

## Test

`prepared_for_a_size` in `tests/cluster/own_code/cases.py`.

## Cost

If the analyst calls such a setter too, that value is missed, as in 0.5.0. That is the first kind in [813](813-changed-module-setting-is-ignored.md).

## What did not work

Taking all that any called function writes for its own was rejected on paper. A recipe may call a setter both at its top and inside `analyses`.
