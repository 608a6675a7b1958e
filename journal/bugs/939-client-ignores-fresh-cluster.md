# 939: A client ignores a fresh cluster whose clock is behind

State: fixed. Harm: wrong. Found by the operator's tester.

## How it showed

A living client listed the dead cluster's jobs, and `submit` raised `StopIteration`.

## Cause

It took a placement only if that had a higher epoch than its own.

## Fix

The scheduler decides whether its placement supersedes the client's, and the client compares versions only for answers that overtook each other. Since [110](110-slow-clock-scheduler.md), a fresh cluster's epochs are often lower.

## Test

The second test in `tests/cluster/test_succession.py`. The case passes.

## Cost

None measured.
