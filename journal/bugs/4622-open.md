# 4622

State: open. Harm: wrong. Found by the tester `dashboard`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

While an alert fires on a growing value, replace `above=10` by 11. The table keeps the peak from before: 52.61 for 53.79. `AlertLog._extend` compares excesses over different levels. Seen by the tester `dashboard`, in a browser.

## Fix

None has landed.

## Test

None yet.
