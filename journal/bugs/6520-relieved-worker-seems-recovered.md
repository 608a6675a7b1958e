# 6520: A relieved worker's slow link seems to have recovered

State: fixed. Harm: promise. Found by the case of bug 4529, once [grants](../grants.md) were in.

## How it showed

A worker behind a link of 1 MB/s was relieved, and got its whole share back when its probation ended. Then 2 of 40 steps were accepted.

## Cause

A window without pieces took over the rate of the window before it, and the first of an epoch took an infinite one, which hid the link's tests (`LinkTimer.close_window`).
Before grants, pieces were always still on their way after the move, and gave that first window a rate.

## Fix

Such a first window takes the link's tested capacity.

## Test

`test_a_relieved_worker_that_gets_no_more_pieces_is_judged_by_the_tests_of_its_link` in `tests/unit/worker/test_step_timer.py`.
