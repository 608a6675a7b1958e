# 1132: A job that declares an impossible result size ends the scheduler

State: fixed. Harm: stops. Found by the property test of job documents, in a full run of the checks.

## How it showed

A document whose `result_bytes` was 2**63 - 1 raised an `OverflowError` in the memory plan. The compiler never writes such a figure, so it takes a damaged or forged document.

## Cause

The fix of bug 406 added that field to the document, and not to the check of its figures.

## Fix

The figure must lie between 0 and the largest result that can be sent.

## Test

`test_a_job_whose_results_have_an_impossible_size_is_refused` in `tests/unit/scheduler/test_documents.py`. The property test draws only 200 of its 16,236 cases, so all of them were run once, for dicts and for recipes. Only this field failed.

## Cost

None.

## What did not work

Nothing was tried in vain.
