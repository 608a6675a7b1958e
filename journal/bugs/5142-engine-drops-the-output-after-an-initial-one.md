# 5142: The engine drops the first regular output after an initial one

State: fixed. Harm: lost. Found by the tester `connectors`, a model.

## How it showed

With `Interval=10`, a code writes 0, 9, 19, 29 and 39. The output at 9 is left out, and the sum is 87 for 96. Its step is `skipped` with the false reason "late offer: the simulation began before the recipe was ready", although `StepWait` is 30. adios2.md says that a regular output is step N / `Interval`, rounded up. WarpX with `intervals = 0:0,5::10` likewise lost 5, which `replay` of its files has (E3). The last release gave 96, so this is new.
A restart meets it too: after 5, 15, 25 and a stop at 30, the run 30, 35, 45, 55 loses 35. It showed in every run, and the control passes.

## Cause

`first_regular` takes a first output at a multiple for the beat. The next is then irregular, and `begin_output` discards it before the third shows that it was regular, although its step's number is still free. Any pause in the outputs gets the same false reason.

## Fix

An irregular output is kept until the next one has ended. If that keeps the interval to it, and its number is free, both become steps. See [the design](../engine-steps.md).

## Test

The stories "an initial output off the beat" and "a repeated stop at a multiple" in `tests/cluster/engine/test_engine_restarts.py`. WarpX was not run again.

## Cost

After an irregular output a rank holds two outputs at once, and copies all arrays of the second. The first output of a new beat is published one output late. It is still left out if an irregular one follows it, as in 0, 9, 14, 19. The steps of a real pause still have the reason `late offer`.

## What did not work

Nothing else was tried.
