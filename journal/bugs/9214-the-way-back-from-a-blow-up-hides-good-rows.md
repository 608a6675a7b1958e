# 9214: The unattended way back from a blow-up hides good rows

State: fixed. Harm: lost. Found by the tester of the operator's tools, a model.

## How it showed

The run that blew up was forgotten, and the restart adopted its state from step 29. Its rows 20 to 29 were then `missed` for every analysis.

## Cause

With that run forgotten, its parent was taken for the restart's, across a gap. An adopted state gave only an orphan its parent.

## Fix

The adopted state's run is also the parent if it descends from the one that was inferred.

## Test

`test_a_forgotten_run_whose_state_is_adopted_is_the_parent_in_place_of_its_own` in `tests/cluster/campaign/test_adopting.py`.

## Cost

None. Lags of analyses that adopt nothing still warm up again.
