# 2962: Workers that retire without a scheduler take a finished job's results along

State: open. Harm: lost. Found through seed 1800005 of the simulator. It was not shown on real processes.

## How it showed

Both coordinators of a finished job got SIGTERM, and the scheduler crashed in that moment. They left, and a later reader got no result, although other workers stayed.
The seed passes again only because its timing has moved.

## Cause

A retiring worker waits 10 s at most to hand over results that no recorder follows, so that an idle cluster can be stopped by signals.
The seed's workers did not wait at all, since the simulator's clusters without stand-ins have no address for one. Real workers always have that address.
So they lose the results only if no scheduler leads for 10 s. That takes a stalled file system, or workers that cannot write beside the contact file.
Unfinished jobs, unsaved states and results under `--keep` are waited with for good.

## Fix

None yet. A worker could stay as long as it hears a peer that is not retiring.

## Test

`test_nor_does_a_scheduler_whose_successor_comes_late` in `tests/simulated/recovery/test_leaving.py` passes with a stall of 5 s, and is expected to fail with one of 15 s.
