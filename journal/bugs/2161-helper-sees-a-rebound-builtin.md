# 2161: A helper sees a builtin that the script rebinds after the call

State: fixed. Harm: wrong. Found by the tester of the last fixes. The fix of [2142](2142-later-name-cuts-a-global.md) brought it back, and 0.5.0 has it too.

## How it showed

A function used a name that was defined after the `apply` call, and its helper called `round`. A later `def round` in the script gave 9.99 for 9, as `ok`. A later `max = 7` failed the step.

## Cause

The helper now shares the globals that look later names up, and those do so for builtins too.

## Fix

It ended with [one copy for each call](../one-copy-for-each-call.md). Nothing is looked up later any more. A name that gets its value only after the call is refused at the submit.

## Test

`tests/unit/graph/test_shared_variables.py`.
