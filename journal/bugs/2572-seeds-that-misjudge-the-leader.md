# 2572: Some seeds with stand-ins misjudge who should lead

State: fixed. Harm: tests. Found by the seeds with [racks](../racks.md), of which 5 in about 480 failed.

## How it showed

Seeds 1990063, 1990391, 1990440 and 1990471 ended with "no stand-in has gone on". Seed 1990457, a storm, ended with "the cluster was never repaired".

## Cause

In three of the first four, every rank is dead and a cut leaves the scheduler with one of two failure groups. Its half goes on, as the manual says, but `Unattended` demands a new scheduler.
Seed 1990391 has only dead ranks too, but its failure was not traced.

In 1990457 a stand-in that has already been replaced is the simulator's `cluster.scheduler`, while the log names a living scheduler. All simulated schedulers share one address, and the stand-in seems to have taken it from the living one.

## Fix

Both faults were the simulator's. A claim that has already been replaced no longer takes the shared address, just as it would not keep the contact file.
`Unattended` now accepts that the old scheduler goes on, but only if it has begun another epoch and every rank is dead.

All five seeds pass with these two changes alone, on the code that they had failed on.
