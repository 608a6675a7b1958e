# 1042: A new job skips the steps that were recalled from a cancelled one

State: fixed. Harm: hole. Found by the tester of the copies' fixes.

Recalls have since been removed with their tests, because [an offer is never taken back](../offers.md).

## How it showed

An alert ran beside a job that skipped steps. It was cancelled, and a new one submitted. That one had 7 or 8 steps in a row `skipped` as late offers.
A simulation that waited for an analysis at such a step waited for good. 0.5.0 did neither.

## Cause

The fix for [116](116-accepted-after-cancel.md) recalls the steps that only the cancelled job was to get, and never offered them again.
A first repair offered them while no later step was leased. With the slow job just catching up, the new alert still skipped 5 steps.

Executors begin a step once all before it are decided, which may be long before it is put. They then have its lags and its starting state, so no earlier step can be slipped in.

## Fix

If there is room for such a step, the scheduler begins a new epoch, in which the executors start over, and offers it there (`scheduler/flow/recalls.py`).

## Test

`test_a_recalled_step_is_offered_again_though_a_later_one_has_begun` in `tests/simulated/jobs/test_cancelling.py`, with a state and with a lag.

## Cost

In that case the running jobs start their steps in progress again, once. A step that is put during the change of epoch may still be skipped.

## What did not work

Two rules were rejected before they were written. Offering the step only to jobs that have begun nothing leaves a simulation waiting if there is no such job.
Having one executor take back a step within an epoch races with the ranks, which may put that step while another worker has yet to hear of the offer.
