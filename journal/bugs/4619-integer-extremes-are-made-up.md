# 4619: Extremes of integers that no element has

State: fixed. Harm: wrong. Found by the tester `leads`, a model.

## How it showed

The `max` of no integer rows was `ok` 0, and a group's `max` of ids near 2^60 was an id that nothing has.

## Cause

Zero stood in for NaN, and groups' extremes are float64 so that an unused label can have NaN.

## Fix

Both steps fail, and say what to write instead.

## Test

`test_no_integer_is_made_up_for_a_step_without_rows` in `tests/unit/graph/test_particles.py`, and `test_large_integers_neither_wrap_in_a_mean_nor_are_rounded_in_an_extreme` in `tests/unit/graph/test_groups.py`.

## Cost

A program that counted on the 0 must pass `initial=0`.

## What else was tried or weighed

Integer results for groups would be exact, but would have nothing to give an unused label, and would change the type of saved states.

Two tests of the ADIOS2 engine had counted on the made-up 0. They now ask for it with `initial=0`, and assert the same values.
