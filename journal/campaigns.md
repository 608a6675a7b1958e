# How analyses outlive a run

A restarted simulation used to find its job gone, its PCA empty and the overlap counted twice. Three questions had to be settled.
The alternatives below were reasoned about, and not built.

## How does a keeper learn of a checkpoint in time?

A snapshot is only a longer lease on the state that two workers hold anyway, so it copies nothing. But a worker drops a state as soon
as the ledger shows a later one, so the mark must arrive first.

| Path of the mark | Trouble |
|---|---|
| In each rank's standing, through the tally to the ledger | A piece leaves without the GIL, and the standing needs it. The next step can be committed before the mark is known. |
| A message of its own, on a skipped step too | It needs its own second copy and its own resending. |
| **In rank 0's stamp, which names the last two checkpoints** | None. A state is replaced only by a step whose stamp the keeper has. |

The keeper notes checkpoints in its `Head`, which every record, tally, ledger and placement already carries. So recovery needed no
change. The price is that a skipped checkpoint is saved only after the next accepted step.

## When are two analyses the same?

This was the first answer. [A state's identity](state-identity.md) tells how it failed, and what replaced it.

A hash of the compiled tasks changes with the decomposition, and with any release of Dask. A hash of the recipe's source would reset
the PCA whenever a threshold beside it changed. Names alone would resume a changed analysis silently.

The digest is of the expressions behind the analysis' scans. Fields keep chunk borders in many private places, and listing the
harmless ones would go stale with each new field. So the recipe is traced a second time as if one rank held everything, which leaves
no borders to ignore. A test checks 41 definitions for distinct digests that are equal in another process and decomposition.

The first POD failed this scheme honestly: its basis was stored in tiles of each chunk, so the shape of its state changed with the
ranks, and it was refused. Its state is now indexed by feature.

## Who moves the state?

Stores never unpickle, and the scheduler carries no bulk data. So an errand, a process forked like an executor, compiles a recipe,
cuts an old state anew, or writes files. It asks its own store for everything, which lets the simulator run it.

Errands follow from the placement and the ledger alone, so a fault just starts them again. A resumed state gets no second copy, since
any worker can cut it again from the snapshot. Old states lie with the new run's rank of the same number, so the ordinary exchange of
copies keeps them on two workers.

Keeping "the last two checkpoints" by time alone would let a run with a forgotten `first_step` erase a campaign within minutes. Each
run therefore records the run that it follows, and both results and states are chosen along that chain.

One bug came from matching by name: `--keep` took an earlier, unrelated job of the same name for its own, and recorded its runs. The
directory now holds the job's id.

## What the first version got wrong

Sixty seeded campaigns passed at once, and the next hundred and sixty found two faults, both in replacement. A job that was replaced
before it had used a step never handed its origin on. And a checkpoint between the old job's last step and the new one's first was noted
by neither, so a rollback to it left steps out. A new lane now notes every checkpoint that its first stamp names.

A run's `first_step` seemed to say where it restarts. But ranks that outlive their cluster form a new run under their old `first_step`,
which read as a rollback over the whole run. Such a run now counts from the step that it has come to.

Compiled programs first stayed in the job's document. For a POD, an exact PCA and an alert on 4,096 ranks they took 20 MB, or 3.9 MB
compressed, for each of 256 workers. The compiling worker now sends them to the keepers, as a client does. Tracing a second time and
naming the state added 1.6 s to that job's 13.5 s of compiling.

A batch job that is killed just after a checkpoint can have saved the states, and not yet recorded the rows. That left a silent hole. Having
the save wait for the recorder would not close it, since the simulation restarts at its checkpoint anyway, and the states would be lost
as well. So the save goes first, and the next recorder marks the rows as `missed`.
