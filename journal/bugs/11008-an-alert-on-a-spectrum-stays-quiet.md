# 11008: An alert on a spectrum stays quiet for good once the time step changes

State: open. Harm: untold. Found by the tester of the record, a model. 0.8.0 has it too.

## How it showed

The time step shrank by a tenth at step 20, and the signal grew a billionfold at step 41. The alert on its `density` stayed `ok` and quiet, and `--notify` sent only `closed`.
It showed in 5 of 5 runs. With an unchanged time step the alert fired on step 43.

## Cause

The first used segment sets the time step for all. `_judge` in `analyses/spectra.py` leaves out every segment with another, and the spectrum goes on publishing its old estimate. Only `uneven` counts those segments, and the alert does not read that.

## Test

`notices.py uneven` in `tests/known/cases` is an expected failure.

## What was weighed

A density of NaN after such a segment would fire every alert of this kind at one uneven step, and would no longer be the estimate over the segments so far. Beginning the sums again at a new time step would change the meaning of saved states.
