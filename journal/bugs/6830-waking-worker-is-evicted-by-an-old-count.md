# 6830: A worker that wakes is evicted for the pulses that it missed before

State: fixed. Harm: promise. Found by the simulator. No release has it.

## How it showed

Two of five workers paused for 3 s in each install, and the scheduler knew that time. A sixth worker's joining took six epochs in place of one, and one of the two was evicted just as it woke.

## Cause

A watcher kept its doubts to itself until every copy was in its place, but counted missed pulses meanwhile. The repair waited for the paused workers, so it ended at the moment when they woke.
The watcher had yet to count a new pulse, and reported 120 missed ones. That was a doubt and a verdict at once, so the scheduler sealed without waiting for the echo.

## Fix

Only the pulses that are missed since every copy is in its place count. So a doubt comes before the verdict here too.

## Test

`test_pulses.py::test_a_pulse_that_was_missed_during_the_repair_is_doubted_before_it_counts_as_stopped`, and `test_links.py::test_a_failover_ends_although_its_placement_takes_seconds_to_install`, which found it and is unchanged.

## Cost

A worker that stops just before a repair ends is noticed up to 0.3 s later than before.

## What did not work

Not counting at all during a repair was rejected on paper. A pulse that comes back after a stall in that time would no longer make its watcher wary.
