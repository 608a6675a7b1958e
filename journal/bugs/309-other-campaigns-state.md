# 309: A directory goes on from another campaign's state

State: fixed. Harm: wrong. Found by the operator tester.

## How it showed

Two campaigns with one recipe took turns on a standing cluster. `--keep A --replace` went on from B's state, with the status `ok` and no reason.

## Cause

A replacement inherited the history of whichever recipe had its name, and that history's latest run won over the directory's.

## Fix

A proposal says which run its directory ends with. A replacement inherits only if it names no directory, the same one, or one whose last run is the old recipe's (`_carries_on` in `scheduler/jobs/recipes.py`).
An empty directory inherits from a recipe that no recorder keeps, or in the middle of a run, which lets a user move to another disk. A running job's states pass only to recipes of its own line.

## Test

`test_a_replacement_goes_on_from_its_own_directory_and_not_another_campaigns` in `tests/cluster/campaign/test_batch_jobs.py`.

## Cost

None that was measured.

## What did not work

Two simpler rules were rejected on paper. Comparing paths alone drops the states in memory when a directory is renamed. Asking whether the histories share any run mixes two copies of one directory.
