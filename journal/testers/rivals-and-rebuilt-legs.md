# The tester `campaigns` on rivals and first builds

I read two changes: which run a restart follows (5121, 4218), and a job's first build (5162 to 5164, 5167). I tried both on real processes, with one rank and no load.

## Finds

Each repeats, and its control passes. The causes come from reading.

| Number | What | On b4ebbfcf |
|---|---|---|
| 5561 | A new time step in an unrecorded batch job brings the blown-up state back. | The same. |
| 5562 | After one undecided restart, each later one starts afresh too. | It passes. |
| 5563 | A run that puts no step makes the next restart start afresh. | It goes on with a gap. |
| 5564 | A leg takes up an edited file that a module of `import_on_workers` reads at import. | The same. |
| 5565 | A second restart from an unrecorded checkpoint follows a trial. | The same. |
| 5566 | A lag reaches across a leg in which its analysis has failed. | A recipe warms up, and a dict is wrong in another way. |

## What held

Each of these ran once.

- Four campaigns under `--keep` had the recipe's file edited or removed, a redistribution, and then a restart. One also had its scheduler killed. States went on if the file had been put back. They started afresh if it, a helper or a data file had changed, unless they had a `version`.
- Two runs replayed a recipe of 19 analyses, because of the clock or an edit. They had memory maps, caches, enums, named tuples, seeded generators and imports inside functions. No value was wrong.
- Six runs changed the number of blocks, with a replacement, an empty first leg, a large table or a `map`, and then a second run on the same cluster. A replacement and a new run took the edit up.
- Five recorded campaigns had a failed leg, and then a restart inside or after it. One lost a worker and the scheduler. The waiting states came back, apart from 5566.
- An `--adopt` that stayed in the script did nothing at an undecided restart after a trial.

## Smaller things

- The changelog says to give a trial another `TAILRACE_SIMULATION`. If production has no name, its restart still starts afresh. The manual says to name both.
- A replayed recipe that sets an environment variable, which its `map` reads, says that the variable "changed during the run". Its value was the same.
- Once a recipe is replayed for any cause, a `map` with unseeded random numbers fails. The manual allows that, but first-builds.md says that they are drawn again.
- In one run with a checkpoint at every step and no pause, one in the middle had no saved state. The restart named the gap. With 1.5 s between steps it had one.

## Not tried

I did not try rebuilt compiled modules, particles or captures under a replay, rivals that redistribute, or rivals without a directory. Nor did I try the lead about a moving axis' rounded spacing.
