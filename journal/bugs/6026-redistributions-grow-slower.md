# 6026: Redistributions grow slower with many recorded analyses

State: open. Harm: promise. Found by a model that tested 0.7.0.

## How it showed

With 25 recorded analyses the pause grew from 2.6 to 5.8 s over 26 legs, on a busy machine. The recorder's and the dashboard's memory grew too.

## Cause

It is not traced. Several records grow with the legs, as in [5301](5301-some-records-grow-with-each-leg.md).

## Test

It has no expected failure yet.
