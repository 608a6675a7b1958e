# 2562: "Add workers" is advised where it changes nothing

State: fixed. Harm: wrong. Found by a trial of the status and its advice.

## How it showed

A percentile that gathers a field on one worker was refused with the same figures and that advice on 4 and on 12 workers. The manual gave the same advice for a slow `apply`.

## Cause

The advice was a constant.

## Fix

A refusal works the reservations out again with one rank on each worker, and advises more workers only if those fit. For a slow analysis, the advice follows from where its time goes.

## Test

`test_more_workers_are_advised_only_if_enough_of_them_would_make_room` in `tests/unit/scheduler/test_budget.py` checks the advice against a plan for 200 workers.

## Cost

A plan that does not fit is worked out twice. The advice does not say how many workers it takes.

## What did not work

Placing the ranks on ever more workers was rejected on paper, since the scheduler also plans during a failover.
