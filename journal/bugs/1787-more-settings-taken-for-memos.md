# 1787: More settings are taken for memos

State: fixed. Harm: wrong. Found by the third tester of analysts' code. The fixes of [1453](1453-set-up-through-another-name.md) and [1454](1454-trial-call-still-resets-a-state.md) caused it, so no release has it.

## How it showed

Ten more cases lost a setting, as `ok`: behind an early `return`, in weights that were normalised through a temporary, in a loop that clears ghost cells, and beside a solver that cannot be pickled.

## Cause

Those writes passed for ones that every call makes, or that fill a work array. And one solver made every write of every function count.

## Fix

All that follows a conditional `return` is conditional. An array that is read before it is written is no work array, and a loop must store something computed. Only the function that stores the solver has its writes counted, and only its own flags go by name.

## Test

The cases `after_an_early_return` and `normalised_in_two_lines` in `tests/unit/graph/test_memos.py`.

## Cost

A size that one function stores through an argument is sent if another stores the solver. Those steps fail, as they did before.
