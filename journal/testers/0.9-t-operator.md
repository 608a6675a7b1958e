# Upgrades, installation and pools before the release

A model tested these for an hour on four cores, from `ceb5a862` on, with the product's own programs as separate processes.

## Finds

| Bug | Harm | What showed | Runs |
|---|---|---|---|
| [11100](../bugs/10600-a-cut-off-machine-stays-home.md) | lost | In a pool of two machines with room, a member's home was cut off, and the time limit then saved nothing. | 5 of 5 |
| [11101](../bugs/10600-a-cut-off-machine-stays-home.md) | lost | The same on three machines with room, if the ranks were cut off together with the other worker. | 5 of 5 |
| [11103](../bugs/11103-a-restarted-pool-retires-the-last-workers.md) | stops | In a full pool, `tailrace pool` was killed, and started again after 13 s. It retired a member's last workers and started none, so every later step was skipped. 0.8.0 has it too. | 5 of 5 with one worker a member, and 5 of 11 with two |
| [11102](../bugs/11102-upgrade-steps-omit-the-kept-recipes.md) | promise | No page said that a new cluster leaves out the recipes that 0.8.0 has kept. | 2 of 2 |

The first three passed without their triggers.

## Upgrades

- **Recordings and states.** Each of `cf99cc8`, `7ae73ce`, `082635d1`, `b4ebbfcf`, `fb377968`, `ba52b9fb` and `c074f04e` recorded 19 to 41 analyses. The new reader gave the old one's rows and captures exactly.
  Two restarts, the second on other ranks, then matched an unbroken run to 1e-4. The last two releases were tried again at `8d3913c7`.
- **What differed is harmless.** The lags of 0.4.0 warm up again. A capture's `since` begins at the restart, from directories before 0.8.0. One mode of a sketch keeps the sign that 0.5.0 gave it. A PCA's `error` of about 1e-10 differs in its digits.
- **From Python.** `job.save`, `capture.save` and pickled results of 0.4.0 to 0.8.0 resumed, opened and loaded.
- **A scan of 0.8.0** gave the same table. A new pool served its stored recipe, and both members went on from their states, one of them after a killed pool.
- **Examples.** The manual's tests passed on the README, pages and examples of 0.8.0, which includes its scan under Slurm and one chain of jobs. Older releases' examples are the same files, apart from three.
  Of those, the older `CMakeLists.txt` and both older `restarting.py` work. The older batch scripts were not run, since the upgrade steps replace them. `restart.c` and `restart.f90` counted each step once.
- **Two versions together.** Ranks, workers and commands name both versions, in either direction. A scheduler refuses to start beside a living one of the other version. A recorder of 0.8.0 refuses a directory of format 8, and changes no byte of it.
  A new pool that took over a living member of 0.8.0 left it alone, and `tailrace stop` ended its processes.

## Installation

The demo accepted every step from a fresh clone with the README's command, from a wheel on Python 3.11, from a `git+file://` URL on 3.12, and from the source archive on 3.13.

## Pools

Each member kept a count and a sum of its steps. Each accepted step had to have its row, and to be in a saved state at the kill. Each of these ran once or twice.

- **Slurm.** On three nodes, members that flooded, hung or held the GIL met time limits, `scancel`, a lost node, cancels and restarts. The top job lacked only the steps that had been promised to it before its cancel (116).
  A lower job whose backlog was longer than Slurm's `KillWait` was saved only as far as it had come.
- **Hung members** kept their places, and the status said for what. A cancel of the hung job saved its states, and freed a place in 3 s.
- **10602.** A worker that was retiring behind a cut outlasted two SIGTERMs, and every step was saved once the cut healed. A state without a directory came whole through twelve quick moves of a member with one worker.
- **10551.** A member that flooded and held the GIL cost its top job no step while the links fell to 100 and 20 Mbit/s. The delay of its steps was not measured.
- **Pauses** of 13 s, of one machine or of all, stalled no member.
- **The fix of 11103** held in three restarts, with one worker a member and with two. No step was skipped, and a time limit then saved all.
- **The fix of 11100 and 11101** held with the time limit reaching either side first, also 1 s into the cut. It held with a solver that holds the GIL, with a second cut after the first had healed, and with SIGTERM to the serving machine's `tailrace pool`.

## Leads

- A member goes on behind a cut, crashes, and is launched again on the other side within 2 s. Its home then leaves before the last state is saved, and a time limit loses that state. All rows and the last checkpoint were on disk. That showed in two of two runs, and not without the new launch.
- Such a new launch waits until the cut heals, even if the old run had closed and was saved.
- If members already wait when three machines join, the first two can take them all. A fourth member then waited for minutes beside three free places, in two of two allocations.
- A pool's `status` says only "its cluster does not answer" of a member of another version, and calls it `running` after it has closed.
- A recorder that is started again, and reaches its job just after the run has closed, saves everything and then waits for the next run.
- Not tried: a stalled shared folder, full disks, racks, and the ADIOS2 engine across an upgrade.
