# 129: Healthy workers are evicted, and results stop for long

State: open. Harm: stops. Found by the developers of 0.5.0.

## How it showed

Healthy workers were evicted, once for no known cause. Results stopped for 34 s beside two workers that reached no peer, and for 116 s on links that carried three quarters of
what the ranks put. With two machines, the silence of the scheduler's stopped them for 20 s. See [the earlier account](../suspicion.md).

## Cause

Known only in part. On a full link a healthy worker looks silent, and each eviction moves a backlog through the same links. Two workers that reach no peer are tried in turn, which looks like such a storm.

## Fix

None. This round did not reach it, and those figures are from 0.5.0.

## Test

None. `python -m benchmarks.slow_links --queue-ms 2000` is the nearest case. It needs minutes, and the evictions come by chance.
