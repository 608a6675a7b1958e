# 1041: A small machine that joins stops a job with a capture

State: fixed. Harm: stops. Found by the tester of the copies' fixes.

## How it showed

A job with a capture got every step on two 3 GB workers of one machine. A 300 MB worker joined from a second machine, and every later step was skipped.
If events had been captured, the small worker was also sent their second copies, and held 586 MB. 0.5.0 did neither.

## Cause

The fix for [104](104-unequal-memory-one-machine.md) moves second copies to another machine unless the jobs would not fit there. It asked that without the room of captures
or of an earlier run's steps. Those steps' room comes free. The captures' room does not, and the plan that admits steps counts it.

## Fix

The question counts the captures (`arrange` in `scheduler/placement/assignment.py`). The copies then stay on the large machine, and the status is `degraded` and says why.

## Test

`test_a_machine_without_room_for_the_captures_does_not_stop_the_job` in `tests/unit/scheduler/test_budget.py`. The test before it had asserted the bug.
It now makes the same demand of an earlier run's steps, which is the story that it was written for.

## Cost

A second machine that is too small for the captures protects nothing.

## What did not work

Nothing else was tried.
