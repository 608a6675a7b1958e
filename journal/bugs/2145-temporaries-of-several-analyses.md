# 2145: Several analyses' temporary values keep a worker past its limit

State: fixed. Harm: stops. Found by the tester of the fixes to closures and memory. 0.5.0 has it too.

## Since [the ledger](../ledger.md)

Executors measure their peaks, and take turns if those do not fit together. The test passes, for first steps and for later ones. A peak far above an analysis' recent ones, or beside a lower priority's, is still caught only by the check once a second.

The sections below tell how things stood before that.

## How it showed

Six analyses each held 170 MB for 1.3 s, on a worker of 600 MB. It was over its limit in 45 of 54 samples, with a peak of 1,158 MB. An enforced limit would have killed it. One such analysis peaked at 271 MB.

## Cause

By reading, each executor has a cap of its own, and their sum is checked once a second. Those that are killed restart at once, and grow again.

## Fix

None was tried. Dividing the cap among the executors would fail analyses that work today because their peaks do not meet.

## Test

`tests/cluster/worker/test_executors.py` is expected to fail. Its mark is not strict, since the peaks must meet.
