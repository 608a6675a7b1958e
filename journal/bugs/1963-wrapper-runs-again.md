# 1963: A Python program that calls the command is run twice

State: fixed. Harm: stops. Found by the tester of the fixes to digests. The fix of [1788](1788-list-from-a-set-resets-a-state.md) caused it, so no release has it.

## How it showed

A wrapper that was read from standard input called `tailrace.cli.main`, exited 0 and submitted nothing.

## Cause

To fix the order of sets, `submit` started its process' whole command line again.

## Fix

It does so only as `tailrace` or `python -m tailrace`. Any other program is one of those that 1788 still lists. The tester's cases pass.

## Test

`test_a_program_that_calls_the_command_is_not_run_again` in `tests/cluster/campaign/test_order_of_sets.py` fails without the fix.
