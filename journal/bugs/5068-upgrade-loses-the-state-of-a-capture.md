# 5068: A captured field's state of 0.4.0 starts afresh after the upgrade

State: fixed. Harm: lost. Found by the tester `operator`, a model.

## How it showed

0.4.0 saved the average in `capture(u - time_average(u), when=...)`. The unchanged recipe then started afresh, "since its state was made from , and the run has float64[8]".

## Cause

Format 1 lists only the arrays behind the trigger's scans. That was taken for all of the state's arrays, and had to equal the new list.

## Fix

A state of format 1 fits if each array that it lists is among those of the run (`whole_grid` in `protocol/restarts/changes.py`). `adopt` goes by the same rule. The state's own shape and type are compared as before.

## Test

`test_a_state_of_format_1_need_not_list_the_arrays_behind_a_captured_field` in `tests/unit/campaign/test_identity.py`, and `test_format_1_need_not_list_the_grid_behind_a_captured_average` in `test_campaign_states.py` beside it.

## Cost

An edit that adds an array of another shape no longer resets a state of format 1. No other edit did, and its `reason` says that it is taken up by name, shape and type.
