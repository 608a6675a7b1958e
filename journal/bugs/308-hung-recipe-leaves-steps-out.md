# 308: An analysis that hangs before its checkpoint leaves steps out

State: fixed. Harm: lost. Known in 0.5.0, and shown by the record tester.

## How it showed

A recipe's running sum had one task of over 20 s at step 3. Steps 0 to 5 were accepted, and the next run began at step 6. Its sum went on from an earlier state, and never had the steps between.

## Cause

A recipe's next job waits for its draining job, but not if that hangs, since the other analyses must go on. Every analysis then took the best state that there was at that moment.

## Fix

The job starts, and only the hung analysis waits, in the way that a replacement waits for the pipeline that it replaces (`RestoreSource.awaits`). Its origin is chosen once the earlier pipeline has made the state.
Meanwhile it counts as hung itself: it takes steps while there is room, and is suspended when it is in the others' way. If the hang outlasts that run too, it is suspended from the start of each further one, so that its steps do not pile up.

A recipe that is submitted again does not wait. That is the way out of a hang that never ends, and the first result says which steps are left out.

## Test

`test_the_steps_of_a_hung_analysis_enter_its_state_however_many_runs_it_misses` in `tests/simulated/jobs/test_campaigns.py`, over one to three runs and with a crash of the scheduler or a worker, and the tests beside it.
One of them asserted that the steps are left out, and now asserts that only this analysis waits. The case has the whole sum, 288.

## Cost

An analysis that hangs for good no longer recovers by itself in the next run. It gives no results until the recipe is replaced.

## What did not work

These were rejected on paper. Suspending the waiting analysis from the start leaves a recipe of one analysis with no step on offer, so `wait_for_analysis` would block. Giving up the wait after one run loses the steps after all.
Taking the state as soon as the earlier pipeline passes the checkpoint races with that pipeline letting go of it.
