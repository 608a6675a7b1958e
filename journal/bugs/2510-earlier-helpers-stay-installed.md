# 2510: A removed helper comes back while a state is judged

State: fixed. Harm: wrong. Found by [the tester of physicists' recipes](../physicists-recipes.md).

## How it showed

A function imported `local_settings.py` if it was there. The file was removed, and in a batch job with another `TMPDIR` the state went on.

## Cause

Tracing the text from before the edit left its modules importable. The trace that [2507](2507-new-folder-resets-a-state.md) had just added came after that, and so got the old digest.

## Fix

Each further trace takes its texts and modules away again.

## Test

`removed` in `tests/cluster/campaign/test_observed_reads.py`.
