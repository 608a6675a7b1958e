# 4130: Hung analysis piles up over legs

State: open. Harm: stops. Found by the tester `record`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

No fault. One job's `apply` hangs and has no state, and the ranks redistribute every 10 steps (5 s). The hung analysis is never suspended, since each leg starts it afresh beside its hung copies. A healthy job of the same priority skips 6 of every 10 steps, and after step 69 publishes nothing at all, not even 30 s after `close`: 28 values of 120, against 105 without redistribution. The workers fill up, and kill executors ("ran out of memory at 12 MiB"). Only analyses that wait for a state are kept from piling up (scheduler/flow/hangs.py:47). The stall seems to be the wait behind each hung copy's claim (worker/execution/scratch.py:114). A job of higher priority was not affected.

## Fix

None has landed.

## Test

`tests/known/cases/record/hung_analysis_piles_up_over_legs.py`, as an expected failure.
