# 1455: An unchanged generator goes along with a setting

State: partly fixed. Harm: wrong. Found by the second tester of analysts' code. The fix of [1361](1361-setting-cuts-shared-memory.md) caused it, so no release has it.

## How it showed

An unchanged object shared a grid with a setting. The workers then replayed its unseeded generator, and had the analyst's process id.

## Cause

Every variable that was tied to a setting was sent.

## Fix

One that differs between two imports stays behind, as it does without a tie. Both cases pass.

## Test

`test_a_variable_that_differs_between_imports_stays_behind_though_it_is_tied_to_a_setting` in `tests/unit/graph/test_settings.py`, which fails without the fix.

## Cost

Such a variable keeps the worker's own copy of what it shared.

## What did not work

Nothing else was tried.

## Since 0.6.0

Now every generator that a function names is copied, as in cloudpickle. See [one copy for each call](../one-copy-for-each-call.md).

The test above has gone too. What is left of it counts as [4613](4613-workers-use-other-settings.md), which has the expected failure.
That entry also has what was tried since, and why no exact rule exists.
