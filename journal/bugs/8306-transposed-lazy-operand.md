# 8306: A transposed lazy operand fails every step from a redistribution on

State: partly fixed. Harm: stops. Found by the tester of values, a model.

## How it showed

`n * xr.open_dataset(path)["jacobian"].T` was right until the ranks redistributed. Every later step failed. A function that held such an array was refused.

## Cause

A copy read only the arrays inside xarray's `CopyOnWriteArray`, which a transpose drops. The call then could not be noted for later legs, which showed only in the next one.

## Fix

A copy reads any of xarray's views of a file's array.

A call that cannot be noted for another cause, such as an operand with no pickle, is still accepted, and fails from the next leg on. Refusing it at the submit would stop programs that never redistribute, and was not built.

## Test

`test_so_does_a_transposed_array_as_an_operand_and_in_a_function` in `tests/unit/executor/copies/test_lazy_arrays.py`.
`test_an_operand_without_a_pickle_is_refused_on_its_line_or_works_in_a_later_leg` in `tests/unit/executor/copies/test_lazy_arrays.py` shows what is left, and is an expected failure.

## Cost

None.
