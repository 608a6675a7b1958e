# 701: The judge allows `put` 0.45 s

State: fixed. Harm: promise. Found by the review of the checks.

## How it showed

Every test on real processes gave `put` 0.25 s beyond its bound of 0.2 s, on top of its measured wait for a core.

## Cause

The allowance was older than that measurement, and was never taken out.

## Fix

The allowance and its option are gone. The chain's harness measures the wait for a core too.

## Test

The doctored record `long put` in `tests/unit/test_checker.py` has 0.21 s, and now no test can excuse that. All of `tests/promises` passed in one run at a load of 40 to 70 on 32 cores.

## Cost

A virtual machine whose host takes its core away for 0.2 s could now fail a test.

## What did not work

The stopwatch first held off the garbage collector, which hid [1661](1661-full-collection-in-put.md). The tests now only freeze the objects that earlier tests left.
