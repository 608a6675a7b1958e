# 8210: Packing a field with NaN overruns every put

State: fixed. Harm: promise. Found by the tester of the ranks, a model.

## How it showed

193 MB of float32 with one NaN in each row took 291 to 339 ms in every put under `packed()`. A finite view with its last two axes swapped took 234 to 253 ms.

## Cause

A group with a NaN, an infinity or only tiny values took a scalar loop, with a division and `lround`. And packing never read a transposed view in bands.

## Fix

Such groups are masked and packed in vector loops. A transposed view passes through a band of whole rows, which keeps its elements in order. Rows of over 2 MB get no band.

## Test

`test_a_nan_changes_no_other_value` in `tests/unit/bridge/test_packed.py` shows that such groups now round as the others do. `test_a_transposed_view_is_packed_as_its_copy_is` checks the band's values. No test times a put.

## Cost

A value beside a NaN may round to the neighbouring code, within the same bound. For 48 million floats in the cache, such groups take 24 ms and finite ones 7.

## What did not work

With `?:` in the last loop, GCC 12 made no vectors, and the case's puts still took 134 ms. That loop now uses only masks.
