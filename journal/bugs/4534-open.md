# 4534

State: open. Harm: promise. Found by a model that tested or read `b4ebbfcf`.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

Jobs of one priority skip different steps after a redistribution, and in the tester `record`'s soaks even after `wait_for_analysis` (scheduler/flow/leases.py:96). guarantees.md also excuses an analysis that "waits for its data", which DESIGN.md does not.

## Fix

None has landed.

## Test

None yet.
