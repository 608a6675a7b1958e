# 5831: The engine still gives a second simulation the first one's static mask, if the program always appends

State: fixed. Harm: wrong. Found by the tester `last`, a model.

## How it showed

E2, U1. This is the case of 5783 with the mode "a" in place of "w", as in a code that always appends so that it can be restarted. One process runs two cases, each with its own `Adios`, IO and output name. Only the first puts the static mask `fluid`. The second case's masses are `ok` 2 for 4. adios2.md says that static arrays hold if the program closes its output "and appends to it", and this is another output.
It showed in 2 of 2 runs. The control, with a process for each case, passes. It is a regression from the fix of 5632: f548b603 and b4ebbfcf pass.

## Cause

From reading: `Open` carries the mode but not the output's name, so `Series.begin_output` is not called for another output that is opened with `Append` (native/engine/engines.py).

## Fix

The fix of 5632 is undone, so no static array passes to a later run. That entry has the narrower rules that were tried first.

## Test

`test_a_static_array_passes_only_to_an_append_that_does_not_put_it_anew` in `tests/cluster/engine/test_engine_steps.py`.

## Cost

5632 was open again, until the scheduler came to decide which blocks count.

## What else was tried or weighed

Comparing the name that ADIOS2 gives to a plugin's constructor changed nothing: it is the same for every output. Comparing the IO's name worked.
