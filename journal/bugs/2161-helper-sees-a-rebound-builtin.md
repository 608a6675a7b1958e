# 2161: A helper sees a builtin that the script rebinds after the call

State: open. Harm: wrong. Found by the tester of the last fixes. The fix of [2142](2142-later-name-cuts-a-global.md) brought it back, and 0.5.0 has it too.

## How it showed

A function used a name that was defined after the `apply` call, and its helper called `round`. A later `def round` in the script gave 9.99 for 9, as `ok`. A later `max = 7` failed the step.

## Cause

The helper now shares the globals that look later names up, and those do so for builtins too.

## Fix

None was tried, for lack of time to have it tested. They should look up only the names that were neither defined nor builtin at the call. The fix of 2142 stays, since its bug needs no rebound builtin.

## Test

`test_a_helper_keeps_the_builtin_that_the_script_rebinds_after_the_call` in `tests/unit/graph/test_shared_variables.py` is expected to fail.
