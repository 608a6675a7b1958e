# A chain of Slurm jobs

The first script was tested against stand-ins for Slurm's commands, which did what its author expected of Slurm. A real Slurm with
several `slurmd` on one machine showed otherwise, and the tests now use that.

## The next link is queued last

A link used to queue its successor first, with `afterany`, since a killed job cannot do it. So `scancel` started the next link, and a requeued link
queued a second one. Both ran, and overwrote one checkpoint.

| Way | Why not |
|---|---|
| Queue first, and cancel the successor on SIGTERM. | A link that is cancelled while it waits after a requeue runs no trap. |
| Queue first, and have the successor ask how its predecessor ended. | `squeue` forgets a job after five minutes, and `sacct` needs accounting. |
| One job that requeues itself. | Some sites forbid it, and no link is ever `COMPLETED`. |

These three were reasoned about, not built. Queueing last needs no memory: a link that is cancelled or requeued never gets there. A job that loses
its first node is requeued. At the time limit the trap does it, and `Reason=TimeLimit` tells that SIGTERM from a cancel's.
A comment on each link covers what is left, such as a second `sbatch` of the same campaign.

## Whose node may be lost

`--no-kill` on the job is not enough. A job cannot go on without the node of its batch script, which is the first, and that was an analysis node. Now the
simulation has the first node, since the link cannot go on without that one anyway. The scheduler and the recorder could have stayed with the
script, and would then never need a restart. But they would take CPU time from ranks, so they are steps on an analysis node, and start again on the next.

Slurm 22.05 does not end such a job under `--no-kill`: it drops the script's node like any other, and the job idles until its time limit with
nobody to queue a successor. So a step on an analysis node looks for that node in the allocation, and has the job requeued.

## Signals

`srun` kills its tasks outright on SIGTERM, which is how the old script stopped the ranks. Every signal now goes through `scancel`.
At the time limit `srun` gets SIGTERM from Slurm too, and logs "forcing job termination". That looked fatal, and is not: ranks
that took 3 s over their checkpoint finished it. What ends them early is the batch script's exit, so the script waits.

A simulation that stops at a warning exits with 0, like one that has finished. Without `B:` the warning never reaches the script, and users
set `--signal` as their simulation's manual says. So one small step listens for it, whichever form was used.
