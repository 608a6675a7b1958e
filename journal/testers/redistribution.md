# Redistribution, with other features and with faults

By the tester `redistribution`, a model, on `32bd8e5d`, in 25 minutes on four busy cores. Workers, schedulers and recorders were separate processes. The ranks were bridges in the script's process.

It found bugs 5161 to 5168. None needs a node's fault. A changed copy of the code served only to find the cause of 5168.

## What held

- 58 analyses, each in a dict and in a recipe, gave the same values, statuses, times, shifts and `since` through four random redistributions as without any. They had several blocks on a rank, empty ranks, particles, a moving window, static arrays, windows, PCAs and partial states. Another such run reached my time limit before its comparison.
- Twelve of those at a time also did so in four runs with a fault near each border: a worker or the scheduler was killed or paused.
- Five runs of about 130 steps had ranks that seldom waited, three jobs of random priority, slow analyses, captures, a stream, a steering value and a recorder. Four had faults, 16 in all. Each reader got each step once, each accepted step was used, and the recording had the live statuses. Only 5168 showed. Over half of the steps were skipped, since the cores were overloaded.
- Restarts found their states from a checkpoint in a leg without a program, on a skipped step, 70 legs back, after a rollback, after empty legs, and after a forgotten `first_step` with 12 legs.
- So did a save and resume between legs, and a replacement at a border. Clashing blocks could be mended by another call. Windows fill afresh after skipped steps at a border.

## The leads

- A lag with a static array that changes is right now.
- `copy.copy` does end a dict (5167), and an edited file does change a running recipe (5164).
- An idle client's `job.runs()` lists one leg of three, until it reads results or captures. I saw that once, and gave it no number.

## Not followed up

- If one rank calls `redistribute` twice before a step, later steps are skipped, also after the next redistribution. The manual does not say that the counts must be equal.
- A recipe's analysis that is absent for one leg, since the recipe looks at the blocks, loses its state. That is like 5163.
- A derivative of values for each block subtracts two decompositions if they have as many blocks.
- 5161 may also strike at a replacement, and 5168 at a quick restart.
- Not tried: network cuts, tight memory, C, Fortran and the engine, and replacing the whole cluster at a border.
