# 4508: Ensemble members are spliced

State: fixed. Harm: wrong. Found by the tester `leads`, a model.

[Ranks belong together by a launch id](../launch-ids.md) supersedes the fix below, which is deleted. Separate processes that nothing names form no run. Ranks within one process, or with the same stated id, are taken at their word.

## How it showed

Two simulations were spliced into one run, and 10 of 10 `ok` results were [2, 1]. That was so for an ensemble in one `mpiexec` without `comm`, for ranks started by `hand`, and for MPICH worlds of `spawn` that gave their `comm`.

## Cause

Nothing named them apart, and a run formed as soon as each number was there. Ranks that came later with the same numbers were taken for a second simulation that waits for its turn.

## Fix

A rank says whether its place is ambiguous: its launch has more processes than the simulation has ranks and it gives no `comm`, or MPICH has spawned it. Such ranks form no run until they are named.

Ranks for which neither a name nor a launcher vouches still form a run at once, but each says which process it is, and how old that is.

- **If two waiting processes claim one number, all those ranks are refused for good.** They used to be refused only while both were there, so the first two to exit could leave halves of two simulations behind. The lobbies and the ranks remember the refusal, so it outlasts a scheduler.
- **If a process claims a number of the open run, and existed before the run's first step, the run is aborted** (`scheduler/membership/splices.py`). Ranks that compute together cannot take a step before all of them exist. So a process that was started later is not one of theirs, and waits for its turn as before.
- **The newcomers are refused once a rank of that run has answered the abort.** If none can, the newcomers are the restart of a dead simulation, and get their run.

In the case `hand`, the run is now aborted before its first step, and all four ranks are told to set `TAILRACE_SIMULATION`.

## Test

`test_separate_processes_without_an_id_form_no_run_and_are_told_what_to_write` in `tests/simulated/recovery/test_launch_ids.py`, and `test_separate_processes_are_told_to_set_a_launch_id_and_then_form_a_run` in `tests/cluster/bridge/test_launch.py`.

Up to 0.7.0: `tests/simulated/recovery/test_splices.py`, `test_two_simulations_that_are_started_by_hand_together_are_refused_until_they_are_named` in `tests/cluster/bridge/test_launch.py`, and `test_part_of_a_launch_makes_no_run_unless_a_communicator_lists_it` in `test_communicators.py` beside it.

## Cost

A lone simulation that shares its launch with other programs, and gives no `comm`, needs a name.
Whoever starts one rank twice by mistake has to start all of them again. Before, it was enough to end the extra one.
A whole run is aborted too if a second unnamed simulation of its size comes from processes that are older than its first step, such as those of a pool.

## What did not work

- The first fix gave `hand` up, since refusing would be too late, and would hit a simulation that waits for its turn. But a run usually forms well before its first step, and a process' age tells the two apart.
- Grouping by parent, session, folder or environment was not built. They are equal in the tester's case, and differ within one simulation that is started from two terminals.
- Waiting for duplicates before a run forms was not built. Any wait is too short for some rank, and costs every single simulation its first steps.

## What cannot be told apart

Rank 0 of one simulation and rank 1 of another may put steps before either's other half has made its bridge. Until then, the cluster gets the very messages that one whole simulation would send, which must be served. So those results are `ok`, and mixed.
If the late halves' processes existed by that first step, the run is aborted as they join, and its reason says why. If they did not, or never join, everything looks like one simulation after another, and nothing is reported.
The only rule that excludes this is to refuse every simulation without a name or a launcher.

A new scheduler at first knew only when the run had formed, and missed a process that was started between that and the first step. The reviewer, a model, saw that this argument does not cover that. Workers now report when they last saw the run without a step (`test_a_new_scheduler_knows_a_rival_that_began_between_the_forming_and_the_first_step`).
If the first step falls into a time without a scheduler, they learn of it late. A second simulation that is started in that time then counts as a rival too.
