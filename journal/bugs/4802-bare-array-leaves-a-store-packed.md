# 4802: One array without axis names leaves a Zarr store undecoded

State: fixed. Harm: wrong. Found by the tester `outside`, a model.

## How it showed

One array without axis names in a Zarr store made `replay` give the stored integers of all others: a mean of -2387.25 for 1.5.

## Cause

xarray refuses such a store whole, and the reader then fell back on raw arrays.

## Fix

Each array is decoded by itself, from its own attributes: see [one reader](../one-reader.md).

## Test

`test_what_xarray_wrote_to_zarr_is_decoded_beside_a_bare_array` in `tests/unit/client/test_saved_formats.py`.

## Cost

None beyond that of [the design](../one-reader.md).

## What else was tried or weighed

A first fix refused raw integers that had a `scale_factor`. That ended the wrong answer, but the bare array still kept the others from being read.
