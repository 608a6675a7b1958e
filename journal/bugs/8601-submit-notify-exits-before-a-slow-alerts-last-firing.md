# 8601: `submit --notify` exits before a slow alert's last firing

State: fixed. Harm: untold. Found by the tester of the clients, a model.

## How it showed

The last of six steps was hot, and the alert took 0.5 s a step. The command sent `closed` and exited with 0. The alert then fired, and nobody was told.

## Cause

The command ended when the status said that the run had ended, and waited only for results that were published by then.

## Fix

A run counts as over for the command once the job's feed has given its last result. It says what it waits for meanwhile.

## Test

`test_submit_stays_for_an_alert_that_fires_after_the_runs_end` in `tests/cluster/cli/test_notify.py`.

## Cost

An analysis that hangs for good keeps the command running, as it does a recorder.
