# 4624: The metrics disagree with the page

State: fixed. Harm: wrong. Found by the tester `dashboard`, a model.

## How it showed

`/metrics` said `healthy` and `running` while the page said "short of workers" or "stalled", and had no series for a worker that was gone.

## Cause

It exported the status, and the page showed the board's conditions.

## Fix

Both show the conditions. A departed worker has the state `gone`.

## Test

`test_the_metrics_have_the_pages_states_and_one_label_for_all_legs` in `tests/unit/dashboard/test_dashboard_board.py`.

## Cost

A rule that expects `running` must also allow for `skipping`.
