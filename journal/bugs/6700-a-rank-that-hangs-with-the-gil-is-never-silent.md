# 6700: A rank that hangs with the GIL never counts as silent

State: fixed. Harm: promise. Found by the test suite, and settled by the links tester.

## How it showed

A rank whose solver began to hold the GIL, and never let go, stayed out of the status' silent ranks. So `tailrace give-up ADDRESS ranks` could not end its run, as it can in 0.7.0.

## Cause

While Python [rests](../quiet-rank.md), the native thread answers heartbeats. It stopped only once another message came, and a run that stands still sends none.

## Fix

The thread answers at most 15 heartbeats in one rest, which take 6 s. The next one is mail for Python, and begins a new rest if Python runs.

## Test

`test_the_thread_answers_only_so_many_heartbeats_for_a_python_that_never_wakes`, and `test_a_waiting_simulation_does_not_end_a_rank_that_holds_the_gil`, which is unchanged.

## Cost

A rank that hears no news wakes Python every 6.4 s. One that hangs with the GIL is named up to 6 s later than in 0.7.0. A paused process is named as soon as before.

## What did not work

The test could have paused the rank by a signal. But the manual has no other way than `give-up` to end such a run from outside, so the system was mended.
