# 8205: A sum over short axes overruns every put

State: fixed. Harm: promise. Found by the tester of the ranks, a model.

## How it showed

Summing 189 MB with axes of lengths 2 and 3 took 350 to 390 ms in every put, where the copy takes 15.

## Cause

An estimate admitted the sum into `put`, and did not count the walk's calls for each short line.

## Fix

`put` only copies, and [the sums are made after `put`](../sums-after-put.md). The case's puts take 9 to 11 ms of CPU time, and the sum about 90 ms in the background.

## Test

`test_put_only_copies_and_the_sums_come_from_that_copy` in `tests/unit/protocol/test_sums.py`. No test times a put.

## Cost

See [the design](../sums-after-put.md#what-it-costs).
