# 9301: A renamed pool forgets its members once its old name is used again

State: fixed. Harm: lost. Found by the tester of the fixes to pools and alerts, a model.

## How it showed

A pool's folder was renamed while no pool ran, and served under its new name. A submit to the old name then made it call its running member lost, and end that member's cluster. The fix of 9203 brought this in.

## Cause

The plan kept the first path that it ever had. Once a folder was there again, the plan passed for a copy.

## Fix

A plan that counts takes the folder's present path, and is written with it at its next change.

## Test

`test_a_renamed_folder_keeps_its_plan_when_another_takes_its_old_name` in `tests/cluster/pool/test_troubles.py`.

## Cost

None.
