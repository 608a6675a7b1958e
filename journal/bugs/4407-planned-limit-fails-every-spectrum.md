# 4407: The planned limit fails every spectrum

State: fixed. Harm: lost. Found by the tester `stress`, a model.

## How it showed

`(abs(np.fft.fft2(u)) ** 2).mean(axis=1)` on two pieces of 48 MB failed every accepted step with a MemoryError, on workers with a quarter more than the planned 465 MB.

## Cause

The plan counted no value that is used at once. NumPy also takes twelve times the piece for that transform, while an executor may have 30% of the limit.

## Fix

The compiler estimates what an executor holds at once, and the plan reserves it. Functions of whole lines run in slabs. See [intermediate values](../intermediate-values.md).

## Test

`test_a_spectrum_of_large_pieces` in `tests/cluster/worker/test_planned_limit.py` fails without the fix. `tests/unit/graph/test_footprint.py` compares 17 estimates with the real allocations.

## Cost

That entry has the new limits. The time that the slabs cost or save was not measured.

## What did not work

The sizes of the values alone came to a third of the real peak.
