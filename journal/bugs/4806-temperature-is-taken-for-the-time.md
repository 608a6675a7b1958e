# 4806: Temperature is taken for the time

State: open. Harm: wrong. Found by the tester `outside`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

An integer time coordinate `Time` (0, 60, 120 s, `axis="T"`) is passed over for a temperature called `t`: the steps get the times 300, 301, 303 (datasets/arrays.py:197-199).

## Fix

None has landed.

## Test

`tests/known/cases/outside/temperature_is_taken_for_the_time.py`, as an expected failure.
