# 6022: After a whole cluster has lost power, its replacement waits for a person

State: open. Harm: stops. Found by a model that tested 0.7.0.

## How it showed

A new cluster in the same folder still waited after 90 s, and every step was skipped. With `--lost-timeout 10` it went on after 14 s.

## Cause

The old workers are only silent, so the new scheduler takes them for possible holders of last copies.

## Test

It has no expected failure yet.
