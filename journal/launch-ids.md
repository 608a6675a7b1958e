# Ranks belong together by a launch id

This supersedes the fixes of [119](bugs/119-two-simulations-in-one-run.md) and [4508](bugs/4508-ensemble-members-are-spliced.md).

## The problem

Release 0.7.0 served ranks that nothing named as soon as each number was there. It then weighed the ages of later processes, to guess whether that had been a mistake.
That guess had three bugs of its own (5442, 5446, 5546), and two halves that put a step before their rivals came were still mixed.
A name also replaced the launcher's id (6009), and of nested launchers only the first in a table counted (6012).

## The rule

A cohort's key is the name, the launch id and the communicator's first process. The id is the one given, or else the launchers', or else the name, or else the rank's own process.
The claimants, their ages, the contests and one kind of message are deleted.

| Option | Verdict |
|---|---|
| `Bridge()` raises if several ranks have no id, as the study proposed. | No. The tutorial and notebooks hold all ranks in one process, and named ranks worked before. |
| `wait_for_analysis` raises for separate processes. | No. A process that has opened one of two bridges may open the other later. Only a timer could call that a mistake. The cluster gives the reason with the line to write, and rank 0 logs it after the usual 2 s. |
| The id of a PBS or LSF job counts, as in 0.7.0. | No. Every simulation in the job has it, so it is the same guess as having none. |
| A launch with fewer processes than there are ranks gives its id. | No, as before. All that is started from `srun --pty bash` would share it. |

## Nested launchers

A process inherits the variables of the launcher that started its own, and nothing in them says which is the inner one.

| Option | Verdict |
|---|---|
| The first match in a better order. | No order is right: `srun` and `mpiexec` each start the other. |
| The nearest ancestor that is a launcher's daemon, by its name. | Rejected on paper. We have never seen the daemons of Flux, PALS or `jsrun`. With a wrong name the search would go on to the outer launcher, and mix two simulations. |
| The launcher whose variables appear last, going down the ancestors. | Rejected on paper. MPICH over ssh hands the outer variables to remote ranks together with its own, but not to local ones, so they would disagree. |
| All ids that are present. | It never mixes, but splits the commonest case. Under Slurm, Open MPI 4.1.6 and 5 gave the rank on `mpirun`'s own node no step, and the other the step of the daemons. |
| **All ids, except a Slurm step that only carries an MPI launcher's daemons.** | Chosen. The step counts if its task had the MPI launcher's variables from its start, which `/proc` shows. What else we get wrong splits a launch, and the ranks are told. |

Under a real Slurm 22.05, two launches each had one id of their own for: MPICH and both Open MPIs by `srun`, `srun` within each of those three, and MPICH within `srun`.
All other pairs are tested with imitated variables only. Intel MPI was not run again.

One pair stays blind: `srun` within an MPI launcher, where a container hides Slurm's task from the rank. The steps of one outer launch then share its id, unless `srun` serves PMIx.

A launcher that tells no size (`prterun`, `mpiexec -pmi-port`) used to rely on the contests. Now a process whose number is at least the simulation's size proves that the launch holds more, and such ranks need a name or a `comm`.

## The run's id

`Bridge.id` is the random name of rank 0's bridge, which runs already stored as `launch`. A hash of the launch id would be known to all ranks at once, but a name or a given id can serve many starts.
Waiting for rank 0's would hold the simulation up while there is no cluster. So the other ranks give a fixed text until the run forms. It is not empty, since an empty `follows` lets the cluster choose a run.

In C the three names have a struct of their own. In `tailrace_options`, a program that sets its three fields one by one would have passed stray pointers.

## Cost

Processes without an id are each a cohort. With 16,384 of them, the first version cost the scheduler 0.27 s in every tick of 0.1 s. Such a cohort now rests until the next news or reminder, and a tick takes 4 ms.
Sorting and answering them all still takes 0.7 s, and the answers are repeated every 3 s. These are CPU times of one run on a busy machine.
