# 8033: The budget misjudges a path that has become longer, and clocks that differ

State: partly fixed. Harm: promise. Found by the reader of the journal, a model.

## How it showed

[The budget's design](../budget.md) admits both. A path that gets over 130 ms slower carries only about 0.8 MB in each round trip. With clocks that differ by over 0.1 s, the alert took 0.66 s for 0.28. Both are new since 0.7.0.

## Cause

A worker cannot tell a longer path from other workers' queue. It measures the path in lulls that all keep by the wall clock, and adds at most `LONGEST_ADDED_S` in case those do not coincide.

## Fix

Workers time their lulls by a clock of their own, which begins at the machine's time of day. Each heartbeat to a peer carries it, and a worker follows whichever is furthest ahead. So a lull may now measure any round trip up to 0.4 s.
With 200 ms added to a path of 100 MB/s, two workers took in 74 MB/s over the next seconds, where 0.8.0 took in 8. [The design](../one-control.md) has the runs.

**One case is left, and is worse than before.** If workers whose machines' clocks differ flood a hop from their very start, the queue can grow before their clocks agree, and heartbeats that wait in it cannot then set them closely enough.
In the model, a chain of eight such workers keeps a queue of 0.40 s until the link is next idle, where 0.8.0 had 0.16 s with skewed clocks. No real run has shown it.

## Test

`test_workers_fill_a_hop_that_has_become_much_longer` and `test_the_queue_stays_short_although_the_workers_clocks_differ` in `tests/unit/worker/test_path_budget.py`. The second passes if the workers exchange heartbeats for 4 s before the flood, and is expected to fail if they do not.
`test_workers_that_started_at_any_time_keep_the_same_lulls_before_their_first_heartbeat` is in `tests/unit/worker/test_store_shell.py`.

## Cost

A heartbeat between workers has 9 more bytes. If the clocks of two clusters that share a hop differ, each takes the other's queue for the path, up to 0.4 s. That was not measured.
