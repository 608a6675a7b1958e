# 5422: A suspended analysis of particles makes an alert on a field skip every step for good

State: fixed. Harm: stops. Found by the tester `steps`, a model.

## How it showed

Three jobs have the default priority: a fit of particles, a sum of particles, and an alert on a small field. A step has 40 MB of particles, and the room is 66 MB. The fit hangs at step 3, and the status calls it suspended.
Steps 4 to 44, the rest of the run, are `skipped` on the rank, for the sum and for the alert, which reads no particles. G6 says that a suspended analysis costs the others no step, and guarantees.md still does.
The reason is "overload: ... Add workers, raise their --memory-limit, or read less". It does not name the hung job, whose cancel is the cure (O9).
It repeated in 2 of 2 runs. The control, without the hang, passes. Without the sum, and with 16 MB a step, an alert went on after 14 skipped steps.

## Cause

The suspended pipeline keeps its tile in the priority's room, so the sum's tile is refused. The sum is not suspended, so `Dependencies.settle` withdraws the step from its whole priority and all below.
journal/provisional-steps.md lists as open that "equals whose steps need more than the rest skip them". But since 659524c1 every job of that priority or a lower one skips with them, whatever it reads. The README has no such entry.

## Fix

A priority with several readers of particles reserves a second room, for what a suspended one holds. The others' next step then has the whole of the first.
Meanwhile no more gets a second copy than the standby has room for, and the rest stays on its ranks until it is committed.

## Test

`test_a_hung_reader_that_holds_most_of_the_room_costs_its_equals_no_step_once_it_is_suspended` in `tests/simulated/jobs/test_excess.py`. It fails without the fix.

## Cost

Such a priority reserves 40% of the limit in place of 27%. Hung readers that together hold more than one room still cut into the others'.

## What did not work

The fix of 5341 had left this as a limit, on the ground that the workers' memory comes before skips. It overlooked that a reservation keeps both.
