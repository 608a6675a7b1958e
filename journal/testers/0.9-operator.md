# Time limits, campaigns, upgrades and pools

A model tested these for 45 minutes on four cores, at `cb506f52`, with the product's own commands as separate processes.
Entry s of each sum was the tag of the run whose step s it had. Every recorded row was compared with the ranks' verdicts, its `since` and its named gaps.

## Finds

None of the three takes a fault, and each passes without its trigger.

| Bug | Harm | What showed | Runs |
|---|---|---|---|
| 10102 | lost | At a time limit, a pool whose machines get SIGTERM 0.2 s apart starts workers after its signal. Its members accept steps until the kill, and over 60 of them were in no saved state. | 5 of 5 |
| 10100 | lost | If new workers join after SIGTERM, a growing capture stays short under its whole name. A recorder that stays saves every later capture without its `after` steps. | 5 of 5 for each |
| 10101 | lost | A folder is renamed between two runs of one cluster, and the simulation starts before the recorder. A rollback then starts afresh. With `--replace`, the state drops the run's first steps, or the recorder exits with 0 and has saved no state. | 5 of 5, 2 of 2 and 5 of 5 |

## What held

- **Chains of clusters.** Eight simulations outlived 49 allocations. Those ended by SIGTERM in any order, also with a short grace or beside the next allocation, by a kill, by a pause with and without `give-up`, and by the loss of their addresses. The scheduler and the recorder were inside or outside. No step counted twice, no gap was unnamed, and no orderly end lost an accepted step. Only the `missed` rows of 8954 showed.
- **Campaigns.** Nine had 76 runs between them, each with one contact file. They had backups, restores, renames, rollbacks, edits, a room of 1 MB, killed workers and schedulers, and SIGTERM during `submit --replace`. Every value had exactly the steps that it said, of the right runs. Each restart from the last checkpoint that a killed recorder had called saved was exact.
- **Upgrades.** Each of `cf99cc8`, `7ae73ce`, `082635d1`, `b4ebbfcf`, `fb377968`, `ba52b9fb` and `c074f04e` recorded 12 or 15 analyses, with a rollback. The new reader gave the old one's rows, before and after two restarts on other ranks. The resumed values matched an unbroken run to 1e-4. The lags of 0.4.0 warm up again, and say so.
- **Older directories with a past.** The last three also wrote directories with a name, legs and a killed rollback, and 0.8.0 with two replaced clusters. Four restarts from each had the right steps and gaps.
- **Pools.** Three scans on three machines had cancels and restarts, most of them with a fault just after: a killed scheduler, recorder, worker or machine, a pause, or SIGTERM to one machine. No analysed step was missing from a state. Nor did a hung analysis cost the others a step at a cancel, during its run, after it or in the next one.
- Three more scans met time limits, some just after a cancel or with a restart. Only 10102 showed.
- A recorder that had had SIGTERM stayed through redistributions that took 6 s, and saved the other analyses' states beside a hung one.

## Leads

- SIGTERM to every `tailrace pool` alone, as under `docker stop`, reaches no worker or recorder. So a later kill should lose the steps since the last checkpoint. That is from reading.
- A pool's pause between two starts of one role doubles up to 30 s, and ordinary changes of a job count as starts. After several changes and killed recorders, one member skipped steps for 27 s.
- `cancel_job` finds its job by name. One that is paused with its machine before that could cancel the job's successor. That is from reading.
- A recorder said "The directory has no state of 'third'" for checkpoints at which every step was being skipped.
- `cp` of a folder in place of a rename should meet 10101 too, and the command's own error advises `--replace` there.
- Not tried: members that flood, 10102 under a real Slurm, full disks, particles, and `--adopt`.
