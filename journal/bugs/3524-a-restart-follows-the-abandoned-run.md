# 3524: With uneven time steps, a restart follows the run that a rollback had abandoned

State: fixed. Harm: wrong. Found by `tests.promises.kept`, with the seed 710020.

## How it showed

One run put steps 10 to 79. The next went back to step 10, and put steps up to 34. A third restarted from that run's checkpoint at step 30. Their time steps were uneven, and the same in all runs.
The third took up the abandoned run's state, and gave a sum of 20,465 for 465, as `ok` and with no `reason`. In the check's recording the abandoned rows came back, and the right ones were hidden.

## Cause

One exact fit of the restart's first time rules out every run that would need another time step (`parents.choose`). The true parent's last time step was known, and the next differed from it.
Of the abandoned run only times far apart were known, and their mean pace led exactly to that first time.

## Fix

A pace decides between two runs only if both have even time steps, or if the one that fits is known to have had another time at the checkpoint. Otherwise the later run of a rollback stands, and two unrelated runs decide nothing.

A review found that this first fix still ruled out an uneven run whose own time at the checkpoint was forgotten. That happens without checkpoint marks, or at a checkpoint older than the run's last two that has no state.
A miss now counts against a run only if its time there is known, or its steps are even.

## Cost

We drew random stories of two runs, with four kinds of uneven clock, and passed them through `lineage`. Each cell has the wrong parents with the first fix, and then with the second.

| The restart | No marks, of 624 | Marks but no states, of 616 | States with times, of 760 |
|---|---|---|---|
| Follows a rollback that repeats the old times | 43, 0 | 50, 0 | 0, 0 |
| Follows a rollback with half the time step | 0, 0 | 3, 0 | 0, 0 |
| Returns to the run that such a rollback abandoned | 516, 568 | 426, 475 | 486, 486 |
| Returns to the true run, after one whose `first_step` was a checkpoint too early | 505, 555 | 193, 250 | 495, 495 |
| The same, one step too early | 555, 605 | 472, 526 | 518, 518 |
| Follows one of two unnamed members of a scan, one with half the time step | 2, 2 | 0, 0 | 0, 0 |
| The same, with time steps of the same size | 59, 59 | 4, 2 | 2, 2 |

So the second fix mends the plain rollback, which is the common story, and makes a return to an earlier run wrong in up to 9% more of the stories. About 7% more of the scans with marks but no states become orphans.
With uneven steps, the times mostly could not show such a return before either. That is a limit, which the manual states, and a name in `TAILRACE_SIMULATION` avoids it.
With even clocks no rollback went wrong, and no story with states did. Without states, even clocks missed 16 to 69% of the returns.

## What did not work

- Never believing a mean pace would have followed a run with a mistaken `first_step`, once the true run had forgotten its time at that checkpoint. It was rejected on paper, and a test now holds that case.
- Asking only whether the run that misses is uneven failed for one of 20 random clocks. The few times that were kept of it happened to lie on a line. That can still happen to both runs at once, if their time steps take very few values.

## Test

[A restart now names its parent, or has only one candidate](../stated-parents.md). This story has two, so without `follows` or `forget` it starts afresh, and says why.
`test_no_time_chooses_between_two_candidates` and `test_a_restart_follows_the_run_that_it_names_whatever_its_name_and_time` in `tests/unit/campaign/test_parents.py`.

Up to 0.7.0: `test_a_rollback_that_repeats_uneven_times_is_followed_however_the_abandoned_mean_pace_fits` in `tests/unit/campaign/test_lineage.py`. Nine of its 20 clocks failed before.
The second fix has `test_an_uneven_rollback_is_followed_though_its_time_at_the_checkpoint_is_forgotten`.
