# 5144: `replay` still reads unwritten cells as data in a variable-based series

State: fixed. Harm: wrong. Found by the tester `connectors`, a model.

## How it showed

The second iteration of a variable-based BP5 series has 2 of its 8 cells written. `replay` gives no NaN, but whatever the buffer held: in one probe, the iteration before. commands.md says that such cells are NaN with ADIOS2 (Y1). So 4820 is left for this encoding. The last release did the same. It showed in every run, and the control passes.

## Cause

`_unwritten` trusts `available_chunks()`. With random access to a variable-based series, that seems to list another step's blocks. This was not checked in the library.

## Fix

Floats are read into a buffer of NaN.

## Test

`test_cells_that_one_step_of_a_variable_based_series_lacks_are_nan` in `tests/unit/client/test_saved_openpmd.py`.

## Cost

One more pass over each array. In such a series, integers that were never written are 0.
