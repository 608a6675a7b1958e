# 4822: Evaluate ignores the times of dedalus and hw2d

State: fixed. Harm: wrong. Found by the tester `physicist`, a model.

## How it showed

`evaluate` found no arrays in a snapshot file of Dedalus, and on its group `tasks` used the steps' numbers: a derivative of -0.46 for -21.9. hw2d's column of times was passed over too.

## Cause

`evaluate` read neither groups nor dimension scales.

## Fix

Every library's arrays have one description: see [one reader](../one-reader.md). The column is bug 4813.

## Test

`test_a_dimension_scale_gives_the_times_and_makes_no_other_array_static` in `tests/unit/client/test_saved_formats.py`.

## Cost

None beyond that of [the design](../one-reader.md).
