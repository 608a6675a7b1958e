# 1627: A stencil takes the coordinates of its last term

State: fixed. Harm: wrong. Found by the third tester of the clients.

## How it showed

`x[:, 2:] - 2 * x[:, 1:-1] + x[:, :-2]` had the coordinates `r[:-2]`. So `.sel(r=3)` gave the value at 4, and a DataArray of weights was looked up one cell off. 0.5.0 has it too.

## Cause

Two slices that disagree left an axis without coordinates, which looked like one that never had any. The third term's were then taken. So the labels depended on the order of the terms.

## Fix

An axis remembers the coordinates of all the slices that it combines (`Axis.stencil`). It lies at the middle one, or at the whole axis if the others wrap around. Without such a term it has no coordinates.

A one-sided formula of three terms also lies at its middle term. Only its coefficients say otherwise, so the manual states the rule.

## Test

`test_a_stencil_of_slices_lies_at_its_middle_term_in_any_order` and the test after it in `tests/unit/graph/test_mistakes.py`.

## Cost

`(x[:, 1:] - x[:, :-1]) / x[:, :-1]` has no coordinates now, like `x[:, 1:] / x[:, :-1]` before. The changelog has the step.

## What did not work

Dropping the coordinates for good after a disagreement was rejected on paper. It would refuse `(x[:, 2:] - x[:, :-2]) * v[:, 1:-1]` in a `sel`, which was right in 0.5.0.
