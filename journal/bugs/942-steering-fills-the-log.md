# 942: An analysis that steers an array fills the scheduler's log

State: fixed. Harm: promise. Found by the operator's tester.

## How it showed

An analysis steered 1,024 numbers, and the scheduler's log grew by 2 MB in 100 steps.

## Cause

The audit log spelled out every changed value, and so wrote the analysis' results to disk.

## Fix

A value of more than 8 numbers is logged by its type and shape.

## Test

`test_the_log_does_not_spell_out_a_large_steering_value` in `tests/unit/scheduler/test_documents.py`. The case's log now has 11 kB.

## Cost

The log no longer has the numbers of a large value that was steered by hand. It still has a line for each change, and small values in full.
