# 110: A scheduler with a slow clock shares its predecessor's epochs

State: fixed. Harm: lost, wrong. Found by the core tester.

## How it showed

The scheduler's machine was cut off, and a replacement was started on one whose clock was two minutes behind. When the cut healed, published results changed, or accepted steps became `skipped` and `lost`.

## Cause

A scheduler's first epoch was the wall clock in milliseconds. One that found a worker ahead of it took that worker's epoch plus one. The old scheduler, still counting behind the cut, used the same numbers and later ones, so its placement passed for the newest.

## Fix

This design also serves 111, 117, 120, 121, 131, 938, 939, 945 and 948. **The contact file decides which scheduler leads.**

- An epoch is a term, a random mark and a count (`scheduler/recovery/epochs.py`). A scheduler takes the term after the file's, so its epochs exceed all that its predecessor goes on to make. If a worker shows a later epoch, it takes the term after that one. The mark keeps apart two schedulers that take the same term.
- The file also hands on the cluster's id (`scheduler/succession.py`). It is flushed to the disk, since an empty file would now begin a new cluster.
- Workers, the scheduler and clients with a question open read the file every 2 s. Workers and clients leave a scheduler that it no longer names, and that scheduler exits. Ranks follow because their link closes.
- A run's id was its epoch. Epochs now begin alike on every cluster, so the id also has the time, as a label only.

## Test

`tests/simulated/recovery/test_leadership_log.py` plays the story, and shows a wrong running sum when the clock is planted back in. `tests/unit/scheduler/test_succession.py` has the arithmetic. Both of the tester's cases pass.

Simulator seeds from 1,900,000 on draw skewed clocks, successors to paused and cut schedulers, and firewalls that refuse. With the clock planted back, three seeds among the first 64 of two sweeps ended with a cluster that was never repaired. With the fix, 300 seeds passed.

## Cost

Each worker opens the contact file every 2 s, which makes 128 opens a second for 256 workers. The file has three more fields, and a run's id has about 20 digits where it had 11.

## What did not work

- A counter in the file alone was not built. Two schedulers that read the same file, or one without the file, would still share numbers.
- Having only the old scheduler watch the file was not built. One that is paused watches nothing.
- The first story for the simulator used an analysis without state, and passed with the clock planted back: its reader had already seen the results that then changed. A running sum shows the loss.
