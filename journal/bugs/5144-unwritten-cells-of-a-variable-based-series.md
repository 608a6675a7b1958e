# 5144: `replay` still reads unwritten cells as data in a variable-based series

State: open. Harm: wrong. Found by the tester `connectors`, a model.

## How it showed

The second iteration of a variable-based BP5 series has 2 of its 8 cells written. `replay` gives no NaN, but whatever the buffer held: in one probe, the iteration before. commands.md says that such cells are NaN with ADIOS2 (Y1). So 4820 is left for this encoding. The last release did the same. It showed in every run, and the control passes.

## Cause

`_unwritten` trusts `available_chunks()`. With random access to a variable-based series, that seems to list another step's blocks. This was not checked in the library.

## Fix

None has landed.

## Test

`tests/known/cases/physicist/unwritten_cells_of_a_variable_based_series.py`, as an expected failure.
