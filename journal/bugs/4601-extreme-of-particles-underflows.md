# 4601: The extremes of a product of float32 columns underflow

State: fixed. Harm: wrong. Found by the tester `answers`, a model.

## How it showed

The highest energy of electrons with float32 momenta in SI units was `ok` 0.0, below their mean.

## Cause

Particles had a reduction of their own, which widened products only for sums and means.

## Fix

Particles and fields find an extreme with float64's range, and one function, `in_published_type`, gives it its type.

## Test

`test_particles_have_the_extremes_of_a_field_of_the_same_numbers` in `tests/unit/graph/test_precision.py`.

## Cost

Such an extreme is now float64 where the manual says so, so a state that holds one has another type than before. Each row's range is checked, which was not timed.

## What else was tried or weighed

Keeping float32 would have left saved states alone, but a scan would then still have been given 0.
