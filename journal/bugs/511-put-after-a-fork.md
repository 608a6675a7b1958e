# 511: `put` is slow after a `fork`

State: fixed. Harm: promise. Found by the clients' tester.

## How it showed

After a simulation had forked a helper, `put` took 15 to 20 times as long.

## Cause

A fork makes every private page copy-on-write, so `put` took a fault and a copy for each page of its buffer.

## Fix

The large buffers are marked `MADV_WIPEONFORK`. One that `buffer` lends is passed on again, since a helper may write a checkpoint from it. The case's puts take 3 to 5 ms of CPU.

## Test

`test_a_forked_child_shares_only_the_buffers_that_were_lent` in `tests/unit/bridge/test_rank.py`.

## Cost

One system call for each loan of a large buffer.

## What did not work

`MADV_DONTFORK` was not used: the child would unmap the missing range when it exits, and might have something else there by then.
