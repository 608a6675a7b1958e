# 204: The derivative of a scan is twice too large after a failed step

State: fixed. Harm: wrong. Found by the answers tester.

## How it showed

One step overran the job's deadline. On the next, the derivative of a running maximum that rises at rate 1 was published as 2.

## Cause

There were two meanings of "the previous step". A lag of a scan's output was a chain of state slots, and state stays as it was on
a failed step, so it passed over that step. The lag of `time` counted it. The derivative divided two steps' change by one step's
time.

## Fix

A lag always counts the steps that the analysis was given, whether they succeeded or not. A scan's past now uses the same history
as any carried lag, which notes a missing value for a failed step. The derivative is `warmup` on the step after.

Version 0.5.0 saved those chains, so `SingleSteps` in `campaign/earlier_lags.py` joins them into lags when a state is resumed.

## Test

`tests/unit/graph/test_lags.py`, with random skips and failures. The sample `lags-states-2`, which 0.5.0 wrote, resumes in
`tests/cluster/campaign/test_saved_states.py`.

## Cost

An analysis whose only lag is of a scan now leases one earlier step, as every carried lag does. That is how it tells a failed step
from a skipped one. A test that asserted no lease now asserts that one.

## What did not work

The other single meaning, that every lag passes over failed steps, was rejected on paper. Leases would have to outlast any number
of failures, and the manual already promised `warmup`.
