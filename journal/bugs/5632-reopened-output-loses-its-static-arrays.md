# 5632: The engine forgets its static arrays when a code closes its output and appends to it

State: open. Harm: stops. Found by the tester `clients`, a model.

## How it showed

An ADIOS2 code puts `volume` once, with `Static=volume`. After three steps it closes its output, as at a checkpoint, and opens it again with `Append`. The new run has no `volume`, so the recipe is refused and the later steps are never analysed (E1, E4). The engine raises no error, and the simulation waits out `FirstWait`. A code that closes after every step keeps its static arrays, which is the control. A Fortran program on two ranks also lost its later steps, and took 101 s in place of 1.
It showed on every try, of two or more, and the control passes. b4ebbfcf fails too. The manual does say that a run ends when the engine closes, but the engine goes on with the steps' numbers.

## Cause

The static arrays belong to the `Feed`. `Series._close` hands only the next step's number and the patience on to the process' next run (native/engine/series.py).

## Fix

None holds. Put the static arrays again on the first step after the output is opened anew.

## Test

`tests/known/cases/clients/reopened_output_loses_its_static_arrays.py`, as an expected failure.

## What else was tried or weighed

A run first left its static arrays to the process' next one. Each narrowing of that rule met a new fault.

| The arrays pass on if | What broke |
|---|---|
| The other arrays keep their shapes | A second simulation got the first one's mask (5783). A rank that had lost its part declared the old one, and the overlap killed the simulation (5784). |
| The output is appended to, and this rank's blocks are the same | A second simulation that appends got the mask (5831). If only some ranks' blocks moved, the gap killed the simulation (5834). |

In 5784 and 5834 a rank sees the same: its blocks have moved, and it has put no static array. It must drop its part in one and keep it in the other, and it cannot see what the other ranks put.
Both programs work on `b4ebbfcf`, and a killed simulation is worse than this bug. So the fix was undone. The cluster could decide it, if a declaration could mark blocks as left over.
