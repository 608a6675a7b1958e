# 6025: A control group's `memory.high` is ignored

State: fixed. Harm: promise. Found by a model that tested 0.7.0.

## How it showed

A worker's default limit was above the figure at which the kernel throttles it.

## Cause

Only the hard limit is read.

## Fix

A group's limit is the lower of `memory.high` and `memory.max`.

## Test

`test_a_control_group_limits_memory_where_it_throttles_or_kills_first` in `tests/unit/net/test_limits.py`. Its groups are imitated.
