# 4535: Suspended analysis costs next run steps

State: fixed. Harm: promise. Found by the tester `returns`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

A relative of 305 and 515, and a regression: 0.6.0 passes (1 of 1). No fault. A recipe's analysis is already `suspended` when its run closes. In the next run it counts as active again, and the healthy analysis skips 24 to 30 of 40 steps of 20 ms, with "overload: analysis 'slow' is behind". The gap is about 0.5 s, so steps of 0.5 s lose nothing. Likely cause, from reading: the successor that awaits a suspended state is suspended at once only from the third run on (scheduler/flow/hangs.py:51), so it first fills the new run's window (scheduler/flow/admission.py:284).

## Fix

A pipeline that waits for the state of a suspended one from the run before is suspended at once, as it already was from the third run on (`outlasting_a_run` in `scheduler/flow/hangs.py`).

## Test

`test_an_analysis_that_is_suspended_as_its_run_ends_begins_the_next_suspended` in `tests/simulated/jobs/test_campaigns.py`.

## Cost

That analysis misses the new run's first steps even if its hang ends a moment later.
