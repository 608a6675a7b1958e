# 5692: An SVD in map fails every step at the planned limit

State: fixed. Harm: lost. Found by the fixer `memory`, a model.

## How it showed

`u.map(lambda s: np.linalg.svd(s.rechunk(-1), compute_uv=False))` on 2,000 by 2,000 float32 failed both steps with a MemoryError, at the planned 305 MB. The comparison of [5527](5527-awkward-transform-fails-at-the-planned-limit.md) led to it.

## Cause

Dask passes a single chunk to LAPACK through a `Delayed`, behind which its graph has no sizes. With several chunks the SVD gets a triangle, which has none either. So the task reserved nothing.

## Fix

Tracing notes the chunks of every array as it is made. An SVD reserves LAPACK's work arrays by the nearest chunks behind it (`graph/dask/workspaces.py`). That gives 48 MiB for a measured 46 on a square, and 38 for 34 on a column.
With Dask's `array.query-planning` setting nothing is noted, since that kind of array calls no plugins.

## Test

`test_the_singular_values_of_a_large_square` in `tests/cluster/worker/test_planned_limit.py`. Both cases fail without the fix.

## Cost

A square reserves 80 bytes for each element. The run above now passes, at a planned 1,280 MB.
