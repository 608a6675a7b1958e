# The operator's tools, tested at f548b603

The machine's load was between 7 and 80. Each find failed in at least 3 of 3 runs, and its control passed. The causes come from reading.

| Number | Harm | What |
|---|---|---|
| 5641 | stops | `watch` ends, and tables raise `KeyError`, at a run that lacks one of a recipe's analyses. |
| 5642 | hole | `watch --on-alert` misses an alert that a recipe has only from a later run on. |
| 5643 | hole | A run without a step turns recorded rows into `missed` ones, even after `--adopt`. |
| 5644 | promise | After `states/` is restored, `plan` says "starts afresh" of a state that goes on. |
| 5645 | promise | A paused recorder exits 0 after `stop`, with a whole run unrecorded. |

## Releases and installation

- Each of 0.4.0, 0.5.0, 0.6.0 and `b4ebbfcf` recorded 16 analyses. The new reader gave the old one's values, axes and units. Two restarts on other ranks then matched a run that never stopped, to a relative 1e-6. The lags of 0.4.0 warm up again, so one average lacks a step, and says so.
- The last three also resumed under Python 3.13.
- `job.save` and `capture.save` of all four resumed and opened.
- One campaign of 2,100 steps went through 0.4.0, 0.5.0, 0.6.0 and the new code. It had a rollback, and was thinned to 100 checkpoints. No value was wrong.
- All four releases' `run.py`, drift programs in four languages, `follow.py`, `guard.py` and `restarting.py` ran, and so did `train.py`. Their batch scripts, `beam.py` and `mesh.py` were not run.
- In fresh clones, `uv run --no-dev tailrace demo`, `pip install '.[tables]'` and `tailrace cluster` worked. So did the README's Python, with its block widened for two ranks.
- The demo accepted all 300 steps from a clone, a built wheel and a `git+file://` URL.

## Earlier suspicions

- The `KeyError` is true at a run (5641). At a leg the analysis was `failed`, and readers went on, in one try. Recordings were not affected.
- A run without a step does supersede rows (5643). After an empty run at step 0 they come back with the right restart.

## What held

- 17 random campaigns of five runs met killed and paused recorders, killed workers and schedulers, retirements, replacements, redistributions, full disks, a lack of inodes, cancels and stops. No state had a foreign step or an unnamed gap. Rows were lacking only after `cancel` or `stop`, and one capture after a `stop` at which the recorder exited 1.
- Seven endings and six restarts of one cluster kept its state, with the commands in different orders. So did five retirements of all workers before a run's last step.
- Each old release's living cluster refused the new commands. Its leftover contact file did no harm.
- A killed recorder caught up on 40 runs with all captures, and on 273 legs.
- Retiring workers outlasted a disk that was full for 80 s.
- States of a 64 MB field went through four decompositions at the planned limit, with two killed workers.
- In 18 histories of rollbacks, trials and mistaken starts, no restart took up a wrong run's steps.
- Five odd names of a directory worked, and the metrics followed a recipe whose alerts changed from run to run.

## Seen once, with no case

- After `cancel`, a recorder that is behind writes its rows but not the last checkpoint's states. It exits 0 with no warning. The manual says to save before you cancel.
- `watch` exits 0 if the cluster is stopped during a run. A test demands that, but commands.md reads as if it were 1.
- `watch` exits 1 if the recipe is refused for its first run.
- "Saved the states after step N" names no run. It came late, apparently for an abandoned run, as the rollback reached N.
- A recorder that is run again after its run has closed lets retiring workers go, and exits 1 a minute later, although it has saved everything.
- After an empty run between two checkpoints, the plan offers to adopt the state that it already uses.

## Not tried

Slurm, a stalled disk, `give-up` and states of gigabytes were not tried, and `status` only in passing. A read-only remount under the recorder failed, so that fault was not tested.
