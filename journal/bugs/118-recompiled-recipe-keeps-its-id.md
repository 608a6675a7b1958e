# 118: A recipe that is compiled again mixes two programs

State: fixed. Harm: wrong. Found by the core tester.

## How it showed

A recipe with random weights was compiled twice for one run, by one scheduler or by two. A worker that had been away ran the first program beside the second, and a uniform 1000 averaged to 997.

## Cause

The job's id was a digest of the recipe's id and the run's. Workers keep documents and programs by id.

## Fix

The id is a digest of the recipe's id, the epoch and the revision, which no other compilation shares. A reader that was given the withdrawn job goes on to the new one of the same run (`client/recipes/runs.py`).

## Test

`tests/simulated/jobs/test_late_recipes.py`. Both cases pass, the first in three runs that did compile twice.

## Cost

None measured.

## What did not work

A digest of the job's document would not do. A large program travels apart, and the document has only its size.
