# 5632: The engine forgets its static arrays when a code closes its output and appends to it

State: fixed. Harm: stops. Found by the tester `clients`, a model.

## How it showed

An ADIOS2 code puts `volume` once, with `Static=volume`. After three steps it closes its output, as at a checkpoint, and opens it again with `Append`. The new run has no `volume`, so the recipe is refused and the later steps are never analysed (E1, E4). The engine raises no error, and the simulation waits out `FirstWait`. A code that closes after every step keeps its static arrays, which is the control. A Fortran program on two ranks also lost its later steps, and took 101 s in place of 1.
It showed on every try, of two or more, and the control passes. b4ebbfcf fails too. The manual does say that a run ends when the engine closes, but the engine goes on with the steps' numbers.

## Cause

The static arrays belong to the `Feed`. `Series._close` hands only the next step's number and the patience on to the process' next run (native/engine/series.py).

## Fix

A run leaves its static arrays to the process' next one, whose first step gets those that the program has not put again (`native/engine/statics.py`).

A rank drops them if one of its other arrays has changed its shape, or has no block there any more. Otherwise its old blocks would clash with those that other ranks put anew.

## Test

`test_static_arrays_outlast_an_output_that_is_closed_and_appended_to` in `tests/cluster/engine/test_engine_steps.py`.

## Cost

The copies of the static arrays now stay until the process ends.

A rank cannot see what the others put. So a program whose blocks move as it reopens its output must put its static arrays anew. Even then the declarations clash if a rank loses all blocks of a static array and keeps some of every other.

## What it broke

That rule was too wide, and caused 5783 and 5784. The output must now be appended to, and the rank's other blocks must be the same.
