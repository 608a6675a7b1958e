# 5167: A dict that uses `copy.copy` of an array ends at a redistribution

State: open. Harm: stops. Found by the tester `redistribution`, a model.

## How it showed

An alert on `copy.copy(u)` is submitted as a dict, with no warning. At the first redistribution the job ends as `aborted`: "this job cannot be compiled again for the new ones". X4 allows that only above 1 MiB.
It repeated in 3 of 3 runs. The control, with `u.copy()`, passes. This was a lead.

## Cause

`__copy__` (graph/api/base.py:151) is no noted call, and transcripts know an array by its `id`. So the job has no transcript. A `copy.copy` of a `steer` has none either.

## Fix

None has landed.

## Test

`tests/known/cases/leads/copied_array_ends_a_dict.py`, as an expected failure.
