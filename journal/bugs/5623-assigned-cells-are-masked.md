# 5623: Cells that an analyst has assigned to are still masked by the file's valid range

State: fixed. Harm: wrong. Found by the tester `clients`, a model.

## How it showed

After `dataset['Te'][:, 2] *= 1000` on a file that was opened with Dask, `evaluate` gave a `nanmax` of 5 for 6000. After `[1:] *= 1000` on a loaded one it gave NaN. Both were `ok` (L11, U1). It is the same for `*= np.exp(rate * time)` with times from 0, for a spike that is put into a later step to try an alert, and for a `concat` whose second part was scaled. The manual says that a changed array is taken as xarray shows it. These are relatives of 5234 and 5502.
It showed on each of three tries, and the control passes. b4ebbfcf gives 6000.

## Cause

By reading: `is_as_stored` looks only at `Blockwise` layers, and Dask's `setitem` is none. For an array in memory, `_is_in_its_file` compares only the first slab (datasets/provenance.py).

## Fix

[The range no longer counts for xarray's arrays](../valid-ranges.md).

## Test

`test_an_xarray_array_with_a_valid_range_is_taken_as_xarray_shows_it` in `tests/unit/client/test_saved_formats.py`.

## Cost

See that entry.
