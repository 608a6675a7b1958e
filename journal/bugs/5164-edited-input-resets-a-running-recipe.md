# 5164: A file that is edited for the next batch job changes and resets the running recipe

State: fixed. Harm: lost. Found by the tester `redistribution`, a model.

## How it showed

A recipe reads a gain from a file, in `analyses()` itself. The file is edited during the run, which changes nothing, until the ranks redistribute.
The sum then starts afresh and says so (8, 16, 24, 32, 800, 1600), and an analysis without state goes from 8 to 800, as `ok` and with no reason. Nobody has replaced the job.
campaigns.md says that no change of a file during a run resets the state, and simulations.md does not list this among the only ways in which analysts notice legs (G7, X3).
It repeated in 4 of 4 runs. The control, with the edit and no redistribution, passes.

If the file is away at that moment, the whole job is refused for the leg, alerts included. It stayed so after the file was back, until the next redistribution (20 steps).

## Cause

Each leg runs the recipe again, with the files as they are then (`_compile` in campaign/helper_tasks.py). The fix of 4106 covers only what the steps read. A dict's replay is compared with its first leg's meaning, and a recipe's is not.

## Fix

Rules 1 and 2 of [a job keeps its first build](../first-builds.md), which also has the cost, the designs that we dropped and what remains. The recipe gives what it would have given without the redistribution.

## Test

`test_a_recipe_keeps_what_it_read_and_drew_at_first` and the three tests after it, in `tests/cluster/client/test_rebuilt_jobs.py`.
