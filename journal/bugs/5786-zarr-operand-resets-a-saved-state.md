# 5786: A saved state with a Zarr operand starts afresh, if an earlier call names that array too (from the fix of 5628; works in f548b603 and b4ebbfcf)

State: fixed. Harm: lost. Found by the tester `takeovers`, a model.

## How it showed

A recipe has a read-only Zarr array with the default codecs. One analysis names it in an `apply`, and a later one sums `u * weights` in a scan. With the recipe unchanged, the sum's state that b4ebbfcf or f548b603 has saved "starts afresh, since its definition has changed" (G7, and the promise that saved states resume after an upgrade). So does that of a `map` with `from_zarr(weights)`. That showed in 3 of 3 upgrades.
The case needs no old release: adding the `apply` between two batch jobs resets the untouched sum, which gives 56 for 80. The control passes. It is a regression: f548b603 and b4ebbfcf pass the case.

## Cause

The earlier call's copy now reads the analyst's own array. Zarr's `ZstdCodec` then has the cached property `_zstd_codec` in its `vars`, as a trial shows. By reading, an operand's digest covers those (executor/copies/installed/lazy_arrays.py, campaign/identity/digests.py).

## Fix

The fix of 5628 had caused this. A copy reads a duplicate of the array, so the analyst's own stays as it was.

## Test

`test_copying_leaves_the_analysts_array_as_it_was` in `tests/unit/executor/copies/test_lazy_arrays.py`, and the tester's case.

## Cost

None.
