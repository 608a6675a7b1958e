# 4206: A replacement ignores the backup that it names

State: fixed. Harm: wrong. Found by the tester `backup`, a model.

## How it showed

After a trial from step 10, `submit(resume="before-trial", replace=True)` went on from the trial: `ok` 10210 for 210.

## Cause

A replacement inherited the job's history whenever the directory's last run was one of the job's, also if later runs had rolled that back.

## Fix

It inherits the history only if the latest run goes on from the last checkpoint of the directory's last run (`lineage.is_rolled_back`).

## Test

`test_a_replacement_resumes_from_the_backup_that_it_names` in `tests/cluster/campaign/test_trials.py`.
