# 105: A machine stays benched long after its cut has healed

State: fixed. Harm: lost. Found by the core tester.

## How it showed

Two machines could not reach each other for 22 s, or three times for 3 s. Ten seconds after the last cut the status was `healthy`, with one machine's workers
still benched. When the other machine crashed, states and results were lost, although the benched one was alive and in reach.

## Cause

A term on the bench grows from 3 s to 45 s, and nothing ended it early. The status called a cluster `degraded` only if a worker was its own standby.

## Fix

These rules have since become part of [one function](../who-serves.md), and the probes are in `worker/cluster/reachability.py`.

- While one machine serves alone, each benched worker of another machine probes it (`worker/cluster/reconnection.py`). When a probe is answered after
  one was not, the scheduler ends the terms of that machine's workers.
- The status is `degraded` while both copies of something share a machine and the cluster knows of another, whether its workers are benched, silent or too small.

## Test

`test_a_benched_machine_degrades_the_cluster_and_returns_as_soon_as_its_cut_heals` in `tests/simulated/placement/test_machines.py`.

## Cost

If the link between two machines keeps failing, each failure now costs a failover, where growing terms used to keep one machine out.
A cluster of two machines is `degraded` while one is silent, until it returns, refuses a connection or is given up.

## What did not work

Releasing only the worker that had reported left its neighbour benched for the full term: once two machines served again, the neighbour stopped probing.

Two simpler rules were rejected without a trial. Short terms would interrupt the results every few seconds for as long as a cut lasts. Releasing on any answered probe
would do the same on a link that passes small messages and stalls large ones. Such a worker still sits out its term, and the status is `degraded` meanwhile.
