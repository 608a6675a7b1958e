# 4528

State: open. Harm: stops. Found by a model that tested or read `b4ebbfcf`.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

With a dead scheduler and no stand-in, `close` leaves steps undelivered at 3 of 10 moments of the story at tests/simulated/jobs/test_memory.py:332, which waits for a moment that passes (journal/changed-fault-tests.md:199). Four tries on real processes did not show it. From reading.

## Fix

None has landed.

## Test

None yet.
