# 3584: `wait_for_analysis` returns just before a lower job's vote

State: fixed. Harm: promise. Found by the suite.

## How it showed

In `test_ranks_wait_for_a_reader_that_is_still_in_the_leg_before`, a stream skipped a leg's first step as a `late offer`. That came about once in 14 runs on four crowded cores.

## Cause

One schedule both offered the step to the stream and ended the wait for it. The simulation's thread looked after the rank had heard that schedule, and before it had voted.

## Fix

An offer of the next step holds the wait from the moment at which it is heard. The test then passed 54 times in a row on those cores.
