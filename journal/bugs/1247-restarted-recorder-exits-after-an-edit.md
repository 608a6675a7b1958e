# 1247: A restarted recorder exits if the recipe has been edited

State: fixed. Harm: lost. Found by the operations tester.

## How it showed

The recipe was edited for a chain's next link, and the present link's recorder was then killed. The restarted command asked for `--replace` and exited. The link's other 335 steps were `missed`, and left out of the states.

## Cause

The command went on with the directory's job only if the file was unchanged. One that did not load ended it too.

## Fix

A recorder that was killed leaves its lease behind. The next command then records the running job as it is, whatever the file has become, and warns. The directory keeps the old file's digest, so a later command still notices the edit.

## Test

`test_a_killed_recorder_goes_on_although_the_file_was_edited_for_the_next_job` in `tests/cluster/campaign/test_batch_jobs.py`.

## Cost

After a kill, a command with an edited file warns where it used to exit with 1.

## What did not work

Passing `--replace` in the Slurm script was rejected on paper. The edit would take effect at a step that nobody chose, and half an edit does not load.
