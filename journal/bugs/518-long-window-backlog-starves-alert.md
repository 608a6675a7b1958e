# 518: A hung job with a long window slows a higher priority

State: fixed. Harm: promise. Found by the review tester.

## How it showed

A job with a window of 16,384 steps hung, at 50 steps a second. It was never suspended, and an alert of a higher priority began to skip. That depends on the machine: our run of the case on 0.5.0 skipped 13 of 7,000 steps, and passed.

## Cause

A pipeline was suspended only if its window of credits was full, and a time window has a credit for each of its steps. Every run state lists the backlog, so making and reading one took ever longer.

## Fix

A hung pipeline is also suspended once it is over 64 steps behind, if any other pipeline is running.

A job with such a window that is merely slow may still fall a whole window behind, since the window could not fill otherwise. We saw no harm from that: beside one that took 0.5 s a step, the alert got all of 8,000 steps that came every 10 ms. So this does not count as an open bug.

## Test

`test_a_stuck_pipeline_with_a_long_time_window_is_suspended_before_its_backlog_slows_a_higher_one` in `tests/unit/scheduler/test_admission.py`.

## Cost

A long window whose task takes over 20 s, at more than three steps a second, now has to fill again afterwards.

## What did not work

Listing steps as ranges would mend the slow job too. It was not built, since every reader of the run state would change.
