# 4802: One array without axis names leaves a Zarr store undecoded

State: fixed. Harm: wrong. Found by the tester `outside`, a model.

## How it showed

`replay` gave the stored integers of all other arrays, with no scale and with the fill value as data.

## Cause

By the tester's reading, a store that xarray could not open was read raw.

## Fix

Its case passes since the work that followed `b4ebbfcf`, which the tester did not have. Its relatives have not been tried.

## Test

It has no test of its own yet.

## Cost

None is known.
