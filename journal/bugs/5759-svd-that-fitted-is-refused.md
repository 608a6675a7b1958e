# 5759: An SVD in map that used to fit its workers is now refused

State: fixed. Harm: stops. Found by the tester `borders`, a model.

## How it showed

U1. `u.map(lambda u: np.linalg.svd(u, compute_uv=False))` on 1,500 by 1,500 float32 is refused on workers of 500 MB, and of 700 MB: it "would need a memory limit of 725.9 MB". It showed in 3 of 3 runs. The control, with 800 MB, passes.
This is a regression from the fix of 5692: at both limits, the steps are `ok` on f548b603 and on b4ebbfcf. The entry of 5692 records the reservation, but CHANGELOG.md has no upgrade step that names an SVD's memory.

## Cause

`svd_bytes` (graph/dask/workspaces.py) reserves 80 bytes for each element, and the executors get only about a quarter of the limit. The job ran where that share is 118.5 MB, against the 186.3 MB that it now asks for. Its true peak was not measured. An upgrade step may be all that this needs.

## Fix

The job had run on more than its share: Dask computes the vectors even if only the values are asked for, at the 75 bytes for each element that 5692 measured. The singular values of a single chunk now come from NumPy's `svdvals`, which needs none.
An SVD with vectors, or of several chunks, keeps the reservation that it needs, and the changelog has that upgrade step.

## Test

`test_the_singular_values_of_one_chunk_take_no_room_for_vectors` in `tests/unit/graph/test_footprint.py`. It fails without the fix, and the tester's case passes with it. The test of 5692 now asks for the whole SVD, so that it still takes Dask's path.

## Cost

The last digits of such values may differ from those of earlier releases.
