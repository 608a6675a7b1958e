# 2543: A sketched PCA went on from the sketch of a field of another shape

State: fixed. Harm: wrong. Found by a tester on real processes.

## How it showed

A sketch of 600 by 400 cells was adopted by a sketch of the first 300 rows. The manual says that the shape must fit, or the job is refused.
It ran, and published variances as `ok` that mixed two unrelated sets of buckets. A `version` let the same edit through, in 0.6.0 too.

## Cause

States were compared by their own shapes, and a sketch has the same buckets for fields of many shapes. But which cell goes to which bucket follows from the field's shape.

## Fix

A signature now has the shapes of the fields that its sketches stand for. A state of formats 1 to 3 lacks them, so for its one next restart the analyst's `adopt` or `version` is still believed.

## Test

`test_a_sketch_of_another_shape_goes_on_neither_by_adopt_nor_by_its_version` in `tests/cluster/campaign/test_adopting.py`.
