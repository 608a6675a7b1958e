# 1225: `evaluate` truncates a packed netCDF variable

State: fixed. Harm: wrong. Found by the interfaces tester.

## How it showed

The mean of an int16 variable with a `scale_factor` was 0 for 0.5.

## Cause

The variable declares the type that it stores, and gives floats. They were cast to the declared type.

## Fix

The type is that of one element which is read.

## Test

`test_a_packed_variable_has_the_type_of_the_values_that_it_gives` in `tests/unit/client/test_offline.py`.

## Cost

One more read of each array.

## What did not work

The first fix read a slice of time, which a reader with a file for each step cannot give. The tester of the language's fixes noticed that.
