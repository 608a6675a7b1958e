# 4212: Two lags exchange their pasts

State: open. Harm: wrong. Found by the tester `leads`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

Under `version=1`, an edit with no effect on the maths (two helpers respelt, and `a - b` as `-b + a`) makes a sum 255488 for 111776, `ok`, `since=0`. The only `reason` is the note that every edit gets. Two like lags go by their order (protocol/state/snapshots.py:88).

## Fix

None has landed.

## Test

`tests/known/cases/leads/two_lags_exchange_their_pasts.py`, as an expected failure.
