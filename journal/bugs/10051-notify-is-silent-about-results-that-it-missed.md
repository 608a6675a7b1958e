# 10051: `--notify` is silent about results that it has missed

State: fixed. Harm: untold. Found by the tester of the clients, a model.

## How it showed

An analysis published an alert beside a picture of 2 MB. `submit --notify` was paused for 8 s, and the workers dropped the oldest results, among them a firing.
The command sent only `closed`, printed nothing, and exited with 0. The manual promises `blind` for results that the command has missed.
It showed in 6 of 6 runs. Without the pause, `fired` was sent.

## Cause

`_Watch.see` in `cli/watch.py` only prints a note for `events.Missed`, and `submit` prints no notes. Only a pool's watch tells the notifier of a gap.

## Fix

`Printer.miss` tells the notifier of missed steps, unless they are from before the watch began. They give `blind` if the analysis is an alert. A pool's watch passed over the `missed` rows of a recording in the same way, and now tells of them too.

## Test

`test_dropped_results_blind_a_watch_that_was_paused_but_not_one_that_starts_later` in `tests/cluster/cli/test_notify.py`, and `test_missed_results_blind_an_alert_and_no_other_analysis`. The tester's script passes.
