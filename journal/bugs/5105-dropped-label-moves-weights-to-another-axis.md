# 5105: On a square grid, weights along `r` now silently meet `z`

State: fixed. Harm: wrong. Found by the tester `clients`, a model.

## How it showed

`((u.map(f) - u.mean("z", keepdims=True)) ** 2 * u.coords["r"]).sum(...)` was `ok` 15,770 for 21,290 (L4, U1). The last release gives 21,290. Of 1,500 random pairings on a square grid, 9 changed their value, and 13 that were refused are now accepted. It showed in every run, and the control passes.

## Cause

The fix of 4620 drops the name `r` although `keepdims` or `[:, None]` has put it in its place (`without_doubtful` in `graph/rules/labelling.py`). With no name left, the next operand along `r` meets the last axis.

## Fix

An operand that has as many axes as the result has put its label in place itself, so that label stays.

## Test

`test_a_label_that_keepdims_has_placed_stays_on_a_square_grid` in `tests/unit/graph/test_meshes.py`.

## Cost

None.
