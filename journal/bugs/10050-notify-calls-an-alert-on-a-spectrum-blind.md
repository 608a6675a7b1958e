# 10050: `--notify` calls a sound alert on a spectrum blind

State: open. Harm: untold. Found by the tester of the clients, a model.

## How it showed

A recipe had an alert on `spectrum(u, length=16)`, whose steps between two segments are `warmup`. `--notify` sent `blind` on step 18, and counted a repeat for each later segment.
A second alert failed on every step from 60 on, and no notice ever named it. The false notice had begun the quiet time, and the summary named only the latest repeat.
It showed in 6 of 6 runs. With `hop=1` there was one `blind`, for the failing alert.

## Cause

Since the fix of 8602, `Notices.see_result` counts every `warmup` after an alert's first value as a step without a value. It cannot tell a window that refills from one that waits for its next hop.
All alerts of a run share one quiet time for `blind`.

## Test

`false_or_missing_blind.py spectrum` in `tests/known/cases`.
