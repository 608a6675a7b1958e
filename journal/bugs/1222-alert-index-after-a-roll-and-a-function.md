# 1222: An alert names the wrong cell where a rolled array meets a function of itself

State: fixed. Harm: wrong. Found by the interfaces tester.

## How it showed

With `y = fftshift(x, "theta")`, `alert(y - y.apply(smooth, ...))` gave the global index (1, 11) for the cell (1, 3). So did a scan in that place, and `y.labelled(y.labels)`.

## Cause

Only the axis' labels knew of the roll. They forgot it beside an array without labels, and the unrolled indices were then taken for the true ones.

## Fix

An axis' place in the expression has the rolled indices too. It loses them only beside a place that is rolled otherwise, as in a stencil. An operand without a place changes nothing.

## Test

`test_an_alert_names_the_true_cell_where_a_rolled_array_meets_a_function_of_itself` in `tests/unit/graph/test_mistakes.py`.

## Cost

None.

## What did not work

The first design held.
