# 4211: Gap is never named

State: open. Harm: wrong. Found by the tester `leads`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

A sum leaves out steps 10 to 19 at a restart, and NO result ever says so. If the clock also goes back a little, the only remark is "Its other scans go on" (protocol/control/clocks.py:91). With `twice`, a second gap of one step during a warm-up replaces the remark on the first: 19 of 30 steps are counted, and one is named (protocol/state/snapshots.py:252).

## Fix

None has landed.

## Test

`tests/known/cases/leads/gap_is_never_named.py`, as an expected failure.
