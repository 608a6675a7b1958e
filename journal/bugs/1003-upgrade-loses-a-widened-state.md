# 1003: The upgrade erases states that follow the maximum of a quotient

State: fixed. Harm: lost. Found by the tester of the language's fixes. The tester of the campaigns' fixes found it too, as 1026.

## How it showed

`incremental_pca((x / 3).max(axis=3), 2)` started afresh under an unchanged recipe. A scan of that maximum did so if a later
threshold changed at the restart that upgraded, even with `version=`.

## Cause

The fix of 209 made that maximum float64. A saved float32 state was widened only if the whole analysis was unchanged. A POD's
basis is kept as integers whose types, and whose number of snapshots, depend on the input's type, so it could not be widened at
all.

## Fix

A state whose scans are the same goes on whenever its floats have only become wider. It never goes on into narrower ones.

Extremes have the types of 0.5.0 again: see [1124](1124-clipped-maximum-exceeds-its-cap.md).

## Test

The sample `float32-states-2` has both PODs and both scans, and is resumed with another level.
`tests/unit/campaign/test_widened_states.py` has the types.

## Cost

That of 1124.

## What did not work

At first the maximum stayed float64, and a PCA of over 512 features cast its input to the type that 0.5.0 was thought to give it.
Of 136 expressions, that type was wrong where `map`, `map_blocks`, a scan, or a join with a float32 array lay in between. It also
caused [1121](1121-pca-input-cut-to-float32.md) and [1122](1122-upgrade-still-erases-pca-states.md).

Converting the saved basis was rejected on paper: the number of arrays in the state can differ between the two types. So at first
was giving the maximum in float32 again, which brings back 0 for `(phi / n).max()`.

The first version overlooked `.astype("float64")`, which did nothing to a float64 maximum. A POD after it would have been
narrowed, and its saved state erased. Comparing types with the installed 0.5.0 showed that.
