# 4417: Many analyses pass the planned limit

State: open. Harm: promise. Found by the tester `stress`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

No fault. With 60 small analyses and one long lag, workers stay at 1,439 to 1,449 MB on the planned 1,390, without their stand-ins, while the status says about 1,310. An executor counts as 6 MiB plus its growth, which leaves out the pages that it copies from the fork server (protocol/control/memory.py:9, worker/execution/executors.py:128).

## Fix

None has landed.

## Test

`tests/known/cases/stress/many_analyses_pass_the_planned_limit.py`, as an expected failure.
