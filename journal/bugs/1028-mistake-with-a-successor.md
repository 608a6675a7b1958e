# 1028: A mistaken run wins once another has followed it

State: fixed. Harm: wrong. Found by the tester of the campaigns' fixes.

## How it showed

A run forgot `first_step=10`, and the chain's next link went on from it. The right restart at 10 then took the mistaken run's state, with a warning in `reason`, although all passed `time=`.

The opposite mistake showed while the fix was made. A new phase counted from 0 on purpose, with a clock that went on. A restart within it, at the old phase's last step number, took the old phase's state.

## Cause

The two histories send the same messages until the restart's own first step, and the state was chosen before that. So a guess was made: a run with such a clock was a mistake, unless another had followed it.

## Fix

The guess is no longer final. As a run forms, `lineage` works out whom it would follow if every odd clock showed a mistake, and if none did. If those differ, the run has rivals, and each analysis gets a restore source for each of them.
The job starts, and its analyses with state hold their steps, as a replacement does. When the root reports the run's first time, the predecessor is the run whose clock leads nearest to it.
The guess stands if the run ends first, or its first time is not finite. No state is dropped from memory meanwhile. All of this is in the placement, so a new scheduler has it.

## Test

[A restart now names its parent, or has only one candidate](../stated-parents.md). This story has two, so without `follows` or `forget` it starts afresh, and says why.
`test_no_time_chooses_between_two_candidates` and `test_a_restart_follows_the_run_that_it_names_whatever_its_name_and_time` in `tests/unit/campaign/test_parents.py`.

Up to 0.7.0: `test_a_restarts_own_time_tells_a_mistaken_run_from_a_new_phase` in `tests/simulated/jobs/test_campaigns.py` has both histories, with and without a later link, a lost scheduler and a replacement.
The test after it has times that are NaN. `test_a_restart_passes_over_a_mistaken_run_that_another_has_followed` in `tests/unit/campaign/test_lineage.py` now gives the restart's time, since without it no answer is right.

## Cost

Only after such a run: the states are read at the first step and not before it, so a fast simulation may skip some steps, and a damaged file costs the first step. No stored format changes.

## What did not work

- Testing the clock of a run that another has followed was rejected on paper. A rollback within a new phase would then take the old phase's state.
- For times that are all NaN, the wait was first to end when the analysis was taken to hang. An analysis that waits for its state never is, so it waited for ever. The root now reports a blank clock.
