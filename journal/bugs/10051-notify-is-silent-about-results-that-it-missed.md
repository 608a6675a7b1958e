# 10051: `--notify` is silent about results that it has missed

State: open. Harm: untold. Found by the tester of the clients, a model.

## How it showed

An analysis published an alert beside a picture of 2 MB. `submit --notify` was paused for 8 s, and the workers dropped the oldest results, among them a firing.
The command sent only `closed`, printed nothing, and exited with 0. The manual promises `blind` for results that the command has missed.
It showed in 6 of 6 runs. Without the pause, `fired` was sent.

## Cause

`_Watch.see` in `cli/watch.py` only prints a note for `events.Missed`, and `submit` prints no notes. Only a pool's watch tells the notifier of a gap.

## Test

`false_or_missing_blind.py missed` in `tests/known/cases`.
