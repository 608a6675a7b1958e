# 5066: A purged `recording.json` ends a campaign, although a damaged one is made again

State: fixed. Harm: stops. Found by the tester `operator`, a model.

## How it showed

`recording.json` is written only as a run begins, so a purge by age takes it before the rows and states. It was removed during a run. The recorder did not notice, called later checkpoints saved and exited 0. `open_results` then raises, and the next batch job's recorder exits with "has sum.zarr, but is no recording: use another directory", although all rows, states and `states.json` are whole (K1, K11). It repeats every time. In the control the file is emptied, and the next recorder makes it again from the list of states.

## Cause

`Recorder._take_directory` (recording/recorder.py) takes any store without that file for a stranger's, even one with Tailrace's attributes beside `states/states.json`. A running recorder writes the file only when its contents change.

## Fix

A running recorder compares the file with what it knows before each write, and writes it again. A new one takes a directory with Tailrace's stores and a folder of states for a recording whose list is damaged.

## Test

`test_a_purged_list_of_runs_is_written_again` in `tests/unit/campaign/test_damaged_recordings.py`.

## Cost

One small read for each write. `open_results` still raises until a recorder has run there, since without the list it cannot tell which rows are superseded.
