# 9103: One large static array ends the whole live output

State: fixed. Harm: stops. Found by the tester of clients and connectors, a model.

## How it showed

A static array of 112 MB on a rank, which no job read, left a job on another array without any step.

## Cause

The engine tried each array's declaration, but the bridge checked the time to copy them all later.

## Fix

The engine keeps the smallest static arrays that fit in `PutTimeout`, and names each other one as not served.

## Test

`test_a_static_array_that_is_too_large_costs_no_other` in `tests/cluster/engine/test_engine_errors.py`.

## Cost

None that was measured.
