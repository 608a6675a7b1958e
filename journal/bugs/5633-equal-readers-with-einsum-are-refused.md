# 5633: Two readers of a stream that run the same script are refused if its map has an einsum

State: fixed. Harm: stops. Found by the tester `clients`, a model.

## How it showed

Two processes run one script, whose `map` contracts several axes with `np.einsum`, and ask for the two shards of a stream. One gets `JobRefused`, "has asked for something else", and the other waits in vain (T2). A peek from a second process at a scan with such an `einsum` was refused too, in one try (R4).
It showed on each of three tries, one with Python's default hashing. The control, with one `PYTHONHASHSEED` for both, passes. b4ebbfcf fails too.

## Cause

As in 5621: Dask orders the contracted axes by a set of letters, so the compiled tasks differ between processes.

## Fix

That of [5621](5621-einsum-fails-after-a-redistribution.md). The tester's case passes with it. We did not try the peek.

## Test

`test_the_order_of_sets_in_the_analysts_process_changes_no_meaning` in `tests/unit/campaign/test_transcripts.py`.
