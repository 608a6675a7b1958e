# 5624: Missing values are data once a file that was opened with Dask is transposed

State: fixed. Harm: wrong. Found by the tester `clients`, a model.

## How it showed

After `open_mfdataset(...).transpose('time', ...)`, `evaluate` took a dead cell's -999 for data although it lies outside `valid_range`: a `nanmean` of -332 for 1.5, as `ok` (L11). No value was changed. `reindex` does the same. Without Dask both are right. It is a relative of 5501.
It showed on each of three tries, and the control passes. b4ebbfcf, which ignored valid ranges, fails too.

## Cause

By reading: Dask's transpose is a `Blockwise` layer, and `is_as_stored` takes any such layer for maths (datasets/provenance.py).

## Fix

[The range no longer counts for xarray's arrays](../valid-ranges.md). So the answer is that of `np.nanmean` for the array that `evaluate` is given, and no longer depends on how it was opened, cropped or transposed. The dead cell stays data.

## Test

None. The case demands another answer than the analyst's own Python gives.

## Cost

See that entry.

## Since then

Such a value is refused. [5233](5233-converted-file-loses-its-valid-range.md) has the rule, its test and its cost.
