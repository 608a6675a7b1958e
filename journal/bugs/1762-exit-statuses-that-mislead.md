# 1762: Two exit statuses mislead

State: fixed. Harm: wrong. Found by the third tester of the clients, as leads.

## How it showed

A rank's `sys.exit(np.False_)` exited with 1, and the run showed as ended. `tailrace submit` exited with 0 and no job if the file called `sys.exit(0)`.

## Cause

The bridge went by the status' truth, where Python goes by its type. And loading a file caught only ordinary exceptions.

## Fix

The bridge uses Python's rule. An exit in the file is an error that names its line.

## Test

A case of `test_a_rank_that_exits_with_an_error_code_outside_with_aborts_its_run`, and the second test in `tests/unit/client/test_exact_values.py`.

## Cost

None that was measured.

## What did not work

The first design held.
