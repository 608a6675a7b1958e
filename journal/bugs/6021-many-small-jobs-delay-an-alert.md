# 6021: A hundred small jobs delay an alert

State: open. Harm: stops. Found by a model that tested 0.7.0.

## How it showed

Beside a hundred tiny lower jobs an alert took 1.45 s, and a submit 7.7 s. Once the scheduler answered nobody for a minute.

## Cause

In part, the scheduler reviews every recipe on each turn. The minute's silence is not traced.

## Test

It has no expected failure yet.
