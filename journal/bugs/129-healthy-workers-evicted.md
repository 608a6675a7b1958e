# 129: Healthy workers are evicted, and results stop for long

State: partly fixed. Harm: stops. Found by the developers of 0.5.0.

## How it showed

Healthy workers were evicted, once for no known cause. Results stopped for 34 s beside two workers that reached no peer, and for 116 s on links that carried three quarters of
what the ranks put. With two machines, the silence of the scheduler's stopped them for 20 s. See [the earlier account](../suspicion.md).

## Cause

Known only in part. On a full link a healthy worker looks silent, and each eviction moves a backlog through the same links.

Workers that reach no peer were evicted one at a time. With three of them, the first one's term had ended before the last was found, so the cluster seldom ran without them all.

## Fix

Workers that reach no peer are now benched together, and stay out until they reach the others. See [1522](1522-healthy-workers-benched-for-two-cut-ones.md).

**What remains** is the evictions on full links, for which nothing was changed. We could not bring them about again with small pieces. With 6 workers on links that carried three quarters of the need, and queues of 0.3 s or 2 s, no worker was evicted
in four runs of 70 s, two of them before the fix of 1522. With 8 workers on 12 Mbit/s, one of which was killed, there was one eviction before it and none after, in one run each. The cases of 0.5.0 were not run again at their full size.

## Test

`test_results_go_on_beside_workers_that_reach_no_peer` in `tests/simulated/recovery/test_benching.py`, which was expected to fail with three.
For what remains, `test_links_that_are_too_full_for_the_heartbeats_evict_nobody` in that file is expected to fail. It delays all that workers send each other by 2.5 s.
On real processes, `python -m benchmarks.slow_links --queue-ms 2000` is the nearest case. It needs minutes, and the evictions come by chance.

## Cost

As for 1522.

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
