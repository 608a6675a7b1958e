# 5003: Replacement raises false results missed

State: open. Harm: wrong. Found by the tester `core`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

No fault. A recipe that replaces another just before a `redistribute` tells its reader `ResultsMissed: steps 0 to 47 are no longer retained`, though those steps were the old job's, and all are `ok` and still readable. A plain `for` loop or `so_far()` dies on it, although the ranks wait for the analysis.

**How it shows.** Whenever the leg ends after the replacement's job has been made and before it has started. 3 of 13 replacements in a soak with ordinary recipes; the case widens the moment with a model that takes 2 s to load. From LEADS.md (record).

**Cause.** `end_leg` withdraws the unstarted job and its attempt (scheduler/jobs/recipes.py, `_withdraw`), but leaves `first_run` (:412) and the segment's `unserved=False`. `_runs_before` (client/recipes/results.py) then takes that leg for one that was served and forgotten. The same leftover probably gives 4110's false `ResultsMissed` for recipes and dicts in short legs.

Script: `5003_replacement_raises_false_results_missed.py [control]`, with `core2_harness.py`.

## Fix

None has landed.

## Test

`tests/known/cases/core/replacement_raises_false_results_missed.py`, as an expected failure.
