# 4223: Rollback before a late recorder is forgotten

State: open. Harm: wrong. Found by the tester `returns`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

A relative of 311. A short batch job rolls back to step 10 after a blow-up, and its `submit --keep` reaches the cluster only after the run has closed. The status still lists that run and the command says "Recording job", but the rollback is never written down. The next restart, at 30, goes on from the abandoned run: 20011, `ok`, `since=0`, no `reason`. If the recorder comes just before `close`, it is 11 with a reason. Only 311's journal entry admits a limit (a run that no recorder "ever sees"). From reading: a run enters the history only while it is open (scheduler/jobs/recipes.py:366, cli/submit.py:179). 0.6.0 has it too.

## Fix

None has landed.

## Test

`tests/known/cases/returns/rollback_before_a_late_recorder_is_forgotten.py`, as an expected failure.
