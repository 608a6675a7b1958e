# 4319: A plan counts on a purged state

State: fixed. Harm: promise. Found by the tester of the part `backup`, a model.

## How it showed

`plan --keep` said "goes on from its state after step 9" although that folder was gone.

## Cause

The note came from `states.json` alone.

## Fix

The plan reads each state that an analysis would go on from, and names a damaged or missing file.

## Test

The test of a kept directory's plan in `tests/cluster/cli/test_plan.py` now also plans for a purged copy.

## Cost

A plan reads those states whole.

## What did not work

Nothing else was tried.
