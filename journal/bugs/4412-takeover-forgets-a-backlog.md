# 4412: Takeover forgets a backlog

State: open. Harm: stops. Found by the tester `stress`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

After a stand-in has taken over, 1 GB workers stay at 1,131 to 1,139 MB. A hung job on a thin slice holds a backlog of whole pieces that it shared with a job since cancelled. The old scheduler refuses a large new job for that ("Cancel 'slow'"), and the stand-in takes it on. The sizes for which held steps were cut are known only to the scheduler that saw the cancel (scheduler/flow/ledger.py:27).

## Fix

None has landed.

## Test

`tests/known/cases/stress/takeover_forgets_a_backlog.py`, as an expected failure.
