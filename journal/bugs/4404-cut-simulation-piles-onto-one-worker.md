# 4404: A simulation that was cut off piles onto one worker

State: fixed. Harm: lost. Found by the tester `core`, a model.

## How it showed

The link between the simulation and eight healthy workers was down for 10 s. Afterwards one worker had all 40 ranks, and took up to 1,254 MB against a limit of 700. In 2 of 5 runs an accepted step was `failed`.

## Cause

The ranks' complaints about their primaries waited in TCP's queues, and counted as fresh when the link came back. Each barred a machine, until one was left. The placement did not fit, and was installed anyway.

## Fix

A complaint is now only a question. The rank blames its primary when the standby's answer comes, and a late answer starts the count of the silence again (`bridge/run/links.py`).
A rank's request for directions could be stale in the same way. It names an unreachable primary only 3 s after directions have come during the same silence.

If the detours would overfill a worker even at one step at a time, and the jobs fit without them, the placement ignores them (`JobRegistry.place`).

In the case, the fullest worker had 7 of 40 ranks and 453 MB. Five would be even, so on real TCP some detour or other move still happened. That was not traced.

## Test

`test_complaints_from_a_cut_of_the_whole_simulation_move_no_rank_after_it` and `test_detours_give_way_if_the_workers_in_reach_lack_the_memory`, in `tests/simulated/placement/test_crowding.py`. Both fail without the fix.

## Cost

A detour begins one round trip later. Ranks that reach only workers without room skip their steps until the cut heals.

## What did not work

Two ideas were rejected on paper. A time in the complaint would need clocks that agree. Waiting for a whole timeout after the standby's first answer would delay every detour by 1.5 s.
