# 9965: A sound state starts afresh for an axis that no run divides

State: fixed. Harm: lost. Found by the tester of the fixes for losses, a model.

## How it showed

A time average of toroidal modes took an FFT along z in `map_blocks`. Two ranks and then three divided only x, and the restart started afresh. Version 0.8.0 resumed it. No release had this bug.

## Cause

The first fix of [9401](9401-old-state-goes-on-on-a-single-block.md) halved every axis that the restart left whole, and started afresh if any of them showed values for each block. It took the doubtful case for rare, but work along an axis that is never divided is common.

## Fix

Halves count only at a restart on a single block, and only if every axis shows values for each block. Whichever the old run divided, its state then has them.

## Test

The cases with `peaks_along_rows` of `test_an_unjudged_state_starts_afresh_only_if_any_division_gives_values_for_each_block`, in `tests/unit/campaign/test_identity.py`.

## Cost

A part of 9401 is open again.
