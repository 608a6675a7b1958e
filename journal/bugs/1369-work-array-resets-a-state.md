# 1369: A trial call at a recipe's top resets its state

State: fixed. Harm: lost. Found by the tester of the fixes to analysts' code. The second fix of [813](813-changed-module-setting-is-ignored.md) caused it, so no release has it.

## How it showed

A recipe tried a helper's function once. The state that 0.5.0 had saved then started afresh, if that function had a work array, a memo in a default argument, or one that another function built. With `TIMES["f"] = elapsed` it did so in every batch job.

## Cause

Those writes were not recognised as the function's own, so they counted as settings, which are part of a definition.

## Fix

All that a function with a result writes is its own. So are its `out=` arrays, and default arguments that it fills. See also [1364](1364-flag-without-its-set-up.md). The tester's four chains now resume.

## Test

Four more texts for `test_what_a_module_makes_itself_is_not_sent` in `tests/unit/graph/test_settings.py`.

## Cost

None that was measured. A work array that is changed only through another name is still sent, with its ties.

## What did not work

Nothing else was tried.
