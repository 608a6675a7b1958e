# The standby rebuilds what it can compute

It goes on from [large-state-path.md](large-state-path.md), and supersedes that entry's last design.

## Problem

The time average was nearly half of `benchmarks.target`. For each field that the ranks sent, it sent the standby a field and a half: the step, and a
quarter of a mean of twice the size. It had to become far cheaper, stay exactly as safe, and reserve no more memory.

Unless it says otherwise, a figure is the workers' CPU time in ms for one step of 307 MB, with two workers, the ranks and the analyst on four cores.
The machine's other 28 cores were busy, with loads of 20 to 100, and repeats differ by a fifth. The store had no huge pages. Every answer was right.

```
python -m benchmarks.target --ranks 64 --workers 2 --heavy 0 --processes 2 --steps 12 --warm 9 --period 0.6 --jobs average
```

## The roofline

An accepted step must survive a worker's death *and* whatever then becomes of the simulation. An average's state depends on every element of every step.
So each accepted step's bytes must reach a second worker, or a newer state must, and that is larger. **The floor is one field a step.**

| For one piece of 4.8 MB | ms |
|---|---|
| Sending it to another worker and receiving it, with tags, by `perf` | 2.5 to 3.0 |
| The update in place, which reads two steps and reads and writes the mean | 0.61 to 0.97 |
| A sum of the mean after that | 0.28 to 0.36 |
| Both in one scan | 0.80, against 0.89 apart |
| Computing a mean from an older one and four steps | 1.5 to 2.0 |
| Sending that mean of 9.6 MB in place of this | 5 to 6 |

So the floor is about 3.7 ms a piece, or 1.9 s for a machine of the target, and two thirds of that is the one copy.

## Options

| Option | Fields sent | Verdict |
|---|---|---|
| Copy the state every k steps, while the ranks keep the steps between | 3 / k | It alone goes below the floor, and only by being less safe. If a worker and then the simulation die, accepted steps are gone from the state. Holding `accepted` back for k steps mends that, but delays every job's verdicts, and a rank of 48 MB has four buffers. A published mean could then also rest on steps that no state has. Not built again: `b0f3ed6` did. |
| Parity across workers | 1 | It saves memory and no traffic, since every byte must still leave its worker. Not built. |
| A log of eight steps | 1.25 | A state grows from 4.5 fields to 6.5, so the plan gets worse. |
| The standby does every update too | 1 | It needs no log, but both workers then write a new mean on every step. By the table that is about what the half field costs. It is what complex and integer means now do. |
| No cached mean: each reader replays the log | 1.5 | Reading the older mean and one to four steps took 0.92, 1.16, 1.35 and 1.67 ms, against 1.27 for the update and the sum. It gains nothing, and a larger state would lose much. |
| Averaging the sum, in place of summing the average | 0 | It would make the benchmark's job vanish, and help no job that needs the field. An edited recipe would also find no mean to go on from. Not built. |
| **The standby rebuilds the saved mean from the log** | 1 | Chosen. |

## The rule

A new blob may travel as a *recipe*: a small pickle, and the names of blobs that the standby holds. An executor there computes it straight into a buffer of its store.
The standby stores and confirms the state only then. So a recipe is only an encoding on one link, and commits, failovers, snapshots and peeks never see one.
If the executor has not answered in a second, or there is none, the standby asks for the whole state, as it always did for a missing blob.

We first planned to confirm at once and rebuild later. Every reader of a state would then have had to understand recipes, and a slow executor would have let them nest without bound.

An executor also rebuilds while it waits for a loan of memory. That loan may wait for a commit, which waits for the blob. We found this by reading.
A pipeline with analysts' code sends no recipes, since one long task on the standby would hold up the commit.

## What each change gained

The load changed from run to run, and the ranks' CPU time, which none of this touches, moved with it. So the tables also give the workers' time as a multiple of the ranks'. Old and new ran in turns.

| Change | Before, ms | After, ms | Before, by ranks | After, by ranks |
|---|---|---|---|---|
| A worker's states in one message, and a plain pickler (`c11e2b11`). It has 256 ranks of 16 kB. | 303, 244, 363 | 224, 371, 282 | 1.68, 1.58, 1.70 | 1.47, 1.53, 1.47 |
| Recipes (`a2b93383`), switched off and on | 594, 793, 634 | 693, 706, 639 | 4.18, 4.33, 4.26 | 3.67, 3.68, 3.85 |
| The update in the scan, and light tasks (`eac6182f`). Others' changes of ten minutes lie between too. | 732, 609, 738 | 691, 574, 675 | 3.54, 3.83, 3.64 | 3.26, 3.66, 3.43 |
| All of this, and the new links and kernels, against 0.7.0 | 886, 790, 1,057 | 691, 574, 675 | 3.63, 3.53, 3.86 | 3.26, 3.66, 3.43 |

**In plain milliseconds, these runs do not show that recipes gain.** They do by the ranks' time and by the table of the roofline, and they send a third fewer bytes for certain.
The executors take about 55 ms more, and the stores about 50 less. A quiet host has yet to confirm the gain. The last row cannot go by ranks, since those became cheaper too.

Receiving the field costs about 215 ms of each figure, by one run of `--jobs total` on each version. So the average itself fell from between 570 and 830 ms to between 360 and 480, and the floor is about 240.
The workers' memory fell from 5.6 GB to 5.0, and the result came in 185 to 238 ms against 273 to 438. Complex means were not timed.

The scan's share of its row is mostly Python: by `perf`, the engine's fell from 93 to 36 ms. Its kernels did not get measurably faster with the average as the only job.

## Under faults

88 seeds of the simulator's average, with logs and recipes, gave right means through faults and restarts, and asked for a whole state 273 times.
In two runs of real processes, executors were killed or paused for 1.4 s at random, and then a worker was killed. A real mean, a complex one and a window kept every bit of `evaluate`'s.

## What failed

- **Deposits through a writable window** in place of `pwrite`. With small pages, changing the protection twice cost 12 ms a step and the copy 14, against 32. That was within the noise, and would have made the store's memory writable
  in analysts' processes. Only rebuilding uses such a window.
- **Logs for complex and integer steps, and for chunks under 1 MiB.** They were built, and halve the traffic without recipes. But each state that a recipe keeps with a checkpoint then has its log.
  By the plan's formulas, two checkpoints would reserve 39 fields in place of 33. Recipes give complex and integer means more for no memory. Small chunks still send three fields.
- **We guessed that the stores' Python for states mattered.** With 128 small ranks it was 5% of theirs. The cost was in waking: each rank's state left by itself, and woke three processes.
  In the executor, 40% of the time went to the pickler for analysts' code.
- **We guessed that the executor's Python was slow because the kernel empties the caches.** Mostly it was the limit on a turn's bytes. Taking a view or recalling a state counted as work, so each rank took five rounds.

## What is left

- Commits still go pipeline by pipeline. With ten jobs they took 2.5% of a store's Python, and those of one flush already share a write, so we built no list of them.
- The one copy is the largest part, and only cheaper links can lower it. Huge pages in the store would help most.
- The primary still writes each saved mean twice, into its own memory and then into the store's. That is about 35 ms of the step above.
- Two large states of one field each send the step. The standby could share it.
- The plan covers an executor's cached value only up to what a step renews. So a state of many times its step has a log of two. A field for the cache in `AnalysisSpec` would allow a log of twice that ratio.
