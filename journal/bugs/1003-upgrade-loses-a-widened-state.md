# 1003: The upgrade erases states that follow the maximum of a quotient

State: partly fixed. Harm: lost. Found by the tester of the language's fixes. The tester of the campaigns' fixes found it too, as 1026.

## How it showed

`incremental_pca((x / 3).max(axis=3), 2)` started afresh under an unchanged recipe. A scan of that maximum did so if a later
threshold changed at the restart that upgraded, even with `version=`.

## Cause

The fix of 209 made that maximum float64. A saved float32 state was widened only if the whole analysis was unchanged. A POD's
basis is kept as integers whose types, and whose number of snapshots, depend on the input's type, so it could not be widened at
all.

## Fix

A state whose scans are the same goes on whenever its floats have only become wider. It never goes on into narrower ones.

A PCA of over 512 features takes its input in the type that 0.5.0 gave it (`precision.was_single`). The maximum of a plain product
was float64 then too, and stays so.

## Test

The sample `float32-states-2` has both PODs and both scans, and is resumed with another level.
`tests/unit/campaign/test_widened_states.py` has the types, and those that still differ are expected to fail there.

## Cost

Such a PCA sees float32's range, as in 0.5.0 and as for the quotient itself, unless the analyst casts to float64. Of 136
expressions, the type differed from 0.5.0's where `map`, `map_blocks`, a scan, or a join with a float32 array lay between the
maximum and the PCA. The types there are not known to follow from the input's. Such a POD still starts afresh at the upgrade, and
says so.

## What did not work

Converting the saved basis was rejected on paper: the number of arrays in the state can differ between the two types. So was
giving the maximum in float32 again, which would bring back 0 for `(phi / n).max()`.

The first version overlooked `.astype("float64")`, which did nothing to a float64 maximum. A POD after it would have been
narrowed, and its saved state erased. Comparing types with the installed 0.5.0 showed that.
