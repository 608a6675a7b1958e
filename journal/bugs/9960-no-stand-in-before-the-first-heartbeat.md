# 9960: A scheduler that is lost before its first heartbeat is never replaced

State: fixed. Harm: stops. Found by CI, and traced by the lead, a model.

## How it showed

`test_a_paused_scheduler_is_replaced_and_takes_the_lead_back` waited 60 s for a stand-in, and so CI refused a whole hand-in. The test pauses the scheduler about 0.2 s after the cluster is ready.
With the pause at once, one of six clusters had no stand-in at all, and three had only one of their two. CI kept no trace of its processes, so this is the likely cause of that failure, and not a proved one.

## Cause

A worker started its stand-in only after the scheduler's first heartbeat, because that carried the contact file's path. The heartbeats have a thread of their own, which dials the worker at its next tick.
So the cluster was serving a little before anybody could replace its scheduler, and for longer on a busy machine.

## Fix

The placement that names the stand-ins also carries the path, and a worker starts its stand-in as soon as it is named. The heartbeat no longer has the path.

## Test

`test_a_scheduler_that_is_lost_before_its_first_heartbeat_is_replaced` in `tests/simulated/recovery/test_stand_ins.py`, for six kinds of fault. The real test is unchanged.

## Cost

A placement has one more field. A stand-in that has never heard the scheduler waits 3 s before it claims the cluster, as it does after any claim that it has not heard.
A scheduler that can never dial its workers is now replaced, as one already was that lost that way to them later.
