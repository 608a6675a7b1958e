# 4215: Upgrade gives a wrong since

State: open. Harm: wrong. Found by the tester `leads`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

After going back to an earlier checkpoint of 0.4.0, `time_average(u[5:30:3])` has `since` 0 for 5, and no `reason`. The value is right. Bug 343's estimate is skipped once an earlier restart has given that line a signature (scheduler/jobs/restore_sources.py:208, :239).

## Fix

None has landed.

## Test

`tests/known/cases/leads/upgrade_gives_a_wrong_since.py`, as an expected failure.
