# 1979: A view of a work array stops following it

State: fixed. Harm: wrong. Found by the tester of the fixes to partial states.

## How it showed

A function filled `work[:]`, and read `head`, which had been made as `work[:4]` outside it. It got the old zeros, as `ok`. The tester's other form, an array that a loop changes in place, is part of [1922](1922-calls-inside-map-bind-late.md).

## Cause

A script's function travels with pickled copies of its variables, and a pickle makes each view an array of its own. Only the settings of imported helpers keep their views.

## Fix

It ended with [one copy for each call](../one-copy-for-each-call.md). Arrays that share memory are found by their addresses, and travel as views of one buffer.

## Test

`tests/unit/executor/copies/test_tables.py`.
