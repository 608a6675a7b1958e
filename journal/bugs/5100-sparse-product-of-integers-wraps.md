# 5100: The product with a sparse matrix of integers wraps

State: fixed. Harm: wrong. Found by the tester `clients`, a model.

## How it showed

An int32 field of 100,000 times a sparse int32 matrix was `ok` 8,460,392,448 for 6e10, though "matrix products take integers in 64 bits" (L9). That is not SciPy's answer either, which has 32 bits. The last release has it too. It showed in every run, and the control passes.

## Cause

`factors * entries.data` is computed in the narrow type, and only the sum is widened (`graph/functions/sparse.py`).

## Fix

A matrix of integers is widened to 64 bits before it multiplies.

## Test

`test_a_sparse_matrix_takes_integers_in_64_bits` in `tests/unit/graph/test_precision.py`.

## Cost

None.
