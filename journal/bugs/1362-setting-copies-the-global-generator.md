# 1362: Two jobs draw the same noise

State: fixed. Harm: wrong. Found by the tester of the fixes to analysts' code. The second fix of [813](813-changed-module-setting-is-ignored.md) caused it, so no release has it.

## How it showed

A helper had `NOISE = scipy.stats.norm()`. Once the script had drawn any number, two jobs got the same noise from it.

## Cause

The distribution holds NumPy's global generator. Its key differs between two imports, and so is no setting, but its position does not, and was taken for one.

## Fix

The state of an object without attributes is one part of a fingerprint. The case passes.

## Test

`test_a_distribution_keeps_the_workers_generator_after_the_script_has_drawn_a_number` in `tests/unit/graph/test_settings.py`, which fails without the fix.

## Cost

None.

## What did not work

The first try took only a state that is a dict as a whole. A bit generator's is a tuple.
