# 4308: Quick checkpoints are never saved

State: fixed. Harm: lost. Found by the tester `leads`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

With a checkpoint every 0.1 s, three small sums that lie a few steps apart, and a disk whose fsync takes 0.15 s, NONE of 400 checkpoints is whole on disk after 40 s, though 78 to 90 states were written. On a quick disk the longest gaps were 64 to 191 checkpoints. Each save takes each analysis' own latest checkpoints, which match only by chance (recording/keeper.py:341).

## Fix

The tester did not have the work that followed `b4ebbfcf`. With that work the case passed, in one run. The cure is probably that of [3401](3401-no-checkpoint-becomes-whole.md), but that was not traced, and the case's relatives have not been tried.

## Test

See 3401. It has none of its own yet.
