# 1781: A log in a listed folder resets a state

State: fixed. Harm: lost. Found by the third tester of analysts' code. A late part of the fix of [318](318-definitions-mixed.md) caused it, so no release has it.

## How it showed

A state started afresh in every batch job in which a log had grown, though its function never opened that. It picked files from a listing by `name.split('.')` or `name[:1]`, or by an ending that no file had yet. Or an f-string named a cache.

## Cause

A listed folder counted whole unless the code was seen to choose, and there are too many ways to choose. An f-string counted without regard to who writes that file.

## Fix

Both rules were undone. The old bug takes an edit to a table, and this one took nothing.

## Test

`test_a_growing_folder_does_not_count_of_which_a_function_reads_one_file` in `tests/unit/campaign/test_needless_resets.py` guards the listing.

## Cost

Those forms of [318](318-definitions-mixed.md) are open again.
