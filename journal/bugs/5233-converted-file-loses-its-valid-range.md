# 5233: Missing values are data after `astype` or `where` on a file's dataset

State: partly fixed. Harm: wrong. Found by the tester `clients`, a model.

## How it showed

A netCDF variable has `valid_range = [0, 100]`, and -999 in a dead cell. After `dataset.astype("float64")` or `dataset.where(dataset.time < 1, drop=True)`, `evaluate` gave a `nanmean` of -331.7 for 2 (L11). Neither call changes a value. The control takes the dataset as it was opened.
It showed on every try, of two or more, and the control passes.

## Cause

Since the fix of 5141, a range counts only while the array has xarray's encoding. These calls drop that and keep the range.

## The first answer

None. The fixer, a model, holds that the answer is not wrong: -331.7 is what `np.nanmean` gives for that very array.
After `astype`, `where`, `* 1000` or `- 273` alike, xarray keeps the range and drops the encoding, with the file's name. So nothing tells this array from those of 5141 and of the control of 5234, which must not be masked.
Refusing all four would refuse a change of units that works today. The manual now says that a computed array is taken as xarray shows it.

## Second opinion

The lead, who wrote neither the fix of 5141 nor the case, agrees. `evaluate` is given an array in memory that holds -999, and answers as the analyst's own Python does for it. The case asks for another answer, so it is not among the tests.

## Fix

Since nothing tells a dead cell from a change of units, `evaluate` refuses both. A step of an xarray array that holds a value outside the range in its attributes raises, and the message names the two ways out. Arrays within their range, coordinates and times are read as before.

One case is left, and has no rule. A packed variable's range is in stored units. Once `astype` or maths has dropped the encoding, the scale is gone, and a dead cell's unpacked value may lie inside those numbers. The array then equals one that was never packed and has no dead cell.

## Test

`test_a_dead_cell_is_never_data_however_xarray_has_joined_cropped_or_converted_its_files` in `tests/unit/client/test_saved_formats.py`, and the expected failure after it. Three other tests there now demand the refusal, and then the same values as before without the attribute.

## Cost

A program that changes an array's units, or joins files with different ranges, must delete the attribute if its values leave the range.
