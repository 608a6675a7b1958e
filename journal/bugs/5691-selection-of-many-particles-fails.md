# 5691: A selection among many particles fails every accepted step

State: fixed. Harm: lost. Found by the fixer `memory`, a model.

## How it showed

`e[(abs(x) < 50) & (x * x > 1e-4)]["x"].sum()` ran on 28 million rows of float32, on workers of 1 GB. The rows fit their room, and both steps were accepted. Both failed with a MemoryError. No fault is needed.

## Cause

No plan knows the number of rows. A selection that workers apply held the numbers of all rows that pass, at 8 bytes each, and twice that for a second mask. A quantile also kept a draw from every batch.

## Fix

The row numbers pass through the masks one batch at a time. The batches are those of before, so sums keep their bits. A quantile thins its draws out as it goes, and a table that has too many rows stops keeping them.

## Test

`test_a_statistic_of_particles_takes_no_more_memory_for_more_rows` in `tests/unit/graph/test_footprint.py`. Both cases fail without the fix. The run above now passes.

## Cost

The time was not measured.
