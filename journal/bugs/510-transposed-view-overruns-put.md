# 510: A transposed view overruns `put`

State: fixed. Harm: promise. Found by the clients' tester.

## How it showed

`put` took 0.3 s for an admitted view of 185 MB whose last two axes were swapped.

## Cause

A part is packed in C's or Fortran's order. With the neighbours in memory on a middle axis, either walk took one element from each cache line, and had lost the line before it came back.

## Fix

Such an array is read in bands of rows, which use whole lines. Copying, narrowing and surveying then take their stretches from the band. The case's puts take 88 to 132 ms of CPU on a crowded machine.

## Test

`test_a_large_array_is_packed_with_its_axes_in_any_order` and the test after it, in `tests/unit/bridge/test_copy.py`, check the values. Only the case measures the time.

## Cost

Up to 4 MiB during the put. The first band made other views slower ([1067](1067-band-slows-transposed-views.md)), and one with long rows can still overrun ([1068](1068-stack-of-fortran-arrays.md)).

## What did not work

Writing one element to each of 32 rows in turn took 106 ms for the copy alone. Eight at a time take 85 to 94 ms.
