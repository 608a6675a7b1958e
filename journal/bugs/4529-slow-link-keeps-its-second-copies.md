# 4529: Slow link keeps its second copies

State: open. Harm: promise. Found by the tester `core`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

A worker with a slow link is "relieved", but stays a standby, so a large state still waits for that link on every step. With 4 machines, a time average of 16 MB a second and one link at 1 MB/s, only 6 of 40 steps were accepted from 40 s after the fault on, with 0 ranks on that worker. If it dies instead, 39 of 40 are. Standbys are chosen before speeds are applied (scheduler/placement/assignment.py:246-251). operations.md admits that a hung worker keeps second copies, but not this cost of a slow link.

## Fix

None has landed.

## Test

`tests/known/cases/core/slow_link_keeps_its_second_copies.py`, as an expected failure.
