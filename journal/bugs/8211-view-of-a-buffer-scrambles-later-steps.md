# 8211: One put of a view of a lent buffer scrambles the later steps

State: fixed. Harm: wrong. Found by the tester of the ranks, a model.

## How it showed

A solver put a permuted view of `bridge.buffer` once, and then its own array with the same strides. 36 to 38 of 40 results were `ok` and wrong.

## Cause

Ending the loan replaced the view by a copy in C order. The rank remembered that order together with the strides of the caller's view. The put in C then copied by those strides, in Fortran order, into frames that said C.

## Fix

A put that ends a loan is never the model for the put in C. So a model's orders and strides always describe the same arrays.

## Test

`tests/cluster/bridge/test_every_argument.py`: `test_a_view_of_a_lent_array_leaves_no_order_behind`, and the seeded test.

## Cost

After a step that used `buffer`, one more put may run in Python.
