# 4704

State: open. Harm: lost. Found by a model that tested or read `b4ebbfcf`.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

If the engine raises, the step before may be `lost` too. If it raises on one rank, the others may wait out `StepWait` on every step. known-issues.md admits both, with no cause. From reading.

## Fix

None has landed.

## Test

None yet.
