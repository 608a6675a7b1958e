# 4214: An old sketch of another shape goes on

State: fixed. Harm: wrong. Found by the tester `leads`, a model.

## How it showed

0.6.0 saved a sketched POD under `version=1`. The recipe was then cut to half the rows. The state went on, and its variance was `ok` 6,273,100 for 66,288.

## Cause

A sketch's own arrays do not show the shape of its field, and formats 2 and 3 do not record it. The unknown shape was taken for the same one.

## Fix

Such a state goes on if the scan's input or the whole analysis is unchanged. Otherwise it starts afresh, says why, and offers the state to adopt. Once a restart has taken up a line of states, its earlier checkpoints have that restart's shape too.

## Test

`test_an_old_sketch_of_unknown_shape_goes_on_only_with_the_same_input` in `tests/unit/campaign/test_campaign_states.py`.

## Cost

An edit of a sketch's input that keeps the shape needs `--adopt`, if it is made for the first restart after the upgrade.
