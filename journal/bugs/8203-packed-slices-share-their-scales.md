# 8203: Two packed slices of one array wipe each other out

State: fixed. Harm: wrong. Found by the tester of the ranks, a model.

## How it showed

`u[..., 0].packed() * u[..., 1].packed()`, a density of 1e19 times a velocity of 1.5, had the mean `ok` 0.0 for 1.57e19. Each slice alone was right.

## Cause

The compiler joined one analysis' reads of a rank into as few boxes as it could, in three places. The joined box was packed as one, so both slices had the scales of the larger values.

## Fix

Packed reads are never joined or divided (`documents.may_join`). Where packed parts overlap, a reader takes the smallest that holds its box, which is its own.

## Test

`tests/unit/graph/test_packed_slices.py`.

## Cost

Packed reads that overlap are each sent whole, as those of different analyses already were. So `x[:, 1:] - x[:, :-1]` of a packed array sends twice what it did: 8.4 MB for 4.3 in one case. `np.gradient` sent 3% more there.
