# 5068: A captured field's state of 0.4.0 starts afresh after the upgrade

State: fixed. Harm: lost. Found by the tester `operator`, a model.

## How it showed

0.4.0 saved the average in `capture(u - time_average(u), when=...)`. The unchanged recipe then started afresh, "since its state was made from , and the run has float64[8]".

## Cause

Format 1 lists only the arrays behind the trigger's scans. That was taken for all of the state's arrays, and had to equal the new list.

## Fix

For format 1, each array that it lists must be among the new ones. The state's own shape and type must still match.

## Test

`test_format_1_need_not_list_the_grid_behind_a_captured_average` in `tests/unit/campaign/test_campaign_states.py`.
