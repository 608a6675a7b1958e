# 1903: A run that closes while its ranks reach no worker is shown as aborted

State: fixed. Harm: wrong. Found by the fourth core tester, who saw it twice on real processes. The lead repeated it in the simulator.

## How it showed

The ranks had nothing pending, and closed while they were cut off from all workers. They could still reach the scheduler. After the cut had healed, the run was `aborted`, as "rank 1 vanished". No step was lost. After a cut of 5 s the run was `ended`.

## Cause

A rank gives its end marker only to its two holders, and leaves once its primary has been silent for 9 s. The workers later find its links closed, which is also all that a crash shows.

## Fix

A closed link shows a crash only if the rank's machine was answering until then. Otherwise the run is `unconfirmed`, and its reason says that it may be complete ([endings](../endings.md)).
The cluster still cannot know that such a run was closed, and commands treat it like an abort.

## Test

`test_ranks_with_nothing_pending_close_while_they_reach_only_the_scheduler` in `tests/simulated/recovery/test_clean_ends.py` expects `closed` after a cut of 5 s, and `unconfirmed` after one of 20 s.

## What did not work

Both ways were weighed on paper only. Waiting longer would move the limit, and hold up every `close` on a cluster that has lost power.
The scheduler could pass the marker on. That needs a new message and a second source of truth about a rank's end, and it would still miss a rank that reaches nobody.
