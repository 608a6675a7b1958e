# 5072: A whole copy is refused because the original directory has lost `states.json`

State: fixed. Harm: stops. Found by the tester `operator`, a model.

## How it showed

On a standing cluster, `kept/states/states.json` was purged between two runs. `submit --keep restored`, on a whole copy, exits 1 with "kept/states has saved states but no states.json: restore that file, or use another directory", with or without `--replace` (K1, K11). It repeats every time. The control, in which that file is only emptied, passes. It is a relative of 4303.

## Cause

`_has_gone_on_elsewhere` in cli/submit.py calls `files.has_history` on the job's earlier directory, and that raises. `_is_noted` reads it unguarded too.

## Fix

A list of the job's earlier directory that is gone or damaged counts as if the directory were gone.

## Test

`test_a_copy_takes_the_job_over_although_the_original_has_lost_its_list` in `tests/cluster/campaign/test_batch_jobs.py`.

## Cost

None.
