# 8606: A single value that is put only once ends the whole live output

State: partly fixed. Harm: stops. Found by the tester of clients and connectors, a model.

## How it showed

Two ranks put `nx` in the first step only. No job read it, and the run was aborted at step 1.

## Cause

A single value is rank 0's alone, so only that rank began a leg without it.

## Fix

Rank 0 reports the value as missing, and begins no leg while no job reads it.

## Test

`test_a_single_value_that_no_job_reads_may_go_missing` in `tests/cluster/engine/test_engine_errors.py`.
`test_a_missing_single_value_fails_only_the_analysis_that_reads_it` in `tests/cluster/engine/test_engine_errors.py` shows what is left, and is an expected failure.

## Cost

If a job reads such a value on several ranks, the run is still aborted, with the advice to name it in `Static`. Failing only its readers needs a way to state a fault without a leg.

## What did not work

Having all ranks watch their own copy was weighed. It would abort a code whose other ranks put the value less often than rank 0, and not help one where only rank 0 puts it.
