# 8034: A slow reader of summaries delays other jobs' elements

State: open. Harm: promise. Found by [the tester of paths](../testers/paths.md), a model.

## How it showed

By reading, it delays the elements of its equals and of lower jobs by up to a quarter of a step, or 0.2 s. It was measured only for a lower reader, which is [7501](7501-lower-summaries-delay-a-higher-job.md).

## Cause

A rank holds its elements back until the readers of its summaries have concluded the step, or that time is over (`bridge/timing.py`).

## Fix

None was tried. It is the price of a prompt alert.

## Test

None. The wait is in the rank's shell, which the simulator leaves out, and on real processes a test would have to time speed.
