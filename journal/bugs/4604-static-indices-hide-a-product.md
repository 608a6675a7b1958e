# 4604: A static connectivity hides a product from a sum

State: fixed. Harm: wrong. Found by the tester `answers`, a model.

## How it showed

`(n * n)[:, triangles].mean(-1)` was `ok` infinity if `triangles` was an array of the simulation.

## Cause

That index was written as an `apply`, whose result has a fixed type.

## Fix

The field passes its elements on, and takes them in whatever type they come.

## Test

`test_the_sums_of_a_mesh_see_the_true_values` in `tests/unit/graph/test_precision.py`.

## Cost

A product is joined in float64, which is twice the bytes between workers.
