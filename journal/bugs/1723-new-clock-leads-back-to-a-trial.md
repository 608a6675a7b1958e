# 1723: A clock that starts again leads back to a trial

State: fixed. Harm: wrong. Found by a tester of the campaigns' fixes.

## How it showed

A trial had a time step of 0.01, and the real run one of 1. The real run's restart began at the time 0 again, and went on from the trial's state: 10091 for 91, with no reason.

## Cause

The fix of [1650](1650-trial-from-time-zero-is-followed.md) judged both clocks by the faster pace, so the time 0 fitted the trial's 0.09.

## Fix

A long shot must fit at its own pace, and one whose clock stood still never does. The other run still gets the faster pace.

## Test

[A restart now names its parent, or has only one candidate](../stated-parents.md). This story has two, so without `follows` or `forget` it starts afresh, and says why.
`test_no_time_chooses_between_two_candidates` and `test_a_restart_follows_the_run_that_it_names_whatever_its_name_and_time` in `tests/unit/campaign/test_parents.py`.

Up to 0.7.0: `test_a_clock_that_starts_again_does_not_lead_back_to_a_slow_trial` in `tests/unit/campaign/test_lineage.py`.

## Cost

None that was measured.

## What did not work

Nothing else was tried.
