# 5234: An array that is scaled in place is still masked by its old range

State: fixed. Harm: wrong. Found by the tester `clients`, a model.

## How it showed

After `dataset["Te"] *= 1000` on a file with `valid_range = [0, 100]`, `evaluate` made NaN of all values above 100, and a `nanmax` was 62.5 for 3000 (L11). Assigning to `.values` and `copy(data=...)` do the same. This is what remains of 5141. The control writes `dataset["Te"] * 1000`.
It showed on every try, of two or more, and the control passes. The last release passes this case.

## Cause

The fix of 5141 assumes that any maths drops xarray's encoding. Maths in place keeps it.

## Fix

The file is asked. The range counts only if the file's variable holds all values of the array's first slab that is not blank. That also holds for a crop.

That rule has since gone: [the range no longer counts for xarray's arrays](../valid-ranges.md).

## Test

`test_an_xarray_array_with_a_valid_range_is_taken_as_xarray_shows_it` in `tests/unit/client/test_saved_formats.py`, and the tester's case.

## Cost

An array with a range has its file opened once more, and read as far as that slab, or to its end if the values have changed. A change is missed if it spares the first slab, or if the file no longer has the variable under that name.
