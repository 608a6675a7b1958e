# 4704: An error in the engine loses the step before, and leaves the other ranks waiting

State: fixed. Harm: lost. Found by a model that tested or read `b4ebbfcf`.

## How it showed

If the engine raises, the step before may be `lost` too. If it raises on one rank, the others may wait out `StepWait` on every step. known-issues.md admits both, with no cause. From reading.

## Cause

A failure stops all ranks at once, even one that has yet to put the step before. Those ranks then try to form a new run, which lacks the one that failed, and waited for it on every step.

## Fix

Before it reports a failure, a rank waits up to 30 s until its earlier steps are committed. A rank whose run has ended waits once for another, and then no more until there is one.

## Test

The last two tests of `tests/cluster/engine/test_engine_steps.py`.

## Cost

Behind a hung analysis, the error reaches the simulation up to 30 s later.
