# 4130: Hung analysis piles up over legs

State: fixed. Harm: stops. Found by the tester `record`, a model.

## How it showed

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

No fault. One job's `apply` hangs and has no state, and the ranks redistribute every 10 steps (5 s). The hung analysis is never suspended, since each leg starts it afresh beside its hung copies. A healthy job of the same priority skips 6 of every 10 steps, and after step 69 publishes nothing at all, not even 30 s after `close`: 28 values of 120, against 105 without redistribution. The workers fill up, and kill executors ("ran out of memory at 12 MiB"). Only analyses that wait for a state are kept from piling up (scheduler/flow/hangs.py:47). The stall seems to be the wait behind each hung copy's claim (worker/execution/scratch.py:114). A job of higher priority was not affected.

## Cause

Only a wait for state linked a pipeline to its predecessor, so a hang without state began anew in each leg.

## Fix

An analysis that hangs in an earlier leg is suspended in the present one (`hangs.successors`). Until a hang is known, a job gets no further program while one of its analyses is a whole leg behind. So at most two copies hang.

## Test

`test_an_analysis_that_hangs_is_not_started_again_in_each_leg` in `tests/simulated/jobs/test_borders.py`.

## Cost

`wait_for_analysis` now also waits for a backlog without state that is older than the last leg. Ranks that do not wait skip steps meanwhile, as they would without legs.
