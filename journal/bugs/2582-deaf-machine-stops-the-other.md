# 2582: One of two machines hears nothing, and the other stands still for 10 s

State: fixed. Harm: stops. Found by the record tester.

## How it showed

The workers were on two machines, and one of them dropped all incoming packets. In four of five such faults, the alert was silent for 12.1 to 13.8 s and skipped 4 to 6 steps of a second.
A full cut cost 2 to 3 s and no step. Nothing was lost.

## Cause

The deaf workers miss their peers first, and their accusation still gets out. Their heartbeats get out too, until TCP runs out of acknowledgements. So the healthy workers are sealed before they suspect anybody.
Half of the workers then fail to report, and no report names them. That is how it looks when the scheduler's own links have failed, so it waited for `Timeouts.rejoin`.

## Fix

A sealed worker goes on probing its former peers, and tells the scheduler of one that does not answer (`worker/cluster/reachability.py`). At first the scheduler had to ask for such a probe.
The rule for ending a seal is unchanged.

## Test

`test_one_of_two_machines_that_sends_but_hears_nothing_costs_no_step` in `tests/simulated/recovery/test_stand_ins.py`. The stories of stand-ins had cut only the other way.
On real processes, eight such faults now silenced the alert for 3.3 to 5.4 s, and it skipped no step.

## Cost

A probe of each peer, if a seal lasts for more than 0.4 s.

## What did not work

Going on as soon as a rank answers was rejected on paper. After a cut of the scheduler alone, its links return seconds apart, and it would then go on with the first machine ([takeover.md](../takeover.md)).
