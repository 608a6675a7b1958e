# 5446: The refusal of doubled ranks spreads for good to any unnamed simulation that starts meanwhile (from the fix of 4508)

State: fixed. Harm: stops. Found by the tester `cluster`, a model.

The code and the test below are deleted, since no rank's age or claim is weighed any more: see [Ranks belong together by a launch id](../launch-ids.md).

## How it showed

Rank 0 of 2 was started twice by mistake. A serial simulation (`rank=0, size=1`) started while those two lived, and they were killed 3 s later. It was then alone, yet 0 of its 40 steps were accepted, with "two processes have claimed one rank's number", in 3 of 3 runs (S11). A simulation of one rank cannot be spliced. The control with one stray rank passes. So does the case on b4ebbfcf.

## Cause

From reading. All unnamed ranks share one cohort, and `line_up` gives `CONTEST` to all of it, whatever their size and `first_step`, and whether or not they have a `claimant`. Each then keeps `is_contested`, and hands it on to any that come while it lives.

## Fix

The refusal names the size and first step that are contested, and only unvouched ranks with those remember it. Others are told of the mistake for as long as it lasts, as before.

## Test

[Ranks now belong together by a launch id](../launch-ids.md).
`test_halves_of_two_simulations_form_no_run_and_each_is_served_once_it_is_whole` in `tests/simulated/recovery/test_launch_ids.py`.

Up to 0.7.0: `test_a_refusal_does_not_spread_to_a_simulation_of_another_size` in `tests/simulated/recovery/test_splices.py`.
