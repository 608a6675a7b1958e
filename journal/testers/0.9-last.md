# The last fixes before 0.9.0

A model that had written none of them tried these fixes for half an hour, on four cores of a busy machine. It changed no source. A case ran once unless a count is given.

## One regression

[11650](../bugs/11650-a-tool-asks-about-its-own-output.md): after the fix of 11402, a step that ran `mv`, `ln -sf` or `rm -f` on its own outputs could lose its state at a restart. That showed in six of six runs. It did not show in 0.8.0, at `ceb5a862`, or with Python's own calls. It is fixed, and the case now passes.

## Two costs

**The fix of [8009](../bugs/8009-a-stall-loses-checkpoints.md) costs steps where checkpoints come about as fast as they can be saved.** Its entry foresees that. A recorded job had a quick sum, and an analysis with a large state. These are its skipped steps.

| The large analysis | Checkpoints | Room on the rank | At `ceb5a862` | Now |
|---|---|---|---|---|
| 64 MiB, with one stall of 3 s | Every step, 0.15 s apart | 32 steps | 8, 0 and 0 of 130 | 27, 20 and 30 |
| 32 MiB, always 1.5 times too slow | Every step, 0.1 s apart | 16 steps | 99 of 200 | 105 |
| 32 MiB, always 3 times too slow | Every second step, 0.2 s apart | The default | 50 of 150 | 50 |

In the first row the last result came 2 to 6 s later than before. The workers' memory was about the same in all rows.

**A rank of the engine that dies just before a pause holds the others until the run is aborted.** That took about 6 s in two of two runs, and at `ceb5a862` they did not wait. It is within `FirstWait`, as the manual says.

## What held

- **The engine (11054, 11006).** With three drifting ranks and two pauses, every output was analysed with the right value, and the early rank waited only for the drift. An analysis of one rank's element, one of every fourth step, and a worker's death at the pause gave the right results too. A rank's early exit or the scheduler's death held nobody for over 1.3 s. A `stop` that was true only on the last step before a pause sent one signal.
- **Reads (11402).** Thirty analyses used SciPy, pandas, h5py, temporary folders or shell tools. After the fix of 11650, 29 went on from states of 0.8.0 through two restarts. The other lists a folder that had changed, and rightly started afresh.
- **openPMD in HDF5 (11403).** Sixteen ways to store or name a series read as at `ceb5a862`. They include padded names, `%E`, compression, constants and an empty species. A series of 300 small iterations took 5 to 6 s, against 4 s before.
- **11010.** Its case passes. The fixes of 11206 and 11251 were only read, and I saw no fault in them.

## Changed tests

These verdicts come from reading.

| The change | As strict? |
|---|---|
| `test_reads.py` in `0a6c5be8` | Stricter. Two expected failures are now tests, each call must succeed, and there are more cases. |
| The judges of `mixed` in `b39d8c3e` | Stricter. The steps at risk are a subset of the old ones and count only in their own run, and some passing dict must have a value. |
| The other tests in `b39d8c3e` | As strict or stricter. The bound in `test_grants.py` falls from 0.505 to 0.475 s. The helper of `test_catching_up.py` still ends both workers, and no assertion is gone. |
| `4c065684` | It changes only the journal. |

## Leads

- The cost of 8009 on a slow disk, and for an alert in another job, was not measured.
- The engine was not tried under Open MPI, with a paused rank, or with a brief `stop` across a failover.
- A state whose reads have changed can give way to an older one that had not noted those reads. The reason then says that the analysis "has none" after the later step, and does not name the changed file. I saw that once, before the fix of 11650.
