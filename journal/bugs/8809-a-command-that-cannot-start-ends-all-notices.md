# 8809: A command that cannot start ends all notices

State: fixed. Harm: untold. Found by the tester of outside conditions, a model.

## How it showed

The limit on open files was reached for a second as an alert fired. `submit --notify` exited with 0 in mid-run.

## Cause

The `OSError` ended the watching thread. `--on-alert` had the same flaw, and showed it only at its end.

## Fix

A notice stays in a queue until its command has started, and each look at the cluster tries again. One that is still there at the end fails the command. `--on-alert` tries again too.

## Test

`test_a_notice_is_kept_until_its_command_has_started` and the test after it in `tests/unit/client/test_firings.py`.

## Cost

None.
