# 11050: `job.contract` raises for a job with sums whose priority is not 0

State: fixed. Harm: promise. Found by the tester of clients, a model. No release has it.

## How it showed

The contract of a running mean at priority 1 raised `KeyError: 0`. Beside a job of priority 0, it gave that priority's reason for who makes the sums.

## Cause

Sums are judged for each priority. The contract asked for the job's own verdicts under the default one.

## Fix

It takes the priority from the job's running pipelines.

## Test

`test_the_reasons_are_those_of_the_jobs_own_priority` in `tests/unit/protocol/test_sums.py`. The tester's script passes.

## Cost

None.
