# 1453: A trial call breaks a helper that sets itself up through another name

State: partly fixed. Harm: stops. Found by the second tester of analysts' code. 0.5.0 does not have this bug, which came with the fix of [813](813-changed-module-setting-is-ignored.md).

## How it showed

A helper factorised a matrix on first use, and the analyst tried it once. Every step then failed, with `if other.N != n: other.prepare(n)` or with `if STATE.n != n: prepare(STATE, n)`.
With `cache = CACHE; cache["lu"] = splu(matrix)` the job was refused.

## Cause

Those writes are not recognised as the function's own, as in [1364](1364-flag-without-its-set-up.md). So the size is sent as a setting, and the factorisation cannot be pickled.

## Fix

A setter that any helper calls counts as set-up, which mends the first form. Writes through an argument or a local name remain.

## Test

`test_a_flag_does_not_travel_without_what_was_prepared_through_an_argument` in `tests/unit/graph/test_ties.py` is expected to fail.
