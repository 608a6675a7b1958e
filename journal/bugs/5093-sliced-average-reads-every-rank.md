# 5093: A slice of a time average now reads the whole field, if particles are behind it

State: fixed. Harm: promise. Found by the tester `clients`, a model.

## How it showed

`time_average(ez / e["w"].sum())[:, :4]` has all four ranks send `ez`. With the last release only rank 0 does (B5, U1). It showed in every run, and the control passes.

## Cause

The fix of 4618 tests `np.isnan(x).all()` over the whole of `x`, whatever slice follows (`_times_of_values` in `analyses/averages.py`).

## Fix

The check is elementwise, so a slice passes through it. See bug 5092.

## Test

`test_a_slice_of_a_time_average_with_particles_behind_it_reads_only_its_ranks` in `tests/unit/graph/test_particles.py`.

## Cost

None.
