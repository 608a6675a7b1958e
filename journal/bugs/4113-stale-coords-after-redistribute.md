# 4113: Stale coords after redistribute

State: fixed. Harm: wrong. Found by the tester `answers`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

The guard against stale coordinates is lost at a redistribution. A dict's job that uses `n.coords["z"]` without `moving=` fails its shifted steps, as promised, until the solver calls `redistribute`. From then on it publishes the stale centroid as `ok`: 3.5 for 23.5. `x.coords` is no public call, so the replayed transcript never sets `fixed_axes` (campaign/transcripts.py:82, graph/api/labelled.py:36). New since 0.6.0.

## Fix

The tester did not have the work that followed `b4ebbfcf`. With that work the case passed, in one run. The cure is probably that of [3604](3604-coordinates-lose-their-axis.md), but that was not traced, and the case's relatives have not been tried.

## Test

See 3604. It has none of its own yet.
