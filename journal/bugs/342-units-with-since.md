# 342: Units with "since" keep xarray from opening a store

State: fixed. Harm: promise. Found by the operator tester.

## How it showed

With the units "ms since ignition", `xarray.open_zarr` raised for the recording and for the capture.

## Cause

xarray takes any such `units` for a calendar's.

## Fix

Those units are stored as `tailrace_units`. `open_results` gives them back as `units`.

## Test

`test_units_with_since_open_in_plain_xarray_and_come_back` in `tests/unit/campaign/test_recording.py`.

## Cost

Stores that were written before still need `decode_times=False` in plain xarray.

## What did not work

Nothing else was tried.
