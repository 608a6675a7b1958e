# 10201: A slow link passes its test on rates from before it was slow

State: fixed. Harm: stops. Found by the lead's run at the full width. The bug was never released.

## How it showed

A machine with a slow link was benched, and recalled without ranks. Nine seconds later it got its full share, although the link was as slow as before. That happened three times in 45 s, and the alert was up to 6.7 s late.

## Cause

A link's rate outlasts epochs, and a worker that gets no pieces keeps the last rate at which any came. The machine had been benched before its first slow window had ended, so that rate was a sound link's, and outweighed every test.

## Fix

A worker that is benched, or has missed an epoch, forgets its windows (`StepTimer._begin_epoch`).

## Test

`test_a_worker_that_returns_is_not_judged_by_its_link_from_before_it_was_left_out` in `tests/unit/worker/test_step_timer.py`.

## What did not work

Our first guess was that eight tests at different moments each find the whole link. With real sockets they ran together, and found 0.03 to 4.6 MB/s each, on a link of 7.5.
