# 8611: `FirstStep` is ignored for a process' second run

State: partly fixed. Harm: wrong. Found by the tester of clients and connectors, a model.

## How it showed

After steps 0 to 7 a code rolled back and reopened with `FirstStep=5`. Its steps arrived as 8 to 10, without their states.

## Cause

The number at which the last run had ended always won.

## Fix

A `FirstStep` that has changed, and is not the next step anyway, ends the present run and begins one at that step. That holds with a file for each step too.

## Test

`test_a_new_first_step_is_believed` in `tests/cluster/engine/test_engine_outputs.py`.
`test_a_second_rollback_to_the_same_step_is_believed` in `tests/cluster/engine/test_engine_outputs.py` shows what is left, and is an expected failure.

## Cost

A second rollback to the same step leaves the parameter unchanged, so it cannot be told from a file that goes on. Such a code can set `FirstStep` for every file.
