# 8033: The budget misjudges a path that has become longer, and clocks that differ

State: fixed. Harm: promise. Found by the reader of the journal, a model.

## How it showed

[The budget's design](../budget.md) admits both. A path that gets over 130 ms slower carries only about 0.8 MB in each round trip. With clocks that differ by over 0.1 s, the alert took 0.66 s for 0.28. Both are new since 0.7.0.

## Cause

A worker cannot tell a longer path from other workers' queue. It measures the path in lulls that all keep by the wall clock, and adds at most `LONGEST_ADDED_S` in case those do not coincide.

## Fix

Workers time their lulls by a clock of their own, which begins at the scheduler's time of day. Every seal carries that. Each heartbeat to a peer carries it, and a worker follows whichever is furthest ahead. So a lull may now measure any round trip up to 0.4 s.
With 200 ms added to a path of 100 MB/s, two workers took in 74 MB/s over the next seconds, where 0.8.0 took in 8. [The design](../one-control.md) has the runs.

The clock at first began at each machine's own time of day. If those differed and the workers flooded a hop from their very start, the queue grew before their clocks agreed, and heartbeats that waited in it could not then set them closely enough.
In the model, a chain of eight such workers kept a queue of 0.40 s, where 0.8.0 had 0.16 s. It is now under 0.08 s. No real run has shown it, either way.

## Test

`test_workers_fill_a_hop_that_has_become_much_longer` and `test_the_queue_stays_short_although_the_workers_clocks_differ` in `tests/unit/worker/test_path_budget.py`.
`test_workers_whose_clocks_differ_keep_the_same_lulls_before_their_first_heartbeat` is in `tests/unit/worker/test_store_shell.py`.

## Cost

A heartbeat between workers has 9 more bytes, and so has a seal. If the schedulers' clocks of two clusters that share a hop differ, each takes the other's queue for the path, up to 0.4 s. That was not measured.
