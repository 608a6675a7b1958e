# 1661: A full garbage collection falls into `put`

State: fixed. Harm: promise. Found by the [review of the changed fault tests](../changed-fault-tests.md), since the checker had turned the collector off in timed calls.

## How it showed

A Python solver held 1.2 million lists of 40 items, and kept the receipt of each of 1.2 million puts. Five of those puts took 0.8 to 1.3 s, on a busy machine.
Another such solver, which made 70 lists in each step, had none of its nine full passes in a `put`.

It is also the likely reason why the long check `traffic` once failed, with one put of 0.58 s. That check holds 512 bridges in one process, whose full passes took 0.3 to 0.5 s on a busy machine.
In four of six repeats such a pass fell into a `put`, and no put without one took over 0.18 s.

## Cause

Python makes a full pass over all objects when the old ones have grown by a quarter. It does so in whichever thread next makes an object, and holds the GIL meanwhile.
Both `put` and the bridge's thread make objects. The library for C and Fortran has an interpreter of its own, without a solver's objects.

## Fix

`put` turns the collector off while it runs. The solver still stalls for the pass, but elsewhere. `gc.freeze()` takes the objects that exist by then out of it.
A stopwatch around `put` can still catch a pass that the bridge's thread starts at the call's first or last instruction.

## Test

`tests/unit/bridge/test_collector.py`.

## What did not work

`put` raised the threshold for full passes while it ran. The bridge's thread then started them between puts, or when it got the GIL at the first or last instruction of one.
In two runs, four of seven passes still fell into a `put`, and the solver stalled for all seven. That was not worth changing a global setting in each `put`.

We had feared that the bridge's garbage would never be collected beside a solver that holds the GIL and makes no object. But the bridge's thread gets the GIL as soon as that solver returns to Python, which is before `put`.
