# 4111: Redistribute drops the only capture

State: open. Harm: lost. Found by the tester `record`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

No fault. With 25% more memory than `tailrace plan` asks for, a redistribution destroys the only capture of a running recipe. No later capture displaced it, and no result lists it in `dropped`. Reading it raises `CaptureLost: its job was over and a new job needed the memory`. The old leg's job counts as finished, so its captures give way to the empty quota of the same job's next leg (scheduler/jobs/submission.py:175).

## Fix

None has landed.

## Test

`tests/known/cases/record/redistribute_drops_the_only_capture.py`, as an expected failure.
