# 5324: Mistaken runs push the true state out of memory

State: fixed. Harm: lost. Found by the lead, a model, among the manual's known issues.

Superseded: [a marked state is no longer pushed out](../places-for-states.md). The tests are in `tests/unit/campaign/test_side_states.py`. The rest describes 0.7.0.

## How it showed

Without `--keep` or `save`, several runs forget `first_step`, and come at least as far as the true one. Its states are then gone.

## Cause

Memory has room for three states outside the latest run's ancestry, and among runs that came equally far the latest win (`side_states`). No bounded room can hold the states of any number of such runs.

## Fix

A run that has forgotten `first_step` counts from 0, but its time goes on. So the state from whose time it goes on now keeps a place, however many such runs there are and however far they come (`side_states._forgotten_origins`).

That holds among runs of one name ([5715](5715-spin-up-pushes-a-member-out.md)), if each mistaken run has read the true checkpoint. Four that each go on from the one before still push it out.

**No fix is possible for that chain in three places.** Five runs count from 0, and each goes on from the time of the last. The true one may be any of the first four, with phases before it that were meant to count from 0. The calls are the same.

**No fix is possible without times.** Let six runs without times, names or a directory each put steps 0 to 19. Any one of the first five may be the true one, with trials before it and mistakes after it. The five stories have the same calls, and each needs another state.
The workers' memory is bounded, so some number of runs exceeds any room. Starting afresh with a state to adopt needs that state too, and refusing the next run would stop whoever merely repeats a simulation. A directory keeps them all.

## Test

`test_runs_that_forget_their_first_step_get_only_the_places_that_are_left` in `tests/unit/campaign/test_side_states.py`, and `test_a_state_outlasts_many_runs_that_forget_their_first_step` in `tests/cluster/campaign/test_coverage.py`.

Up to 0.7.0: `test_the_times_keep_the_true_state_through_any_number_of_longer_mistakes` in `tests/unit/campaign/test_lineage.py`. The original story has no times, and stays an expected failure.
So does the chain, in `test_so_do_runs_that_each_go_on_from_the_time_of_the_last`.
On real processes: `test_a_state_outlasts_many_runs_that_forget_their_first_step` in `tests/cluster/campaign/test_coverage.py`.

## Cost

Unnamed members of a scan that go on from a spin-up's time, all with the same times ([5803](5803-spin-up-pushes-an-unnamed-member-out.md)), make the same calls, so the spin-up's state takes one of their places.

## What did not work

Giving the last place to the oldest run cured the original story, but only moved the loss to others ([5714](5714-first-try-pushes-the-true-state-out.md)). It was undone.

We built two ways to follow the chain back in `_forgotten_origins`. Each kept the first run's state, and passed the tests of 5714 and 5715. Keeping both ends of the chain lost the second run's, which is production after a spin-up. Keeping the nearest and then the oldest lost the third's.
Both of those stories resume today, so neither way was kept. A fourth place would raise the memory that every job reserves, and fail at five mistakes.
