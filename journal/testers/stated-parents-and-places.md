# Stated parents, names, places and new clocks

The restart tester, a model, tried the rules of [stated-parents.md](../stated-parents.md), [places-for-states.md](../places-for-states.md) and [new-clocks.md](../new-clocks.md) on real processes.
It found [6360](../bugs/6360-a-legs-id-names-no-run.md) and [6361](../bugs/6361-rows-are-hidden-in-silence.md), and no wrong value.

## What held

- Four random campaigns under `--keep` had 84 runs, each restart with `follows`. They had names, forks, rollbacks, one to three ranks, redistributions at the first and last step, runs without a step,
  and killed ranks, workers, schedulers and recorders. Sums and averages agreed with NumPy, and each name showed the right rows.
- 120 random campaigns of up to ten runs had no directory, and mixed restarts with and without `follows`, `forget`, `save`, replacements and times that go back. Every value without a stated gap was right from its `since`.
  Four campaigns started afresh where the model expected no doubt. In each a run had followed another name's, which made that one a candidate too.
- Ten runs had five times that go back each, beside redistributions, a killed worker and a restarted scheduler. Four kinds of average had the right value, `since` and `reason`.
- The way back from a blow-up worked with `forget` during the rollback. It also worked with `forget` before it and `--adopt` left in the script, which the manual now describes.
- Six members forked from one spin-up, three of them while the recorder was dead. All resumed on the next cluster.
- Ranks outlived a killed cluster, and their `bridge.id` served a restart on either side of the gap.
- A marked checkpoint in memory outlasted 270 runs from step 0 of another name.
- Directories of 0.4.0, 0.6.0 and 0.7.0 with a rollback resumed after `forget`. So did one of 0.7.0 with two names and a stray time, without it.

## What the manual had wrong

- It said that an open run cannot be forgotten. Only a cluster refuses that. A directory cannot tell the run from one whose cluster was killed, and nothing undoes a `forget`.
- It said that names never hide each other's rows. A member that follows a spin-up at an earlier checkpoint hides the spin-up's later rows, unless `simulation=` asks for them.

## Costs that the rules allow

- Without a directory, each rollback over a mark leaves one place taken. In a chain that passed `follows` and always went back by one mark, the fifth such restart found no state.
- With large states and a chain that marks nothing, one step of a run that forgot its `first_step` pushed out the chain's last state. The one place stayed with the restart before, so the corrected run had a gap.
- If the recorder is dead for a whole batch job, the next one's `follows` is unknown, and it starts afresh. Without `follows` it would go on with a gap.
- A run without a step that follows another name's run still makes that one a candidate for its own name.
- From the 33rd run on, a new table of a job raises `ResultsMissed`, though all the missing rows are superseded. So it did in 0.7.0. `job.latest()` still works.

## Not tried

C, Fortran, the engine, Slurm, the dashboard, PCA, particles and captures. Bug 6002 was tried only by the redistributions above.
