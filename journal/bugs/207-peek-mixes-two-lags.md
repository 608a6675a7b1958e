# 207: A peek mixes its own lag with the job's state

State: fixed. Harm: wrong. Found by the answers tester.

## How it showed

On lean memory a slow peek missed steps that the job was given. The derivative of the job's time average came out as 0.083 for
0.5.

## Cause

The peek took the average's earlier value from the job's state, and the earlier time from its own previous step.

## Fix

A peek runs a step on a job's state only if the steps that it lags to are the job's (`PeekDriver._lags_as_lender`). Otherwise it
tries the next step. It also asks for as many steps in a row as its lags need, as a window does.

## Test

`tests/unit/worker/test_peek_driver.py`.

## Cost

Where a peek cannot get two steps in a row, it waits or times out. In the tester's case, with 300 MB workers and a peek that takes
three step periods, one peek succeeded in 90 s, with a timeout of 6 s for each.

## What did not work

The fix of [204](204-derivative-of-a-scan-after-a-failed-step.md) already makes a lag of the scan `warmup` there. It would have
left a leased lag that feeds the scan.
