# 8615: One result that cannot be unpickled ends all notices

State: fixed. Harm: untold. Found by the tester of the clients, a model.

## How it showed

An analysis returned an exception whose class takes two arguments. `submit --notify` printed a thread's traceback and exited with 0, `watch` exited with 1, and a later firing was never told.

## Cause

The commands read strictly, so the error of one value ended the watching thread. `submit` took a dead thread for the job's end.

## Fix

They read as the recorder does, and such a value is a `failed` result. Any other error in either thread ends the command with that error, and `submit` sends `blind` for it. Under `--keep` the recorder goes on to its own end first, since stopping it would lose states.

## Test

`test_notices_outlast_an_odd_value_and_need_no_memfd_create` in `tests/cluster/cli/test_notify.py`, and `test_a_notifier_whose_thread_has_died_fails_its_command` in `tests/unit/client/test_firings.py`.

## Cost

None.
