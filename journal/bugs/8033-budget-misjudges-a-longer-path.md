# 8033: The budget misjudges a path that has become longer, and clocks that differ

State: open. Harm: promise. Found by the reader of the journal, a model.

## How it showed

[The budget's design](../budget.md) admits both. A path that gets over 130 ms slower carries only about 0.8 MB in each round trip. With clocks that differ by over 0.1 s, the alert took 0.66 s for 0.28. Both are new since 0.7.0.

## Cause

A worker cannot tell a longer path from other workers' queue. It measures the path in lulls that all keep by the wall clock, and adds at most `LONGEST_ADDED_S` in case those do not coincide.

## Fix

None was tried. TCP's own round trip under load might serve instead.

## Test

`test_workers_fill_a_hop_that_has_become_much_longer` and `test_the_queue_stays_short_although_the_workers_clocks_differ` in `tests/unit/worker/test_path_budget.py` are expected failures. The first uses 4% of its hop, and the second queues 156 ms.
