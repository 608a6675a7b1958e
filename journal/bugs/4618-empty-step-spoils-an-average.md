# 4618: A step without particles leaves a time average NaN for good

State: fixed. Harm: wrong. Found by the tester `leads`, a model.

## How it showed

`time_average(fast["x"].mean())` stayed `ok` NaN after one first step without fast particles.

## Cause

The mean of no rows is NaN, and the average took it for a value.

## Fix

A step on which a statistic of particles is all NaN is `failed` for its time average, with that reason, and so leaves the state alone.

## Test

`test_a_time_average_leaves_out_the_steps_without_rows` in `tests/unit/graph/test_particles.py`.

## Cost

A few small tasks for each step. A NaN in only some elements, as in a mean for each bin, still stays, as it would in NumPy.

## What else was tried or weighed

Leaving out single elements needs a weight for each, which changes every saved average's form. Fields are left alone, since a field of NaN is a run that has blown up.

This first rule caused bugs 5092 to 5094, and [the fix of 5092](5092-average-hides-a-blow-up.md) replaced it.
