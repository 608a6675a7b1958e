# 129: Healthy workers are evicted, and results stop for long

State: open. Harm: stops. Found by the developers of 0.5.0.

## How it showed

Healthy workers were evicted, once for no known cause. Results stopped for 34 s beside two workers that reached no peer, and for 116 s on links that carried three quarters of
what the ranks put. With two machines, the silence of the scheduler's stopped them for 20 s. See [the earlier account](../suspicion.md).

## Cause

Known only in part. On a full link a healthy worker looks silent, and each eviction moves a backlog through the same links.

Workers that reach no peer are evicted one at a time. With three of them, the first one's term has ended before the last is found, so the cluster seldom runs without them all. That looks like a storm, and the longer timeouts make each try slower.

## Fix

None. The figures above are from 0.5.0, and the full links were not measured again. Stop the workers that reach no peer.
In the simulator two such workers no longer stop the results, but three do. These are the steps analysed of 750, and the longest gap, in single runs of 150 s:

| Workers, and those that reach no peer | Today | With both attempts below |
|---|---|---|
| 4, 2 | 741, 3 s | 705, 3.5 s |
| 6, 2 | 740, 3 s | |
| 6, 3 | 241, 48 s | 579, 18 s |
| 7, 3 | 398, 33 s | 555, 13 s |
| 8, 4 | 250, 69 s | 289, 63 s |

## Test

`test_results_go_on_beside_workers_that_reach_no_peer` in `tests/simulated/recovery/test_benching.py` is expected to fail with three.
For full links, `python -m benchmarks.slow_links --queue-ms 2000` is the nearest case. It needs minutes, and the evictions come by chance.

## What did not work

- Not counting the failed try of a benched worker towards a storm changed no figure. The first storm comes before any set of workers has made a result.
- Also having no term end before that of the latest evicted worker helped with three, and cost steps with two, which is the likelier case. Those that return together are again evicted in turn.

Trying one benched worker at a time, and only after an epoch has worked, is the next thing to try.
