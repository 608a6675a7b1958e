# 946: A recipe is refused for good before all workers have joined

State: fixed. Harm: lost. Found by the operator tester.

## How it showed

Three of four workers came 6 s after the first. The recipe was refused for lack of room, the recorder exited, and the whole run had no analysis.

## Cause

A recipe was tried once for each run, against the workers of that moment.

## Fix

A refusal for room notes the workers' memory, and the recipe is compiled again once there is more. `submit --keep` takes such a refusal as final only after its `--timeout`, or at the run's end.

## Test

`test_a_recipe_that_is_refused_before_all_workers_have_joined_is_tried_again` in `tests/cluster/campaign/test_starting.py`.

## Cost

For a recipe that will never fit, `submit --keep` prints the refusal at once, but exits up to 60 s later.

## What did not work

Removing the refused attempt from the list was rejected on paper: a reader that has seen it would lose its place.
