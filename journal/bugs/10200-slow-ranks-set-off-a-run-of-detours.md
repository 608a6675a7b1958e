# 10200: A slow machine of ranks sets off a run of detours

State: partly fixed. Harm: stops. Found by the lead's run at the full width.

## How it showed

One machine with 256 of 4,096 ranks had 100 Mbit/s for 30 s. That gave 21 epochs, nearly all because "some ranks do not reach their primary". The alert was 30 s late, and skipped 9 steps. With 0.8.0 it had been 12.6 s late, with no epoch.

## Cause

Behind a full queue, one flow after another backs off. A complaint counts if most of a machine's ranks on that primary agree, but at this width each primary has one of them. A rank took its own link for sound if its standby answered within a second. We think that 0.8.0's queue was longer than that, but did not measure it.

## Fix

A rank blames its primary only if its standby answers within 0.2 s (`bridge/run/links.py`). And once a machine's ranks have complained about workers in two failure groups, only their firm complaints count (`Detours.doubts`).

In the simulator at 64 workers, four seeds had 4, 2, 0 and 4 epochs before, and none after. At 256 workers one seed had two.
At the full width it now took four epochs and skipped no alert, but the alerts were still up to 18 s late.

Two things are left. The first complaints still count while they all concern one rack, which is our guess for those epochs. And the alerts wait in the slow machine's own queue, which we did not trace.

## Test

`test_a_slow_machine_of_ranks_sets_off_no_run_of_detours` in `tests/simulated/recovery/test_batches.py`. Each rule has a unit test too, in `tests/unit/bridge/test_rank.py` and `tests/unit/scheduler/test_membership.py`.
`test_flows_that_back_off_in_turn_towards_one_rack_cost_two_epochs_at_most` is an expected failure.

## Cost

Ranks that are really cut off from two failure groups leave the second after about 9 s, where it took 2 or 3. So do ranks that are cut off from another group within 45 s of the first, and ranks whose round trips take over 0.2 s.

## What did not work

We first had the scheduler time each doubted complaint, and act on one that had lasted 7.5 s. Ranks that had lost both holders then waited twice, since their complaint comes only after that long. The rank already measures this, and says so.
