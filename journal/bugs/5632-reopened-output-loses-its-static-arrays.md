# 5632: The engine forgets its static arrays when a code closes its output and appends to it

State: fixed. Harm: stops. Found by the tester `clients`, a model.

## How it showed

An ADIOS2 code puts `volume` once, with `Static=volume`. After three steps it closes its output, as at a checkpoint, and opens it again with `Append`. The new run has no `volume`, so the recipe is refused and the later steps are never analysed (E1, E4). The engine raises no error, and the simulation waits out `FirstWait`. A code that closes after every step keeps its static arrays, which is the control. A Fortran program on two ranks also lost its later steps, and took 101 s in place of 1.
It showed on every try, of two or more, and the control passes. b4ebbfcf fails too. The manual does say that a run ends when the engine closes, but the engine goes on with the steps' numbers.

## Cause

The static arrays belong to the `Feed`. `Series._close` hands only the next step's number and the patience on to the process' next run (native/engine/series.py).

## Fix

A run that appends to the same file through the same IO name declares the last run's static arrays as left over. The scheduler, which sees all ranks, uses those blocks only if no rank declares that array anew.

## Test

`test_a_static_array_passes_only_to_an_append_that_does_not_put_it_anew` and `test_a_simulation_outlives_an_append_at_which_only_some_ranks_blocks_move` in `tests/cluster/engine/test_engine_steps.py`.

## What else was tried or weighed

A run first left its static arrays to the process' next one. Each narrowing of that rule met a new fault.

| The arrays pass on if | What broke |
|---|---|
| The other arrays keep their shapes | A second simulation got the first one's mask (5783). A rank that had lost its part declared the old one, and the overlap killed the simulation (5784). |
| The output is appended to, and this rank's blocks are the same | A second simulation that appends got the mask (5831). If only some ranks' blocks moved, the gap killed the simulation (5834). |

In 5784 and 5834 a rank sees the same: its blocks have moved, and it has put no static array. It must drop its part in one and keep it in the other, and it cannot see what the other ranks put.
Both programs work on `b4ebbfcf`, and a killed simulation is worse than this bug. So that fix was undone, until the cluster could decide.
