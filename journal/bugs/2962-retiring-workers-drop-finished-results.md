# 2962: Workers that retire without a scheduler take a finished job's results along

State: fixed. Harm: lost. Found through seed 1800005 of the simulator.

## How it showed

Both coordinators of a finished job got SIGTERM, and the scheduler crashed in that moment. They left, and a later reader got no result, although other workers stayed.
The seed passes again only because its timing has moved.

## Cause

A retiring worker waited 10 s at most to hand over results that no recorder follows, so that an idle cluster could be stopped by signals.
The seed's workers did not wait at all, since the simulator's clusters without stand-ins have no address for one. Real workers always have that address.
So they lost the results only if no scheduler led for 10 s. That takes a stalled file system, or workers that cannot write beside the contact file.
Unfinished jobs, unsaved states and results under `--keep` are waited with for good.

## Fix

A worker that holds results stays as long as it hears a peer that is not retiring. Once its handover has stood still for 3 s, it probes every worker of its placement in the next 3 s.
An answer from one that stays begins the 10 s anew. If all retire, nobody gives that answer, and an idle cluster stops as quickly as before.

A flag in the heartbeats was rejected on paper. A worker has links to only a few peers, which may all be retiring, and to none while it is sealed.

A worker that started after the last placement is not asked. The simulator's workers without a stand-in's address still left as soon as the scheduler was gone, until [6825](6825-retiring-without-a-stand-in-drops-results.md).

## Cost

If no scheduler can lead, a worker with results that is signalled alone stays until one does, the others are signalled too, or it gets a second signal.

## Test

`test_nor_does_a_scheduler_whose_successor_comes_late` in `tests/simulated/recovery/test_leaving.py` has stalls of 5, 15 and 60 s, and the test after it shows that the wait ends.
`test_a_finished_jobs_results_outlast_their_holders_though_no_scheduler_leads_for_long` in `tests/cluster/worker/test_leaving.py` uses real processes.
