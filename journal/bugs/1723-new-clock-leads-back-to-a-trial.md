# 1723: A clock that starts again leads back to a trial

State: fixed. Harm: wrong. Found by a tester of the campaigns' fixes.

## How it showed

A trial had a time step of 0.01, and the real run one of 1. The real run's restart began at the time 0 again, and went on from the trial's state: 10091 for 91, with no reason.

## Cause

The fix of [1650](1650-trial-from-time-zero-is-followed.md) judged both clocks by the faster pace, so the time 0 fitted the trial's 0.09.

## Fix

A long shot must fit at its own pace, and one whose clock stood still never does. The other run still gets the faster pace.

## Test

`test_a_clock_that_starts_again_does_not_lead_back_to_a_slow_trial` in `tests/unit/campaign/test_lineage.py`.

## Cost

None that was measured.

## What did not work

Nothing else was tried.
