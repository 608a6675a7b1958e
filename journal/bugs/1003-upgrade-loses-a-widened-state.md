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

A PCA of over 512 features takes its input in the type that 0.5.0 gave it (`precision.was_single`). The maximum of a plain product
was float64 then too, and stays so.

## Test

The sample `float32-states-2` has both PODs and both scans, and is resumed with another level.
`test_a_version_overrides_the_code_and_nothing_else` has both directions.

## Cost

Such a PCA sees float32's range, as in 0.5.0 and as for the quotient itself. `was_single` follows arithmetic, extremes, indexing,
windows and transforms. It does not follow an analyst's function or scan between the maximum and the POD. If that hands on the
wider type, the POD still starts afresh, and says so. That was not tried.

## What did not work

Converting the saved basis was rejected on paper: the number of arrays in the state can differ between the two types. So was
giving the maximum in float32 again, which would bring back 0 for `(phi / n).max()`.
