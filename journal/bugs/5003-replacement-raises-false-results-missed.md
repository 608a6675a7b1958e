# 5003: Replacement raises false results missed

State: fixed. Harm: wrong. Found by the tester `core`, a model.

## How it showed

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

No fault. A recipe that replaces another just before a `redistribute` tells its reader `ResultsMissed: steps 0 to 47 are no longer retained`, though those steps were the old job's, and all are `ok` and still readable. A plain `for` loop or `so_far()` dies on it, although the ranks wait for the analysis.

**How it shows.** Whenever the leg ends after the replacement's job has been made and before it has started. 3 of 13 replacements in a soak with ordinary recipes; the case widens the moment with a model that takes 2 s to load. From LEADS.md (record).

**Cause.** `end_leg` withdraws the unstarted job and its attempt (scheduler/jobs/recipes.py, `_withdraw`), but leaves `first_run` (:412) and the segment's `unserved=False`. `_runs_before` (client/recipes/results.py) then takes that leg for one that was served and forgotten. The same leftover probably gives 4110's false `ResultsMissed` for recipes and dicts in short legs.

Script: `5003_replacement_raises_false_results_missed.py [control]`, with `core2_harness.py`.

## Cause

The reader guessed from the history's segments which legs had been served and forgotten.

## Fix

Rules 1 and 3 of [one record for each job](../one-record-for-each-job.md): the span of a withdrawn replacement owes no step.

## Test

`test_a_replacement_that_was_loading_as_its_leg_ended_has_missed_no_results` in `tests/cluster/client/test_legs.py`.

## Cost

See the design's entry.
