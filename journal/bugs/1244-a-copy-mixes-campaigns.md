# 1244: A directory and its copy become one campaign

State: fixed. Harm: wrong. Found by the operations tester.

## How it showed

On a standing cluster, a trial rollback ran under a copy of the directory. The original's next command recorded the trial's run, hid its own rows, and went on from the trial's state: 20,595 for 595.

## Cause

The command went on with the job that `recording.json` names, although that job now saved in the copy, and had runs that the original lacked.

## Fix

Such a job no longer counts as the directory's. If it is between runs, and the other directory has all of its runs, the command replaces it and resumes from its own directory. Otherwise it asks for `--replace`.

## Test

`test_a_directory_and_its_copy_stay_two_campaigns_on_one_cluster` in `tests/cluster/campaign/test_batch_jobs.py`.

## Cost

If you move a campaign by copying it, and a run happens before the copy's recorder starts, the command asks for `--replace` until the old directory is gone.

## What did not work

Going by the job's path alone was rejected on paper. A directory that was renamed must go on with its job, and record what that has made meanwhile.
