# Three testers of 0.8.0

Three models tested `c074f04e` for about 50 minutes each, on real processes and a busy machine. They found bugs 9001 to 9003, 9101 to 9110 and 9201 to 9217, which have [entries of their own](../bugs/INDEX.md).
These are their own accounts of what held, and of their leads. The scripts that they name were not kept, except for the cases of open bugs in `tests/known`.

## The core, by a record of requests

### What I ran

I found no loss of an accepted step within the promises, no step that counted twice, no wrong value and no split verdict.

- **17 soaks** (`soak.py`, `judge.py`), on 2 to 4 machines in network namespaces, with each rank a process, three recipes of three priorities and a `--keep` recorder.
  They had 866 faults and operations (redistributions and closes count; about 180 were kills of executors), 84 runs, 82 redistributions, 46,138 puts, 14,141 steps accepted by all ranks, and 132,880 checked values.
  Beside those ran 94 streams, 91 dicts, 44 replacements, 62 captures and 12 peeks with state. The slowest put took 0.042 s.
  - **Faults:** kills, pauses and cuts (both ways, one way, TCP only, pairs) of workers, machines, schedulers, ranks, the recorder and the analyst; SIGTERM of one worker, of all, and of the scheduler; new schedulers; killed simulations that restart from a mark.
  - **Combinations:** two or three silences at once; an operation amid a silence; a hung, full, failing or slow log, on one machine or all, with a crash or a silence; a machine that is away for several legs and runs, and then another's crash; `--lost-timeout 3`; a second simulation that waits; slow analyses with backlogs; particles; 6 MB steps on 400 Mbit/s.
- **Saves under faults** (`resume.py`): a fresh cluster restarted from 28 checkpoints that two soaks' recorders had called saved. All 56 values were exact.
- **Replaced clusters** (`swap.py`): one whole run with 7 replacements under a living simulation (SIGTERM, kill, pause, with redistributions). No step counted twice, and every gap was named. After SIGTERM no accepted step was lacking. Seed 1 stopped at 9002, after 5 replacements, and its final check never ran.
- **Data that lies still** (`attic.py`): a hung backlog with a lag and a static array, a finished dict's results and captures, and a stream's last steps went through 30 faults and runs. All were right.
- **Promises checked:** B1 to B3, G1 to G3, G7, G8, F5, F7, S4, S8 (not its times), X3, T1, T4, R2 to R4, P1, P3, K1, K2, K4, O4, O7, O10, W1, W3, L3, L7.
  **Not checked:** B4's memory, B5 to B8, G4, G5, racks, damaged bytes, and the delays of F1 and O1. I did not test the judge with spoilt records.
- **Flags that are no new bugs:**
  - `WRONG` in seeds 7 and 11 follows from 9001. The judge saw no row of the unserved run, and so kept rolled-back steps. The product names the gap. In `chain`, which I checked by hand, the difference is constant.
  - Lags of over 1 MiB warm up at each leg and run (8024). One step failed after kills of its executor (F4).
  - Five peeks were refused, or ended with their run. I took those for peeks made while the lending job had no program, and did not trace each.
  - Seed 13 stayed `recovering` for 70 s while my cores were full and the host's load was over 60. Its demoted executors crawled. I did not repeat that on idle cores.

### Leads

1. Seed 13's stall, on idle cores: two machines of two workers, replacements, and a machine's crash just after another's return.
2. While a recipe works off the run before, its stateless alert is blind too, for up to 64 steps of the slowest sibling (9001's cause). A hang does the same until it is noticed, and failovers seem to put that off: in `attic.py` seed 2, three short runs had no rows.
3. By reading: with a second simulation waiting, a cut of over 5 s around *one* machine of ranks aborts the living run (`scheduler/membership/silent_ranks.py`, `given_up`). So does one while the run forms. guarantees.md has a row for each outcome. I left that cut out of the soak with a rival.
4. An analyst who is cut off from one machine alone got the alert 15 s late, across a redistribution (seed 14). The scheduler was on that machine.
5. A hung mount on the scheduler's machine alone holds up every failover, though the stand-ins could write. Read only.
6. 9002 with one machine, and with `--rack`.
7. A dict that is submitted as the ranks redistribute begins with the reason "starts afresh, since it has no state from before step 876" (seed 17). Its values were right.

## Clients and connectors

### What I ran, and what held

Each find showed at least twice, and each control exited 0.

- **12 random runs of particles,** three ranks as processes, with my own checker (`particle_faults.py SEED`, not a case). They had two jobs, filters, `top`, `track`, `rows`, percentiles, histograms, a lag, `apply(state=)`, captures of tables and steering. Ten also had a stream and peeks with state. The faults were killed and paused workers and killed schedulers, and eight runs had redistributions. Two had up to 500,000 rows a rank, one of them with a tight `put_timeout` and `buffer_bytes`. No value was wrong, missing, doubled or out of order, and steering never went back. They led to 9104, 9106 and 9108.
- **About 190 expressions on particles** against NumPy, through `evaluate`: only differences at overflows, zero weights and in the rounding of integers near 2**60.
- **34 expressions as sharded streams, captures and saved captures,** on two odd decompositions with mixed layouts: all right.
- **`apply` with inputs kept in a state, work arrays and states changed in place,** under lags, windows and captures: all right. Wrong types fail the step.
- **Fortran,** 18 kinds of argument (pointers to components, polymorphic arrays, vector subscripts, negative strides): all right. gfortran 12 itself crashes while it compiles `tailrace_put(..., z%im)`.
- **`replay`** with time slices, windows and bursts of particles that fit: right. **Peeks** with another weight, initial state or `where` are refused.

### Leads that I had no time for

- 9104 without a submit: `budget_of` runs the same search for running jobs, so a new placement might crash every scheduler and get a job cancelled (8027). Three tries on overloaded cores did not show it. All my tracebacks came from a submit.
- 9108 with fields that really stop fitting after a redistribution: by reading, the job that loads last is cut, whatever its priority. In my one try everything still fitted.
- The engine: a `time` that only a rank other than 0 puts is silently replaced by the step's number, so a derivative was 1 for 100 (1 run). The manual does say "rank 0's".
- The engine: particles in local arrays that are put only on some steps count as 0 rows, `ok`, on the others (1 run).
- If the simulation has a column `found`, a table of `top` has that column in place of the padding's mark, with no word (1 run). `track` refuses it.
- By reading: after a cluster is replaced, `bridge.steering()` is empty again, although the simulation goes on.
- Not run: the engine under Fortran, Open MPI or a pool, signal handlers in C ranks, and real GPU libraries. I lost ten minutes to a hung script of my own.

## The operator's tools

### What I ran

Each script exited 1 in at least two runs, and in every run, and 0 in its one or two runs with `--control`. `9214 --overlap` ran once, after a draft had shown the same. All ran on three cores, up to three at a time.

These held, once each:
- **Upgrades.** Unnamed directories of 0.5.0 and 0.6.0 with a rollback, a scan, a whole and a partial average: `plan`, `forget`, a restart on other ranks, a return to the forgotten run, and a rollback into it. A directory of 0.7.0 with two named simulations, both continued.
- **Restores.** A backup copied over the directory without deleting, with a new cluster on the same contact file and the simulation first. Purged state folders were named, and went on once they were put back.
- **`give-up`** of both holders after a restart, with and without `--adopt`, and with the workers waking later: the state fell back to its save, and named the gap.
- **`plan`'s limit** did for a 4096 x 4096 average that was saved, and resumed on other slabs and fewer workers.
- **`--adopt`** did nothing at a redistribution at its step. An orphan that adopted the states of one run with legs got its rows back.

I ran no random faults under load, and no full, slow or failing disk, which the testers of 0.8 had covered. `stop` was tried only on pools.

### Leads that I had no time for (all from reading)

- A pool refuses `--adopt`, although scans.md speaks of it and reasons offer it. Adopting through `pool.client` after the run has begun should meet 9204.
- `tailrace forget results RUN` on a scan's directory says to "name a directory that was given to --keep", which it is.
- `Pool.stop` suppresses errors of clusters that do not answer, and names no silent machine (O5).
- `CaptureSaver._used_bytes` never falls, so moving captures away frees no quota until the recorder is started again. `_is_on_disk` takes a half-copied capture in a restored backup for a whole one.
- A recorder overwrites a damaged page of checksums without setting it aside (`checksums.write`), so restoring that page then damages the newer rows.
- If the mount vanishes for the recorder and the workers alike, they write beneath it, confirm rows and say "Saved". All that is hidden when it returns.
- A recipe file that does not load, a killed recorder's lease and a restored recipe together skip `note_run` (`cli/commands.py:submit`), so a rollback may go unnoted.
- Formats 2 and 3 have no times for a run, so an ordinary crash and restart in such a directory may leave two candidates.
- `job.save` always thins to 100 checkpoints or 50 GB, even as the backup of a directory with a larger `--keep-states`.
- `members.joined` takes a field's attributes, such as a probe's fixed coordinate, from the first member for all.
- Not tried: releases before 0.5.0, captures of earlier releases, a shared `TAILRACE_TOKEN` in a pool, a read-only mount on one holder.
