# 5738: A slice of noisy blocks has other noise than the whole, if their arrays lie on different ranks (rest of 5523; rare)

State: fixed. Harm: wrong. Found by the tester `functions`, a model.

## How it showed

`noisy = (u + v).map_blocks(f)` takes noise from a generator without a seed, and the ranks hold `v` in another order than `u`. With no fault, `noisy[::2, :2]` has 226, 436 where `noisy` has 748, 63, all `ok`. language.md says that all such analyses see the same noise (L8).
It showed in 3 of 3 runs. In the control both arrays lie alike, and it passes. It is no regression: f548b603 and b4ebbfcf fail too.

## Cause

By reading, and not traced: `Watcher._seeded` names a block by its partition and its values, and two pipelines need not give one block the same partition.

## Fix

A task of a `map` is named by its number in the traced graph, which all pipelines share, and no longer by its partition and its values. See [the rule](../noise-by-step.md).

## Test

Noise now comes from `tailrace.noise`, and a draw from a copied generator fails its step.
`test_slices_of_noisy_blocks_have_those_blocks_noise_wherever_they_run` in `tests/unit/executor/test_noise_by_step.py`.

Up to 0.7.0: `test_slices_of_noisy_blocks_have_those_blocks_noise_wherever_they_run` in `tests/unit/executor/copies/test_generators.py`, and the tester's case.

## Cost

A program whose function holds a generator without a seed has one more object for each block. For 4,096 blocks it took 1.3 MB and 1.3 s to compile, against 57 kB and 0.5 s with a seed (one run). By reading, two analyses still differ for `elementwise=True` if they read different boxes.

## What did not work

Leaving the partition out made the case pass, but gave blocks with equal values the same noise. Three tests failed.
