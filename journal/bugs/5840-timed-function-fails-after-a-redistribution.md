# 5840: A dict's map that times itself and its blocks with one class fails after a redistribution

State: fixed. Harm: lost. Found by the tester `last`, a model.

## How it showed

B1, X4, U1. No fault. A class `Timer` adds up seconds in a variable of the class. A dict's function for `map` uses it, and so do its blocks. After a redistribution its accepted steps are `failed`. The entry of 5629 foresees this cost from reading. The README does not name it.
It showed in 2 of 2 runs. The control, in which only the blocks are timed, passes. It is a regression: f548b603 and b4ebbfcf pass.

## Cause

From reading: since the fix of 5629, a class's variable that the call has changed counts in its meaning, even if no value depends on it (campaign/identity/meanings.py).

## Fix

None was built. In 5629 and here alike, the function changes a class's variable, and its blocks read it. Only following the data through the analyst's code could show that no value depends on it.
Undoing the fix of 5629 would bring back a wrong `ok`, which is worse than steps that fail with a reason.

## Test

[An analyst's code is now traced once for each run](../traced-once.md).
`test_a_function_may_time_itself_and_its_blocks_with_one_class` in `tests/unit/campaign/test_transcripts.py`.

Up to 0.7.0: `tests/known/cases/leads/timed_function_fails_after_a_redistribution.py`, as an expected failure.

## The fix in 0.8.0

The sections above describe 0.7.0. Later legs keep the first tasks and the first copy of the class, and compare nothing. See [traced once](../traced-once.md).
The test is `test_a_function_may_time_itself_and_its_blocks_with_one_class` in `tests/unit/campaign/test_transcripts.py`.
