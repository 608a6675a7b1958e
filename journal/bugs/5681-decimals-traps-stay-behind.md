# 5681: The traps of `decimal` do not reach the workers

State: fixed. Harm: promise. Found by the fixer `code`, a model, from a tester's lead.

## How it showed

A script turned off the trap for a division by zero. On real processes its function failed with `DivisionByZero`, where Python gives infinity. By reading, a trap that is turned on was ignored too.

## Cause

The options that go with a call (4613) had the context's precision, rounding and range, but not its traps.

## Fix

They go along too. They do not count in a state's definition, since they decide only whether a step fails.

## Test

`test_the_traps_of_decimal_go_along` in `tests/unit/executor/copies/test_settings.py`.

## Cost

None.
