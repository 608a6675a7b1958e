# 5423: Just after a redistribution or restart, a step whose particles find no room is still accepted

State: fixed. Harm: lost. Found by the tester `steps`, a model.

## How it showed

One rank and one job, with no fault. The analysis is still at work on step 2 when the rank redistributes. Step 4 has 80 MB of particles, for a room of 66 MB.
Its receipt says `accepted`, and its only result says `skipped`. So nobody has used an accepted step, against B1, G3 and simulations.md#particles.
It repeated in 2 of 2 runs, and in 1 of 1 with a restart in place of the redistribution. The control, in which the analysis has finished the old leg, says `skipped` on both sides.
A random workload first showed it, in 3 of 4 runs of one seed, with two ranks, an analysis of 0.5 s a step, and the limit `buffer_bytes`.

## Cause

From reading: `start_draining` empties a cursor's `provisional`, but keeps its `leased`, with the steps that it was promised beyond the end of its leg or run. All of those so count as `firm`.
`Dependencies._listed` takes every cursor's firm steps out of `Schedule.provisional`, also those of draining cursors. The new leg's steps of the same numbers are therefore never provisional for the ranks, and `settle` does not withdraw them from the schedule.
After a rollback the same should hold for the old run's backlog, and beside a hung analysis for as long as it hangs.

## Fix

`Dependencies._listed` leaves draining cursors out, as `leases.summarise` does. The tester's reading was right.

## Test

`test_a_step_without_room_is_skipped_though_a_draining_job_holds_one_of_its_number` in `tests/simulated/jobs/test_excess.py`. It fails without the fix.

## Cost

None.
