# 4145: The dashboard takes legs for runs

State: fixed. Harm: promise. Found by the tester `dashboard`, a model.

## How it showed

This run's captures said "(earlier run)", a recording of one run said "42 runs", and the label `run` changed in `/metrics`.

## Cause

Those three compared the ids of legs.

## Fix

They use the whole run's id.

## Test

`test_the_metrics_have_the_pages_states_and_one_label_for_all_legs` in `tests/unit/dashboard/test_dashboard_board.py`. `test_the_page_shows_one_run_through_redistributions_and_a_replacement` in `tests/cluster/dashboard/test_dashboard_legs.py` checks it in a browser.

## Cost

None.
