# 1063: A signal handler that puts and then closes holds the rank

State: fixed. Harm: stops. Found by the tester of the rank's and the client's fixes.

## How it showed

A signal came during `put`, and its handler put a last step and closed. `close` took 600 s on a healthy cluster. 0.5.0 deadlocked there.

## Cause

The inner `put` erased the note of which step the outer one was copying. So `close` did not give that step up, as [bug 513](513-close-in-a-signal-handler.md) has it do, and waited for it.

## Fix

A `put` restores the note that it found.

## Test

`test_a_signal_handler_can_put_a_last_step_before_it_closes` in `tests/cluster/bridge/test_exits.py`.

## Cost

None.

## What did not work

Nothing was tried in vain.
