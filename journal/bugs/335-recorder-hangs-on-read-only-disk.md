# 335: The recorder hangs after a read-only disk

State: fixed. Harm: stops. Found by the operator tester.

## How it showed

The disk was read-only for 5 s. The recorder gave up, and then never exited, so nothing started it again.

## Cause

EROFS did not count as a passing fault. On the way out the lease could not be removed. The library then keeps it, and its source shows that each failed release starts a thread, which cannot work while Python exits.

## Fix

EROFS is waited out like a full disk. A lease that cannot be released is handed to a background thread, which tries until it can. So it holds up neither the exit nor this process's next save.

## Test

`test_a_lease_that_cannot_be_released_yet_holds_up_neither_the_exit_nor_the_next_writer` in `tests/unit/campaign/test_storage.py`.

## Cost

None that was measured.

## What did not work

Nothing else was tried.
