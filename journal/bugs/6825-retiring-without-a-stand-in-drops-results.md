# 6825: Simulated workers without a stand-in retire with a finished job's results

State: fixed. Harm: lost. Found through seed 1800006 of the simulator's maintenance. It is the rest of [2962](2962-retiring-workers-drop-finished-results.md).

## How it showed

Both coordinators of a finished job got SIGTERM while the scheduler was being restarted. They left beside five workers that stayed, and a later reader got no result.
The [cheaper installs](../cheap-installs.md) were suspected first, but both coordinators had every result until they left. The seed's random draws had only moved.

## Cause

A retiring worker with nothing irreplaceable left at once if no scheduler answered and no worker had an address for a stand-in. It did not ask whether a peer stayed.
Real workers always have that address, so only the simulator's took this way out.

## Fix

Such a worker now asks all of its peers, and leaves early only if each is retiring too or refuses the connection. Otherwise it waits as a real worker does.

## Test

`test_nor_does_a_scheduler_without_a_stand_in_that_is_restarted_late` in `tests/simulated/recovery/test_leaving.py`, and the seed.

## Cost

The worker keeps a case that only the simulator reaches. Deleting it would be simpler, but two tests there expect a cluster with neither a scheduler nor stand-ins to stop in less than the 10 s that it would then take.
