# The tester `memory`

A model had 30 minutes and three cores for the fixes of planned limits, particles and generators. It tested 46e0d5ce.

## Finds

- 5521: after a move, a function with noise that works in place is applied twice.
- 5522: noise that is drawn for several steps at a time repeats after a move.
- 5523: after a crash, two analyses of one random sample see different samples.
- 5524: a lower job's selection of particles makes a higher alert skip every step.
- 5525: Dask's transform and `nanvar` in `map` fail every step at the planned limit.
- 5526: with `buffer_bytes` set, every rare burst of particles is skipped.
- 5527: the transform of a long line of awkward length fails every step at the planned limit.
- 5528: a second hung reader of particles is never suspended, and its equals skip every step.

## What held

- Four new stories of `tests.promises.planned_limit` took 67% to 85% of their limits.
- Thirteen other jobs ran at their planned limits, with at most 81% of them. Among them were gradients and weighted means of windows, medians, `unwrap`, `groupby` and fields of bytes.
- Beside a hung job that had shared pieces with a closed stream, the largest job that was taken on was the same before and after a takeover. That was one run, and a weak one: the hung job was not suspended at the takeover, and the workers reached only 44%.
- Twenty-two jobs of particles ran with a step of nearly a full room. None failed. In the eight that were sampled, workers stayed under half their limit. Four priorities with two readers each were taken on.
- With one hung reader of particles, its equals got every step after its suspension, through a killed worker in one run and three redistributions in another.
- Eleven analyses with generators went through a join, a kill and a redistribution without a failed step or repeated noise. They had lags, windows, broadcasts, `spawn` and `random.Random`.
- Two seeded calls gave 400 different numbers each through 20 submits of particle jobs, a takeover, a join, a pause and two redistributions. Until the pause they followed their seed exactly.

## Earlier leads

- Dask's functions in `map` exceed their estimates: confirmed, as 5525.
- A tiny job passes its limit after a takeover: not seen. Two took 76% and 79%, but neither had the sparse matrix.

## Not tried

- Saves and `--replace` at the planned limit, and particles beside a field job that takes most of the memory.
- Partitions, killed ranks, and particles from C.
- A rank's real memory against `buffer_bytes`.
- `put` counts only its CPU time. With busy cores, puts of particles took up to 0.68 s. That was not followed up.
- The first stretch of each selection never reads the clock, so very many small selections might overrun `put_timeout`.
- A restart gives a seeded scan the first run's noise again. The manual says so, but K4 says "as if never stopped".
