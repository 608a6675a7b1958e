# 8508: Renaming the results between two batches stalls the pool

State: fixed. Harm: stops. Found by the tester of the pool, a model.

## How it showed

After `mv results first-batch`, the next member was in no table, and kept its place for ever.

## Cause

Only a submit made the folder of descriptions, and the error ended every turn of the member's home.

## Fix

Whoever writes a description makes its folder. An error there becomes a remark of that job, and the turn goes on.

## Test

`test_renamed_results_stray_files_and_another_locale_stop_nobody` in `tests/cluster/pool/test_troubles.py`.

## Cost

None.
