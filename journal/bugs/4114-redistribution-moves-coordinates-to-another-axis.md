# 4114: Redistribution moves coordinates to another axis

State: fixed. Harm: wrong. Found by the tester `clients`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

After the first `redistribute`, a dict's job applies `x.coords["r"]` (and maths or masks on it, as in language.md's own examples) along the LAST axis instead of r. On an 8 x 8 grid with a constant field, `(n * n.coords["r"]).sum()` goes from 1120 to 784 and `n.mean(where=r > 5)` from 6.5 to 3.5, all `ok` with no reason, for the rest of the run. Plain use, no fault. The transcript's copy of a call's arguments turns every tailrace ndarray subclass, so `AxisArray`, into a plain array (executor/copies/taking.py:146, from campaign/transcripts.py:117). 0.6.0 has no `redistribute`.

## Fix

The tester did not have the work that followed `b4ebbfcf`. With that work the case passed, in one run. The cure is probably that of [3604](3604-coordinates-lose-their-axis.md), but that was not traced, and the case's relatives have not been tried.

## Test

See 3604. It has none of its own yet.
