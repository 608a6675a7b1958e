# 5341: A step whose particles fit nowhere is accepted, and then fails

State: fixed. Harm: lost. Found by the model that listed the promises. The manual had stated it as a limit.

## How it showed

A step with more particles than a rank or a worker had room for was `accepted` on every rank, and `failed` for its readers. So was each step that lagged to it.
The brief says that every contracted analysis uses an accepted chunk, and that overload skips whole steps.

## Cause

A step had its verdict before any rank had put it, and only `put` knows how many particles there are.

## Fix

Such a step is admitted only provisionally, until all its particles have room. Otherwise it is skipped, on every rank and for the whole priority. See [provisional steps](../provisional-steps.md).
The steps that a rank gives up for a higher priority, and those that wait for a hung analysis, are skipped in the same way.

## Test

`test_a_step_that_can_never_fit_is_skipped_whole_and_names_the_rank_and_the_limit` and the four tests after it, in `tests/simulated/jobs/test_excess.py`. All fail without the fix.
On real processes, `test_a_step_beyond_one_ranks_limit_is_skipped_by_all_ranks_and_analyses` in `tests/cluster/bridge/test_particles.py`.
The simulator's scenario `particles` no longer excuses a failed step.

## Cost and what did not work

Both are in [provisional steps](../provisional-steps.md).
