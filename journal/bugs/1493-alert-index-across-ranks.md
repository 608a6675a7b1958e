# 1493: An alert's index is wrong where arrays of different rank meet

State: fixed. Harm: wrong. Found by the second tester of the language's fixes.

## How it showed

The field `x` had its peak at (1, 3, 6), `w` was a profile along its last axis, and `q` a plane without its middle axis.

| Watched | Index | In 0.5.0 |
|---|---|---|
| The maximum over a stack of `x` and `w * x`, both sliced | (1, 3, 4), the last entry not global | Right |
| The same of rolled arrays, transposed | (6, 1, 3), called global | The same |
| One plane of a rolled `x`, times a rolled `q` | (1, 4, 6), called global | The same |

## Cause

`Place.is_like` and `Origin.beside` compared the axis numbers of different arrays. The axis that is 2 in `x` is 0 in `w`, so a stack lost its place there.
The roll of `x` along an axis that `q` lacks was compared with another axis of `q`, and dropped as if the two made a stencil.

## Fix

- The parts of a stack share a place if they take the same indices, no array lies along it with two different axes, and some array of each part gives the axis the same number.
  The stack then knows the arrays of all its parts. Otherwise the entry is not global.
- Rolls are compared along the axes of the virtual array. A roll along an axis that an index has taken out is kept, unless an array of the same rank was given the same index and another roll.

## Test

`test_an_alert_keeps_its_index_where_arrays_of_different_rank_meet` in `tests/unit/graph/test_indices_and_extremes.py`. The next test there keeps a stack with a transpose from being called global.
Of the tester's 600 random expressions, 3 had a wrong index before the fix and none after it.

## Cost

None was measured. The places are worked out when the analysis is defined.

## What did not work

Comparing the indices alone was rejected on paper. A stack of a square array and its transpose would then have an index that is called global, and is wrong for one of the two.
