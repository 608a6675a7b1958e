# 5604: A rank that is cut off at a redistribution is taken for dead, and a living run's jobs end

State: fixed. Harm: lost. Found by the tester `record`, a model.

## How it showed

F5, O10, G8, X3. One fault, with no second simulation and no `give-up`. Rank 1 of 2 calls `redistribute`, and a second later its machine is cut off for 45 s by dropped packets. Rank 0 then calls it too. The run is aborted as `unconfirmed`, "rank 1 vanished", although both ranks live and go on afterwards. The dict's job ends with its state, and has 3 results for 6 steps. guarantees.md says of a rank that is cut off: "steps are skipped until it goes on".
It showed in 3 of 3 runs. The control, with the same cut after the new leg's first step, passes. So did a cut of 20 s, and four pauses of 53 s at the same moment.

## Cause

From reading: `SilentRanks.begin_run` (scheduler/membership/silent_ranks.py) sets `is_run_forming` for a later leg as for a new run. The leg forms from the join that the rank left in its lobby. Once that link has timed out, `has_rank_of` is false, and `given_up` returns `UNREACHABLE`. A later leg should wait for its ranks as the leg before did.

## Fix

Only a run's first leg counts as forming. That rule is for a rank which dies before it has any link to a worker, and the ranks of a later leg keep their control links until they have a new primary.

The closes of those links now also pass to the new primaries at the border of two legs. That is from reading: 60 simulated deaths and closes at a border, amid crashes and retirements, ended the run with or without it.

## Test

`test_a_leg_waits_for_a_rank_that_is_cut_off_once_it_has_redistributed` in `tests/simulated/jobs/test_redistribution.py`, which fails without the fix. In its second form the rank dies behind the cut, and the run ends once that heals.

## Cost

If a rank's machine loses power at that moment, the run now stays open, as it does at any other.
