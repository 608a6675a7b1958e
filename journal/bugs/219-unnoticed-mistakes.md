# 219: Mistakes pass as `ok`

State: fixed. Harm: wrong. Found by the answers tester.

## How it showed

A function under `elementwise=True` used the block's mean for values over 1e19. Two ranks disagreed on inner coordinates. A
function under `without_copies` overwrote a state that was also published. `sel(r=0.3)` took the coordinate 0.1 + 0.2, which
xarray refuses.

## Cause

The trial of an elementwise function had only numbers near 1. A share's digest was a mean with the weights 1, 2, 3 and so on, in
which errors cancel or fade. Nothing checked who else read an uncopied argument.

## Fix

On each tile an elementwise function is called again on the largest and on the smallest element alone, and the step fails if it
answers otherwise. The digest has two sums with scattered weights. An analyst's function under `without_copies` gets a copy of any
argument that another task reads too (`graph/compile/overwriting.py`).

`sel(r=0.3)` stays as it is. It gives the cell that is meant, to within 1e-9 of its width, and programs rely on that. So the
tester's case still reports it. The value is the right one, so this does not count as an open bug.

## Test

`tests/unit/graph/test_mistakes.py` and `tests/unit/graph/test_dask_adapter.py`. An older test saw that `without_copies` makes no
copy by letting two tasks read one state. It now counts the copies of a state that one task reads.

## Cost

Two small calls for each tile, and a copy of each shared argument.

## What did not work

Trials with huge numbers were rejected on paper: a function that loops until its values are small would hang the analyst's
program.
