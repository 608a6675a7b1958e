# 5694: A restored state takes a worker over its planned limit

State: fixed. Harm: promise. Found by `tests.promises.planned_limit`, with the seed 952159.

## How it showed

A POD with 299 MB of state ran on two workers at the planned 1.8 GB. One was killed, and the ranks then redistributed and restarted. The other took 105% of its limit, and 107% and 110% in two runs under `tracemalloc`. No step failed.

## Cause

The store keeps spare buffers in its shared memory, up to all that the executors' share leaves. But a restored state does not lie in the shared memory, so its 330 MB came on top of spare buffers that had filled its reservation.

## Fix

What the store's own memory has grown by, beyond the results' share, comes out of the room for spare buffers. It is measured on each tick, and before each large payload that gets a mapping of its own. The story now peaks at 91% and 92%.

## Test

`test_spare_buffers_give_way_to_the_restored_state_of_a_pod_on_the_last_worker` in `tests/cluster/worker/test_planned_limit.py` runs that story, which failed 3 of 3 times without the fix.

## Cost

A worker near its limit faults some buffers in again after a restore. The time was not measured.

## What did not work

`tracemalloc` showed nothing, since large payloads are mappings. The store's list of mappings had them.
