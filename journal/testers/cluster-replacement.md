# Do analyses stay right when their cluster is replaced?

The tester of a cluster's replacement, a model, had about half an hour on four cores of a very busy machine. Two ranks ran as processes of their own, paced by the clock.
Each put a field, a static weight, and a block that is 1 at the step's number. Running sums, time averages, lags and weighted sums were compared with NumPy, for the steps that each value's `since` and `reason` and the skipped results name.

## What I found

- [7140](../bugs/7140-others-may-write-the-kept-recipes.md), fixed: a new cluster ran kept recipes whatever their file's owner and mode.
- [7141](../bugs/7141-recorder-outlives-a-run-on-a-new-cluster.md), fixed: a recorder never ended if the simulation closed before the new cluster had compiled its recipe.
- Ranks that close or redistribute before they have caught up do not hand in their held steps. Those stay `pending`, and the manual now says so.
- If a batch script keeps its directory and contact file but changes the job's name, its `submit` is refused, since the old job has come back. The error says what to do.

## What held

I saw no wrong value, and no step that counted twice. Each story ran once or twice.

- A kill, a SIGTERM and another kill, in three mixes: lent pieces of 4 MiB with two kept jobs; a solver that holds the GIL, in Fortran order; and two priorities with a redistribution every 40 steps.
  After each SIGTERM the saved state had the last accepted step.
- A frozen cluster that woke later, with the GIL, lent buffers and two priorities. Three kills in a row, while the ranks were catching up.
- Both holders killed four times in one run, between redistributions and around a replacement of the cluster. All workers ended under a living scheduler.
- Restarts with `follows` at checkpoints from before and after a replacement.
- A rollback that the paused recorder had not yet noted, followed by the death of the cluster or of both holders. The state went on from the right save, and took nothing of the abandoned run. Nor did a new run from step 0.
- Jobs that were cancelled, stopped or replaced by a dict just before a kill stayed away. One that was submitted to a stand-in came back. A refused replacement left the old recipe, and a pending one took over.
- A deleted directory, and another directory, gave fresh states.
- A pool's member went on twice after all of the pool's processes were killed, and a job that was cancelled meanwhile was cancelled there.

## What I did not try

A real loss of power, several machines, Slurm, C and Fortran, particles, captures, the dashboard, 0.7.0's stored files, and the old cases. I did not check that the weighted sums were made on the ranks.
