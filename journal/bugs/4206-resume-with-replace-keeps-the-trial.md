# 4206: Resume with replace keeps the trial

State: open. Harm: wrong. Found by the tester `backup`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

No fault. After a trial from step 10, `client.submit(recipe, resume="before-trial", replace=True)` silently ignores the backup that it names, and goes on from the trial: 10210 for 210, `ok`, `since=0`, no `reason`. That is the changelog's way to undo a rollback, and it works after `cancel`. A replacement inherits the history if the directory's last run is any of the job's (scheduler/jobs/recipes.py:66). It is 1644 for jobs without `--keep`.

## Fix

None has landed.

## Test

`tests/known/cases/backup/resume_with_replace_keeps_the_trial.py`, as an expected failure.
