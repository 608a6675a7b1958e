# 5061: A selection that names a step twice gets another step's value

State: fixed. Harm: wrong. Found by the tester `operator`, a model.

## How it showed

`open_results(...)["sum"]`, selected at the nearest times to 4, 5.9 and 6.2, gave 10, 15, 21 for 10, 21, 21. The 15 is step 5's, and was labelled step 6 and `ok`. That is on rows that an earlier release recorded (K3, U2). On rows of format 4 the same selection raises "value/c.0 is damaged or missing" for a whole file. `isel(step=[4, 4, 6])` does the same, for small and for sharded variables. It repeats every time. The control, which loads the dataset first, passes, and so does the reader of `b4ebbfcf`.

## Cause

New with 15c5ca7d. `_select` in recording/store/checked.py reads a slice whenever `last + 1 - first == len(rows)`. xarray passes an ascending list with repeats through unchanged, so [4, 6, 6] is read as 4:7.

## Fix

Rows are read as a slice only if each follows the one before.

## Test

`test_a_step_that_is_selected_twice_has_its_own_values_twice` in `tests/unit/campaign/test_damaged_recordings.py`.

## Cost

None.
