# 129: Healthy workers are evicted, and results stop for long

State: fixed. Harm: stops. Found by the developers of 0.5.0.

## How it showed

Healthy workers were evicted, once for no known cause. Results stopped for 34 s beside two workers that reached no peer, and for 116 s on links that carried three quarters of
what the ranks put. With two machines, the silence of the scheduler's stopped them for 20 s. See [the earlier account](../suspicion.md).

## Cause

On a full link a healthy worker looks silent, and each eviction moves a backlog through the same links.

Workers that reach no peer were evicted one at a time. With three of them, the first one's term had ended before the last was found, so the cluster seldom ran without them all.

## Fix

Workers that reach no peer are now benched together, and stay out until they reach the others. See [1522](1522-healthy-workers-benched-for-two-cut-ones.md).

On full links, the timeouts now follow the round trips that the workers measure, and a worker whose queue is filling says so at once. See [who serves](../who-serves.md), which has the figures.

## Test

`test_results_go_on_beside_workers_that_reach_no_peer` and `test_links_that_are_too_full_for_the_heartbeats_evict_nobody` in `tests/simulated/recovery/test_benching.py`. Both were once expected to fail.
On real processes, `python -m benchmarks.slow_links --queue-ms 2000` is the nearest case.

## Cost

While the queues are deep, and for 30 s after, a worker that really is silent keeps its work for up to 7.5 s.

## What did not work

Two earlier attempts kept the eviction of one worker at a time:

- Not counting the failed try of a benched worker towards a storm changed no figure. The first storm comes before any set of workers has made a result.
- Also having no term end before that of the latest evicted worker helped with three, and cost steps with two, which is the likelier case. Those that return together are again evicted in turn.

These are the steps analysed of 750, and the longest gap, in single simulated runs of 150 s:

| Workers, and those that reach no peer | Before | With both attempts |
|---|---|---|
| 4, 2 | 741, 3 s | 705, 3.5 s |
| 6, 2 | 740, 3 s | |
| 6, 3 | 241, 48 s | 579, 18 s |
| 7, 3 | 398, 33 s | 555, 13 s |
| 8, 4 | 250, 69 s | 289, 63 s |
