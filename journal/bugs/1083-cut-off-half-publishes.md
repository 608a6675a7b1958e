# 1083: Half of the machines publish and confirm while they are cut off

State: fixed. Harm: wrong. Found by the tester of the schedulers' fixes.

## How it showed

A cut left two of four machines with the scheduler, and the ranks with the other two. The first half published its backlog, and confirmed a `steer` and a `cancel`. A new scheduler on the other half published other values for 8 of 8 steps, and knew of neither command. 0.5.0 did the same.

## Cause

A scheduler goes on while exactly half of the machines are silent. But the doubt that fixed 906 held only where one machine served.

## Fix

It holds whenever as many machines are silent as serve (`Placement.may_be_cut_off`).

## Test

`test_half_of_four_machines_confirm_nothing_while_they_are_cut_off_from_the_ranks` in `tests/simulated/recovery/test_evidence.py`, which fails without the fix. The case passes.

## Cost

The wait of [1088](1088-lost-node-with-a-rank-stops-results.md) also followed the loss of half of a larger cluster's machines, until that bug was fixed.
