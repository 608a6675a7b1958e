# 5233: Missing values are data after `astype` or `where` on a file's dataset

State: a limit that the manual states. Harm: wrong. Found by the tester `clients`, a model.

## How it showed

A netCDF variable has `valid_range = [0, 100]`, and -999 in a dead cell. After `dataset.astype("float64")` or `dataset.where(dataset.time < 1, drop=True)`, `evaluate` gave a `nanmean` of -331.7 for 2 (L11). Neither call changes a value. The control takes the dataset as it was opened.
It showed on every try, of two or more, and the control passes.

## Cause

Since the fix of 5141, a range counts only while the array has xarray's encoding. These calls drop that and keep the range.

## Fix

None. The fixer, a model, holds that the answer is not wrong: -331.7 is what `np.nanmean` gives for that very array.
After `astype`, `where`, `* 1000` or `- 273` alike, xarray keeps the range and drops the encoding, with the file's name. So nothing tells this array from those of 5141 and of the control of 5234, which must not be masked.
Refusing all four would refuse a change of units that works today. The manual now says that a computed array is taken as xarray shows it.

## Second opinion

The lead, who wrote neither the fix of 5141 nor the case, agrees. `evaluate` is given an array in memory that holds -999, and answers as the analyst's own Python does for it. The case asks for another answer, so it is not among the tests.
