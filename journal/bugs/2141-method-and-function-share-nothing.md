# 2141: A function and a method each get their own copy of a shared variable

State: fixed. Harm: wrong. Found by the tester of the fixes to closures and memory. 0.5.0 has it too.

## How it showed

Under `apply`, a function stored `PAR["k"] = a.max()` and then called a method of the script's class that reads it. That gave 0 for 40, as `ok`. A plain function in the method's place is right.

## Cause

A call's function is copied with its variables when the call is written, while the script's classes are shared with the original (`graph/rules/freezing.py`). So the method keeps the original dict.

## Fix

It ended with [one copy for each call](../one-copy-for-each-call.md). Classes are in the call's copy too. Objects from other calls are converted to this call's classes, so `isinstance` still holds.

## Test

`tests/unit/graph/test_shared_variables.py`.
