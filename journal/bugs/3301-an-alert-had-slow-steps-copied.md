# 3301: An alert had slow steps copied over full links, and `close` timed out

State: fixed. Harm: promise.

## How it showed

`tests.promises.congested` broke "saved" in 3 of 4 runs, and in none of 4 on 0.6.0. `close` reached its 30 s with steps pending.
We first suspected the machine's load, and then TCP's shorter timeouts. But the recorded statuses showed no stall. After the kill every link stayed full, and only about half of its bytes were ranks' pieces.

## Cause

The ranks [hand a step over](../ledger.md#a-hang-on-four-buffers) once its analyses have spent 8 s on it, if another analysis has used its elements. That other one is meant to show that the links are not the cause.

An alert counted as such an analysis. The plan of memory assumes the worst case, in which the arrays are lent and the alert shares its equals' elements. In truth it was sent summaries, and committed at once.
So steps that took 8 s to arrive were copied to the standbys, and the window let further steps in for them.

The rule of bug 3183 did not prevent it, since a new epoch has no measurements of the links for its first 14 to 18 s. A run with that rule failed too.

## Fix

Only an analysis that asks for elements shows that they have arrived. The 8 s start again at its commit, so an equal that commits a moment later causes no copies.

| Full runs | "saved" kept | Longest `close` | Steps accepted of 25 |
|---|---|---|---|
| 0.6.0 | 4 of 4 | 21 to 28 s | 20 or 21 |
| Before | 1 of 5 | 23 to 30 s, the limit | 12 to 21 |
| After | 4 of 4 | 21 to 28 s | 20 or 21 |

The last four ran with added logging, at a load of about 35 on 32 cores. The earlier ones had loads of up to 190.
Starting the 8 s only at that commit was tried too. It failed two tests in `test_capacity.py`, and was dropped.

## What remains

- In one of the four runs, one analysis was 8 s behind the others after the kill, and one step was still copied.
- A closing rank has its pending steps copied, even over full links. The check's margin is as thin as in 0.6.0.
- Several earlier runs took a healthy worker for a slow one, and moved its ranks. None of the last four did, but the cause was not established.

## Test

`test_summaries_that_outrun_an_equals_elements_do_not_have_those_copied_over_slow_links` and `test_the_ranks_keep_a_step_that_came_slowly_until_one_pipeline_is_long_behind_another`. Both failed before.
