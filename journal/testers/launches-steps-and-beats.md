# Launch ids, stated steps and the engine's beat

The tester of launches, a model that wrote none of this code, tried these three rules on real processes.

## What it found

| Bug | What | State |
|---|---|---|
| [6323](../bugs/6323-output-before-the-first-is-regular.md) | A code that counts its outputs from each restart lost a run's steps from its states. | Fixed. |
| [6321](../bugs/6321-simulations-inherit-one-launch.md) | Simulations that inherit one launcher's id can be spliced. The manual said that they form no run. | The manual is corrected. |
| [6320](../bugs/6320-threads-get-several-launch-ids.md) | Threads that opened their bridges at once got several launch ids. | Fixed. |
| [6322](../bugs/6322-rival-ranks-are-not-told-what-to-set.md) | Rival ranks were not told what to set. | Fixed. |

## What held

- **Stated steps.** Three MPI ranks had a tenth or more of their puts refused, and tried again or went on. They used redistributions, particles, `every`, static arrays, `buffer`, `wants` and staging, and restarted once by `follows`.
  In half of the chains a worker or the scheduler was killed, or a worker paused. Every `ok` value equalled NumPy's in 52 chains in Python, 8 in C and 6 in Fortran.
- **Launches.** Ranks were started by hand, by three kinds of `multiprocessing`, by two builds of MPICH, by MPMD and with split communicators. Under a real Slurm they were started by `srun`, `--multi-prog` and a heterogeneous job.
  Where two simulations started together, a different rank of each was late. Only the cases of 6321 were mixed.
- **`bridge.id`.** It served restarts from before and after a change of cluster, also as rank 1 had stored it.
- **Lingering ranks.** Paused ranks of the same name held the cluster until they were given up, as the manual says. Once they woke, they disturbed neither the restart nor the one after it.
- **Release 0.7.0.** Its manual's Python examples, tutorial and shell sessions ran unchanged, as did its simulations in four languages, its analyses, and its Slurm script through requeues and lost nodes.
- **The engine.** Of 20 random chains of four short runs on one beat, with stops and crashes, 18 had the sum of an unbroken run.
  In the other two, a restart stopped at the very step at which the run before it had crashed. The next restart then had two candidates, started afresh and said how to go on. The manual now says so.

## A wrong lead

A recorder seemed to miss a restart's last steps after the lingering ranks had woken. It did so without them too: the script had `--until stopped`, which ends it with the first run.

## Not tried

Open MPI, Intel MPI, containers, a second machine, and the engine with real openPMD or WarpX. No requeue by Slurm itself left ranks behind, so the lingering ranks were those of `mpiexec`.
