# 5167: A dict that uses `copy.copy` of an array ends at a redistribution

State: fixed. Harm: stops. Found by the tester `redistribution`, a model.

## How it showed

An alert on `copy.copy(u)` is submitted as a dict, with no warning. At the first redistribution the job ends as `aborted`: "this job cannot be compiled again for the new ones". X4 allows that only above 1 MiB.
It repeated in 3 of 3 runs. The control, with `u.copy()`, passes. This was a lead.

## Cause

`__copy__` (graph/api/base.py:151) is no noted call, and transcripts know an array by its `id`. So the job has no transcript. A `copy.copy` of a `steer` has none either.

## Fix

Arrays and reactions never change, so `copy.copy` and `copy.deepcopy` return the very same object.

## Test

`test_a_dict_of_copied_analyses_goes_on` in `tests/cluster/client/test_rebuilt_jobs.py`.

A reviewer, a model, put the old `__copy__` back, and both forms failed: `copy` left no job after the redistribution, as in the report, and `deepcopy` raised a `TypeError`.

## Cost

None.

## What did not work

Noting `__copy__` as a call would have been wrong. Tailrace itself used it to make an array whose attributes it then changed.
