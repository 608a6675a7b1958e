# 4830: Openpmd mesh without labels is refused

State: fixed. Harm: promise. Found by the tester `outside`, a model.

## How it showed

A mesh of three axes with openPMD-api's default attributes was refused for its `dims` ('mode', 'mode', 'x').

## Cause

Every axis without a label was taken for the modes of cylindrical geometry.

## Fix

Only that geometry has such an axis. Labels that do not fit a mesh are ignored, and its axes are `dim_1` and so on.

## Test

`test_the_librarys_default_labels_name_no_axis_of_a_mesh` in `tests/unit/client/test_saved_openpmd.py`.

## Cost

None.
