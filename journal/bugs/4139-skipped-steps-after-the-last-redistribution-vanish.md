# 4139: Skipped steps after the last redistribution vanish

State: open. Harm: promise. Found by the tester `clients`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

Steps that are skipped between a `redistribute` and a quick `close` get no result: 4 results for 7 steps, all `ok`, and `closed`. The end marker has the leg's end, not the rank's position (bridge/run/run_session.py:132).

## Fix

None has landed.

## Test

`tests/known/cases/clients/skipped_steps_after_the_last_redistribution_vanish.py`, as an expected failure.
