# Which run a restart follows

Superseded by [stated-parents.md](stated-parents.md), except for `adopt` and the limits within which a time goes on.

## The problem

Two members of a scan took turns under one recipe. The restart of the first got the second's state, and averaged 50.5 for 1, although both had names and times.
Version 0.6.0 always chose some parent, as a rule the latest run, and had grown tests of the clocks for the cases in which that was wrong.
They tried to tell from a run's own times whether it had been a mistake. [313](bugs/313-restart-follows-mistaken-run.md) and [1863](bugs/1863-backup-from-after-a-failed-run.md) were the histories in which no choice is right.

## The decision

Runs are no longer judged. Each tree of runs offers a candidate, and the restart's name, steps, grid and first time rule candidates out. Unless exactly one is left, the restart is an orphan.
`adopt` makes that cheap to mend, so there is no reason left to guess.

| Question | Chosen | Rejected, on paper |
|---|---|---|
| Which names count? | Only `TAILRACE_SIMULATION`. | A launcher's id. Ports and process numbers repeat by chance, and a batch job's id is shared by a mistake and its correction. |
| What does another name mean? | Nothing, unless the restart's own has been seen before. | Another simulation. The manual had told users to make a name up for each launch. |
| When do times contradict? | More than one time step back, or more than 20 ahead, by the longest known step. | The old limit of 4. It chose among runs, but now it would reset a sole state whenever the time step grows fivefold. The 20 is a judgement, and was not measured on real codes. |
| Two runs are both possible. | One wins only if its pace leads exactly to the first time, and the other's misses by a quarter step. | The nearer one. Two adaptive runs differ by noise. |
| A run was passed over once. | It stays a candidate, unless the analyst chose against it by `adopt` or by restoring a copy. | Dropping it, as 0.6.0 did. In a scan every member is passed over all the time. |
| An orphan's earlier rows | Hidden. | Showing the latest run's, which is the same guess again. |

## The cost

Even a sole candidate can be contradicted, so every restart now waits for its first time. Reading the state only then would have put the disk into the first step.
So the workers read and cut it beforehand, as they did, and hold it until the scheduler confirms it. The first step of an analysis with state or lags waits for that exchange, and so for a scheduler.

On a busy machine, two chains of eight runs of 40 steps skipped nothing at 5 ms or 50 ms a step, as in 0.6.0. At 1 ms the four restarts skipped 0, 0, 7 and 12 steps, and 0.6.0's skipped 0, 0, 1 and 5.

The code is no shorter. The 451 lines of `lineage.py` became 202, beside 267 in three new modules, which also hold the names, the restored copies and the spare states of other simulations.

## `adopt`

The adopted state is signed anew with the present definition, and begins a line of its own in the adopting run. Changing the saved entry instead would have taken it from the old definition.
Nothing records that an adoption has happened. It is over once the analysis has any later state before the first step, so the option can stay in a script after the state has been thinned out.
A state that does not fit refuses the job, since starting afresh is just what the analyst has asked not to do.

## What is still inferred

A run that is not known to have reached the first step gives way to one that has. If its cluster was killed just after a checkpoint, it may have reached it after all.
That matters only where another run without a name of its own has the same steps and times. Treating every killed run as a candidate would orphan the commonest case, a forgotten `first_step` that is stopped with `scancel`.

## A trial or a rollback

A run reaches step 40. Another goes back to 10, and is known up to 20. A restart at 40 may return from a trial ([4218](bugs/4218-a-trial-displaces-production.md)), or follow a rollback whose later steps went unrecorded ([5121](bugs/5121-rollback-is-taken-for-a-trial.md), 310).
The calls are the same. Each earlier fix chose one side, and so made the other wrong. Whether the second run had closed turned out to decide nothing, and is no longer recorded.

Now a rollback supersedes a run only as far as it is known to have come. Beyond that, an earlier run that reached the step, or has a later checkpoint, is its rival. Names and times decide as between any candidates, and otherwise the restart is an orphan.
A rollback in which the recipe had no job is still followed. Its states are those from before the two parted, so they are right either way.

The reason at first offered only the state nearest to the step, which is the blown-up one. Once it offered both, adopting the rollback's did nothing, since the rival's later state made that option count as spent. Both are mended.

That costs an `adopt` after an unnamed trial. It costs one too if a rollback's cluster is killed between a checkpoint and its save, before it has passed the abandoned run.

Going on from the state at which the two runs parted would keep more than starting afresh. It needs a second kind of link between runs, in the states and in the recording, and was not built.
A trial that comes further than a killed production run is known to have come is still followed. That looks like any ordinary restart with one unrecorded batch job after it.

## Wrong guesses

- The scheduler was to notice a restored copy by comparing the directory with the last saved run. A save between the reading and the comparison made an ordinary rollback look like one. The order to compile now carries the run.
- Taking the latest descendant of a named run looked natural. It gives A's restart the states of B, if B has branched off from A.
