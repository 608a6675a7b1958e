# 5758: A dict's scan over a set of names fails after a redistribution

State: fixed. Harm: lost. Found by the tester `borders`, a model.

## How it showed

B1, X4, U1. No fault. A dict's scan keeps `{name: totals[name] + ... for name in NAMES}`, where `NAMES` is a set of eight strings. After a redistribution to the same blocks, its accepted steps are `failed` with "has built something else than at first", and the advice is about files and random numbers.
The entry of 5621 admits this from reading, but is marked as fixed, and the README does not name it.
It showed in 2 of 2 runs. The control, with a list, passes. It is a regression from b4ebbfcf, which gives 0, 8, 24, 48. It fails on f548b603 too.

## Cause

From reading: only a `map`'s results are digested by their keys (`call_and_digest`, campaign/identity/meanings.py). A scan's come in the set's order, which differs between processes.

## Fix

The reading was right. A scan's outputs are now digested by their keys too, and a replay gives them their first order. So it does to an initial state that a function makes.

A sum or a stack over a set of names still fails in later legs, which we confirmed with two hash seeds. Its tasks do differ, and a stack in another order is another value. The manual says to sort the set. No fix was tried.

## Test

[An analyst's code is now traced once for each run](../traced-once.md).
`test_the_order_of_sets_in_the_analysts_process_changes_no_meaning` in `tests/unit/campaign/test_transcripts.py`.

Up to 0.7.0: `test_the_order_of_sets_in_the_analysts_process_changes_no_meaning` in `tests/unit/campaign/test_transcripts.py` now has two such scans.
The rest is an expected failure in `test_nor_does_it_matter_to_a_sum_or_a_stack_over_a_set`, whose control has equal seeds.

## The fix in 0.8.0

The sections above describe 0.7.0. Later legs keep the first tasks, whatever order the set had. See [traced once](../traced-once.md).
The test is `test_the_order_of_sets_in_the_analysts_process_changes_no_meaning` in `tests/unit/campaign/test_transcripts.py`.
