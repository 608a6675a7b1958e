# 2463: Workers that retire amid a fault take finished results with them

State: fixed. Harm: lost. Found by the simulator. [Retiring](../retiring.md) caused it, so no release has it.

## How it showed

Both coordinators of a finished job got SIGTERM as the scheduler's machine lost power. They left before any handover, beside healthy peers, and the published results were gone.

## Cause

A worker with nothing irreplaceable waited for nobody: it left once the scheduler's link had closed or been silent for 3 s, or a peer was suspected.

## Fix

It gives the cluster 10 s in all to get over a fault, if a stand-in can take over. It still leaves at once if it is told that nobody can take its data.

## Test

`test_a_fault_in_that_moment_costs_none_of_those_results` in `tests/simulated/recovery/test_leaving.py`.

## Cost

SIGTERM to a whole idle cluster and its scheduler can take 10 s. If a takeover takes longer than that, results that no recorder follows still go with their last holder.

## What did not work

At first only the holders of results waited for the stand-in. The others left at once, so it had too few workers for a takeover, and the holders sat out their 10 s.
