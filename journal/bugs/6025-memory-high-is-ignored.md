# 6025: A control group's `memory.high` is ignored

State: open. Harm: promise. Found by a model that tested 0.7.0.

## How it showed

A worker's default limit was above the figure at which the kernel throttles it.

## Cause

Only the hard limit is read.

## Test

An expected failure in `tests/known`.
