# 5405: A table comes back empty if a waiting simulation closes just before the running one

State: fixed. Harm: wrong. Found by the suite.

## How it showed

`test_a_table_reaches_the_end_of_its_run_while_another_simulation_waits` once got an empty table for seven steps, with a warning that rank 0 had vanished. It then passed 40 times. In a script, the simulation that had closed still got a run without steps in 1 of 14 tries, and so it did on `b4ebbfcf`.

## Cause

By reading: the scheduler hears of the run's end before it hears that the waiting ranks have left, and forms their run. A reader that has yet to finish its table goes on into that run, which begins at step 0, and so supersedes every row.

The simulator confirms the first half. A lobby reports once in a tick, and the waiting ranks' roll call dated from their arrival.

## Fix

When a simulation's turn comes after another's run, its lobbies answer a new roll call before its run forms (`_Cohort.watch_turn`).

A simulation that is still there at that roll call gets its run. That run supersedes the earlier rows as any restart does, by reading even if it then puts no step.

## Test

`test_a_waiting_simulation_that_leaves_before_the_running_one_gets_no_run` in `tests/simulated/recovery/test_joining.py` fails without the fix.
The test that found the bug is no longer an expected failure. It passed 25 of 25 times on busy cores, which says little, since it seldom failed.

## Cost

The run of a simulation that has waited for another forms one roll call later, which is at least a tick.

## What did not work

The lead first gave the test one more leg, which hid the race. The reviewer of fault tests objected, and the first form is back.
