# 10050: `--notify` calls a sound alert on a spectrum blind

State: fixed. Harm: untold. Found by the tester of the clients, a model.

## How it showed

A recipe had an alert on `spectrum(u, length=16)`, whose steps between two segments are `warmup`. `--notify` sent `blind` on step 18, and counted a repeat for each later segment.
A second alert failed on every step from 60 on, and no notice ever named it. The false notice had begun the quiet time, and the summary named only the latest repeat.
It showed in 6 of 6 runs. With `hop=1` there was one `blind`, for the failing alert.

## Cause

Since the fix of 8602, `Notices.see_result` counts every `warmup` after an alert's first value as a step without a value. It cannot tell a window that refills from one that waits for its next hop.
All alerts of a run share one quiet time for `blind`.

## Fix

A `warmup` counts only while a window fills again: after a step that was skipped, failed or lost, or in a new leg. So a window that skips keep from filling is still blind (8602).
An alert that fails or hangs has a quiet time of its own. Skipped and lost steps hit all alerts at once, so they still share one.

## Test

In `tests/unit/client/test_notices.py`: the table of `test_an_alert_is_blind_after_three_steps_without_a_value`, and the two tests after it. The table had a row that called three warm-ups after a value blind, which is this bug. The tester's script passes.

## What was weighed

The compiler knows the hop, but neither the placement nor a recording has it. Carrying it there would have changed a format for one notice.
