# 2981: Arithmetic fails on an array that came from ctypes

State: fixed. Harm: stops. Found by a tester of the native chain.

## How it showed

A function in `apply` returned `np.ctypeslib.as_array(buffer)`, as a wrapper of a C library does. Arithmetic on that result, or a gradient of a large one,
failed every step with "a chain takes aligned floats that fit its walk and its ending". The arithmetic works in 0.6.0, and the bug was never released.

## Cause

Such an array's type spells out its byte order. NumPy holds it equal to `float32`, but describes its buffer as `<f`, and the native loop takes only `f` and `d`.
The first chain left any array that it did not take to NumPy. That fallback went when [chains learnt to reduce](../chains-that-reduce.md).

## Fix

A chain passes views with the plain type, which copies nothing.

## Test

`test_arithmetic_on_an_array_from_ctypes_whose_type_spells_out_its_byte_order` in `tests/unit/graph/test_graph_numpy.py`.
