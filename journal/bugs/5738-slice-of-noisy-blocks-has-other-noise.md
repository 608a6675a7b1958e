# 5738: A slice of noisy blocks has other noise than the whole, if their arrays lie on different ranks (rest of 5523; rare)

State: open. Harm: wrong. Found by the tester `functions`, a model.

## How it showed

`noisy = (u + v).map_blocks(f)` takes noise from a generator without a seed, and the ranks hold `v` in another order than `u`. With no fault, `noisy[::2, :2]` has 226, 436 where `noisy` has 748, 63, all `ok`. language.md says that all such analyses see the same noise (L8).
It showed in 3 of 3 runs. In the control both arrays lie alike, and it passes. It is no regression: f548b603 and b4ebbfcf fail too.

## Cause

By reading, and not traced: `Watcher._seeded` names a block by its partition and its values, and two pipelines need not give one block the same partition.

## Fix

None has landed.

## Test

`tests/known/cases/leads/slice_of_noisy_blocks_has_other_noise.py`, as an expected failure.
