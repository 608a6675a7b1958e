# 4405: First new worker gets everything

State: open. Harm: lost. Found by the tester `core`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

With no fault, following operations.md ("you may signal all old workers before the new ones start"): 8 old workers hand everything to the first new one, if the other 7 come 8 s later. That worker took 1,134 to 1,258 MB against its limit of 700 MB, and was the only one serving. In 2 of 4 runs its executor was killed until accepted steps were `failed` ("ran out of memory") and are missing from the time average. Retiring workers are benched as soon as any other worker exists, with no look at the memory plan (scheduler/membership/serving.py:72).

## Fix

None has landed.

## Test

`tests/known/cases/core/first_new_worker_gets_everything.py`, as an expected failure.
