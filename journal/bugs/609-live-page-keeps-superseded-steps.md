# 609: The live page keeps steps that a restart has superseded

State: fixed. Harm: wrong. Found by the dashboard's tester.

## How it showed

`alert(n[::50])` fired at step 50, and the run restarted at 20. The page stayed red, while the recording had hidden that step.

## Cause

The page had a rule of its own: it cut its history at an analysis' first result in a new run.

## Fix

The page uses the function that the recorder and the tables use, `snapshots.surviving`, on the campaign's runs. It does so when it begins to read a run, and also for a last run that has no job because it was refused.

What a panel has plotted is now one object, `Past`, which knows its runs. Before a restart cuts one short, a copy is set aside. Each run goes on with the history that agrees longest with its own ancestry, which cures [610](610-live-page-keeps-the-mistaken-run.md). Four are kept, those with the most steps of their own. If the one that is needed has gone, the page says that results are missing.

## Test

`test_the_page_follows_a_rollback_at_once_and_takes_back_a_forgotten_first_step` in `tests/cluster/dashboard/test_dashboard.py`, in a browser, and `test_a_history_that_was_not_kept_is_not_passed_off_as_quiet` in `tests/unit/dashboard/test_dashboard_board.py`.

## Cost

Up to four more copies of an analysis' series and waterfalls. Their pictures share the 512 MiB, and are thinned first.

## What did not work

Reading everything again after a restart, as the page of a recording does, would be simpler. It was not built: the workers keep only recent results, so each restart would have erased the start of a campaign.
