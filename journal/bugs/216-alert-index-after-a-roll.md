# 216: After a roll and an integer index, an alert names the wrong cell

State: fixed. Harm: wrong. Found by the answers tester.

## How it showed

An alert on `fftshift(power)[:, 4]` named the cell (4, 4) as global, where the hot one was (0, 4).

## Cause

Only an axis' labels knew where a roll had moved its elements from. An integer index drops the axis with its labels, and left the
position after the roll.

## Fix

The `Origin` of an expression holds the rolled indices too, so they survive any later operation, and `locate` uses them. Where
differently rolled arrays meet, as in a stencil, the place is the centre's.

## Test

`test_an_alert_names_the_true_cell_after_a_roll_and_an_integer_index` in `tests/unit/graph/test_mistakes.py`.

## Cost

None that was measured.

## What did not work

The first design held.
