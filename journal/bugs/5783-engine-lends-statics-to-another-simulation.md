# 5783: The engine gives a process' second simulation the first one's static mask (from the fix of 5632; works in f548b603 and b4ebbfcf)

State: fixed. Harm: wrong. Found by the tester `takeovers`, a model.

## How it showed

One process runs two cases on the same grid, with the same parameters. Each has its own `Adios`, IO and output name, and opens it with the mode "w". Only the first has an obstacle, and puts the static mask `fluid`. A recipe uses the mask if the run has one. The second case's masses are `ok` 2 for 4, from an array that it never put (E2, U1).
It showed in 3 of 3 runs. The control, with a process for each case, passes. It is a regression: f548b603 and b4ebbfcf pass.

## Cause

By reading: `LeftStatics.added_to` asks only whether the other arrays have their old shapes. It does not ask whether this is the same output, nor whether it was opened with `Append` (native/engine/statics.py).

## Fix

The fix of 5632 is undone, so no static array passes to a later run. That entry has the narrower rules that were tried first.

## Test

`test_a_static_array_passes_only_to_an_append_that_does_not_put_it_anew` in `tests/cluster/engine/test_engine_steps.py`.

## Cost

5632 was open again, until the scheduler came to decide which blocks count.
