# 874: After a stray time, a derivative takes its slope against that time

State: open. Harm: wrong. Found by the clients' tester.

## How it showed

With the times 0, 1, 2, 0, 4, step 3 is rightly `failed`. Step 4 is then `ok`, with the change since step 3 divided by 4. With
`order=2`, one repeated time fails two steps.

## Cause

A lag counts failed steps, and a leased one still has their pieces and times. Nothing tells a stray time from the first of a new
clock, after which that slope is right. A repeated time lies in two steps' polynomials, so neither exists.

## Fix

None. A recipe's derivative of up to 1 MiB, whose lags are carried, is `warmup` on that step.

## Test

`test_a_derivative_takes_no_slope_against_a_stray_time` in `tests/unit/graph/test_mistakes.py`, expected to fail.

## Cost

None.

## What did not work

Nothing was tried. A carried gate would make the step `warmup`, but would give every derivative state, so that its steps could no
longer overlap or share work. Checking the interval before would lease one more step of the field. Neither would catch a stray
time that lies ahead.
