# 3482: Steps that a job joined late take no room once it drains

State: fixed. Harm: promise. Found by the simulator's seed 3000114, once another change had shifted its random numbers.

## How it showed

A job joined three steps that were already on offer, and hung on them. The next run began, and a new job was promised the memory that those steps still took.
A worker then held more pieces than it had room for, with no fault.

## Cause

The ledger prices a step by the plan for which the ranks first cut it. That plan did not have the job, so the backlog that it noted as it began to drain was 0 bytes a rank, in place of 8,000.
The books of a running job already fell back on the present plan in that case.

## Fix

`Ledger._demand_of` now does the same, for a draining job's backlog and for the backlog by which ranks are placed.

## Test

Seed 3000114 of `test_the_top_alert_gets_every_step_and_no_job_loses_one` in `tests/simulated/jobs/test_priorities.py`.
