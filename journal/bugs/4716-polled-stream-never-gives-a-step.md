# 4716: A stream that is polled never gives a large step

State: fixed. Harm: stops. Found by the tester `clients`, a model.

## How it showed

A stream of 96 MB steps that is polled with `asyncio.wait_for(anext(stream), 1/60)` gives no step in 30 s, although three are ready. Each cancellation throws the partial download away. An uncancelled read still gets them.

## Cause

Each cancellation interrupted the read, and the next began anew. That held for any result whose read takes longer than one poll, also a small one on a slow link.

## Fix

A read goes on after a cancellation, and the next call joins it (`loops.Interruptible`). It is interrupted once nobody has come back for 10 s, or by a call that is not `async`.

## Test

`test_polls_that_are_shorter_than_a_download_add_up` in `tests/cluster/client/test_slow_readers.py`.

## Cost

A stream that is dropped after a cancellation, and not closed, ends up to 10 s later.

## What did not work

Keeping only the stream's partial download was rejected on paper. Each round trip before it would still have had to fit in one poll.
