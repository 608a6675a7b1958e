# 2141: A function and a method each get their own copy of a shared variable

State: open. Harm: wrong. Found by the tester of the fixes to closures and memory. 0.5.0 has it too.

## How it showed

Under `apply`, a function stored `PAR["k"] = a.max()` and then called a method of the script's class that reads it. That gave 0 for 40, as `ok`. A plain function in the method's place is right.

## Cause

A call's function is copied with its variables when the call is written, while the script's classes are shared with the original (`graph/rules/freezing.py`). So the method keeps the original dict.

## Fix

None was tried. The classes are shared so that objects of several calls have one class, and copying them with each call would break `isinstance` between calls.

## Test

`test_a_method_sees_what_a_function_has_stored_in_a_global_dict` in `tests/unit/graph/test_shared_variables.py` is expected to fail.
