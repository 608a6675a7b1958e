# The promises of 0.8.0, and what judges each

A model that wrote none of the source brought the list of promises up to date, and recorded ranks and analysts amid faults with the new features combined.
It read the brief, the README and the manual, but for the pages on architecture, performance and turbulence, and the tutorial.

## The last check, on cb0e0705

Each check ran once. No value was wrong without saying what it lacks, and no single fault cost an accepted step.

| Check | Result |
|---|---|
| `python -m tests.promises`, alone on 32 cores | **30 of 31 kept their promises, and `late-workers` failed.** It took 9 minutes. The host stole 4% of the CPU time on average, and up to 38% in a second of the first minute. |
| `combined --seed 80` | Kept, through 12 single faults and three replaced clusters. Of 374 steps, 289 were accepted, and 287 had their alert within a second. Python ranks sent sums on 427 puts and all elements on 92. The longest of 1,387 puts took 42 ms. |
| `scan --seed 80` | Kept for all three members, through 8 faults, which its own report does not count. Of 532 steps, 525 were accepted. |

The last two ran side by side on eight cores, and the host stole 1.0% on average.

**The failure** is [7540](../bugs/7540-paused-workers-are-given-up-for-a-new-cluster.md), and `tests.promises.campaign DIRECTORY --seed 79305 --seconds 200 --late-workers` was its command.
Between two runs all four workers were paused for 20 s, a scheduler was started by hand, and one new worker and the next simulation came. After 16 s the scheduler went on as a new cluster, and the woken workers started again empty.
The states went back to their last saves, which were after steps 0 to 16, in place of step 429, and the log said so. The counts fit that: the sum lacked 112 steps in the second run and in the last, and the POD 117. I did not confirm the other values, since this check keeps no results.
The guarantees describe this as the one place where silence gives up confirmed data. The check still demands that the cluster waits, and it is unchanged. It fails whenever it draws a long pause, a new worker and an early run together.

## Two new long checks

No long check had a cluster's replacement, a pool, notifications, `time_statistics`, `spectrum` or `apply(state=)`, nor sums beside a job that needs the elements. Both new ones use the mixed simulation, with its Python, C and Fortran ranks, and its judge.

- `python -m tests.promises.mixed.combined DIRECTORY` has three runs of 29 MB a step, on links of 1 Gbit/s. A kept recipe reads one sum, which large blocks make on their ranks. Five analyses go on from it, of which one is the analyst's own code.
  Alerts of a higher priority notify, dicts that need the elements come and go, and each restart states its parent. Single faults strike throughout, and under each run the whole cluster is retired, killed or frozen, and replaced.
- `python -m tests.promises.mixed.scan DIRECTORY` runs that recipe for the members of a pool, each through two runs. Machines are paused, cut off or lose power, and `tailrace pool` is killed.

A value may lack only the steps that it names, and only if a cluster's end had put them at risk. `short/test_mixed.py` plants unnamed and needless gaps, and missing, doubled and false notifications.

## The records before the freeze

These ran on four cores, while the last fixes were landing.

| Check | Faults | Steps accepted | Verdict |
|---|---|---|---|
| `scan --seed 1 --members 2` | 8 | 284 of 289 | Kept. |
| `combined --seed 1 --strikes 2`, with an alert on the whole field | 9 | 191 of 227 | The judge was wrong (1). No rank made a sum, so the alert now reads a strip. |
| `combined --seed 2 --strikes 3` | 12 | 291 of 304 | The judge was wrong (2). |
| `combined --seed 3 --strikes 3 --mbit 100 --leg-steps 0` | 10 | 413 of 493 | **Broken:** [7480](../bugs/7480-lower-job-turns-sums-into-elements.md) and [7481](../bugs/7481-window-never-fills-on-a-slow-link.md). It stopped when the spectrum had no value for a minute, so its recording and notifications were not judged. The alerts skipped steps only around a cluster's replacement. |
| `combined --seed 5 --strikes 2` | 9 | 180 of 252 | One step without a result (3). |

No value was wrong, and no single fault cost an accepted step. I changed my own new judge three times, and nobody else has checked those changes.

1. It took the 13 steps that `close` named as undelivered for a fault. They had been on their way when the cluster was killed, and the guarantees say that they stay `pending`.
2. The cluster was killed between saving a state and recording that step's row. The state rightly had the step, and the judge's model, which followed the rows, lacked it. The live reader's values were all right. The model now takes the steps at risk from both readers.
3. On a new cluster, the alert began at step 199 and the lower recipe at 200. So the recipe has no result for a step that was accepted for the alert, not even `skipped`. Its row is `missed`, and every later value names the step.
   I read that as a job that is ready late, and the judge now counts such steps as at risk. It happened in 4 of the 11 replacements that I looked at, by one step each time.

**The manual promised too much about held steps.** After none of those replacements did the ranks hand a step in, although the alerts read no particles. `catch_up_from` gives up all held steps of a simulation that declares any.
Six small cases without particles handed them in. The manual now says so, and the source is unchanged. So `combined` does not exercise W4.

## The list

It has 149 promises, and keeps the ids of the list that was made for `b4ebbfcf`. 25 are new, and 17 have changed. Speed figures are left out.
A name such as `soak` is a long check in `tests/promises`, and the paths lie under `tests`, or `tests/promises` for short/.

**No recorded check judges 62 of them,** which are marked "Tests only" or "None". For those the column says where the suite's tests lie, by their names: I did not read or run them. A long check often judges only a part of a promise.

### B. The brief

| Id | Promise | Judged by |
|---|---|---|
| B1 | Once the bridge returns `accepted`, every contracted analysis uses that chunk exactly once, despite any single worker crash, pause or partition. | `soak`, `endings`, `waking`, `mixed`, `combined`, `scan`, `compiled`, `two_takeovers`; short/test_saved |
| B2 | A step's result is published only from all of its contracted input, and in step order. | As G1; short/test_whole |
| B3 | A put never blocks longer than its bound, 200 ms by default. | `soak`, `mixed`, `combined`, `traffic`, less the wait for a core; short/test_bounded |
| B4 | Under overload, such as a PCA at 70% of the simulation's speed, whole steps are refused and reported as skipped. Worker memory stays bounded. | `soak` with tight memory, `congested`, `hanging`; short/test_bounded |
| B5 | Data outside the contract never leaves the simulation. | short/test_contracted, which records the ranks' writes without faults |
| B6 | Scheduler messages per step are bounded, and do not grow with ranks. One graph serves all steps, and ranks push straight to workers. | `traffic` for steps; short/test_quiet. Submits and failovers only in simulated/placement |
| B7 | No data, state or result goes to disk, unless an analyst names a path. | short/test_no_files |
| B8 | Analysis never slows the simulation: 4,096 ranks of 48 MB every 5 s, on 256 workers. | None at that size. See docs/performance.md |
| B9 | The system is Python, apart from small native hot spots. | None. It is read from the source |

### G. Guarantees, on default settings (guarantees.md)

| Id | Promise | Judged by |
|---|---|---|
| G1 | Saved. B1 holds through any one crash, pause or partition of a worker, the scheduler, a machine or a named rack, or damaged bytes on a link, however long, and whatever becomes of the simulation. A machine's or rack's loss needs workers in two. | `soak`, `endings`, `waking`, `mixed`, `combined`, `scan`, `compiled`, `two_takeovers`; short/test_saved |
| G2 | Whole and ordered. Within a run each analysis publishes once for each step, in order, from whole input. A published result never changes. | As G1; short/test_whole |
| G3 | Bounded. `put` never exceeds `put_timeout`. All ranks get one verdict, as do all analyses of one priority that do not hang. A step that is asked for is `accepted` only if it was offered to an analysis. While a job runs, one that none asks for is `accepted`. | `soak`, `mixed`, `combined`, `traffic`, less the wait for a core; short/test_bounded |
| G4 | Contracted. No element outside the contract leaves a rank, and no analyst's code runs on one. | short/test_contracted, which records the ranks' writes without faults |
| G5 | Quiet. The scheduler's messages and bytes for a step grow with neither ranks nor workers. For a submit, failover or move, messages do not grow with ranks, and bytes at most with ranks plus workers. | `traffic` for steps; short/test_quiet. Submits and failovers only in simulated/placement |
| G6 | Apart. No running job is held back by a lower priority. A suspended analysis costs others no step, and delays neither `close` nor the next run. A job refused for memory is told which to cancel. | `neighbours`, `hanging`, `mixed` with priorities, `combined`; short/test_sharing |
| G7 | **Changed.** Continuous. `first_step=N`, or `redistribute`, resumes each state from after step N - 1, under any decomposition. No step counts twice. Definitions, grids and simulations never mix without `follows`, `version` or `adopt`. Results say what they cover. A forgotten `first_step` erases nothing. | `campaign`, `kept`, `mixed`, `combined`, `scan` |
| G8 | Unattended. After any single fault the cluster goes on by itself. After more, only the analyses whose data is missing wait. | `mixed`, `combined`, `scan`, `waking` |

### F. Faults (guarantees.md#faults)

| Id | Promise | Judged by |
|---|---|---|
| F1 | **Changed.** Results resume within a few seconds, and steps are skipped only once ranks' buffers are full. One last worker carries on, `degraded`. Work leaves a silent worker after 0.4 s if every copy is in its place, otherwise after 1.5 s, and a stalled link after 7.5 s. | `soak` bounds the gap between results. `recovery` measures the seconds, and nothing judges the 0.4 s on real processes |
| F2 | With both holders silent, analyses in the way are suspended after 10 s, and lose nothing if either returns. With most machines silent, the rest go on after 16 s. | short/test_silence |
| F3 | Full links evict nobody. Damaged bytes are never used, are sent again, and count in `damaged_frames`. | `congested`, `endings` on slow links; short/test_saved |
| F4 | An analysis that raises, crashes or exhausts memory has that step `failed`, with the cause. | short/test_whole |
| F5 | A paused rank is named, and steps are skipped. A dead one aborts the run within a minute, and steps accepted by all ranks are published. Silent simulation machines leave the run open until another joins. | `endings`, `soak`, `mixed`; short/test_endings |
| F6 | **Changed.** A second fault is survived once `recovering` ends. With both holders gone, Tailrace says so (`lost`, `ResultsMissed`, or a state that goes on from its last save and names the gap), and never uses partial data. | `soak` for faults in a row; short/test_whole, cluster/test_replacement |
| F7 | **New.** If the process that built-in analyses share dies or sticks for 2 s, they go on in a process each, and no step fails. | `soak`, `mixed` and `combined` kill and stop all of a worker's executors; cluster/worker/test_engines |

### S. The bridge (api.md#bridge, simulations.md)

| Id | Promise | Judged by |
|---|---|---|
| S1 | Cluster trouble or absence never stops a rank: steps are skipped, and rank 0 says why on standard error. The bridge sends no MPI message. | `soak`, `combined` |
| S2 | **Changed.** Arrays may be overwritten once `put` returns. Any NumPy view or DLPack array works. A wrong name, shape or type raises, and uses no step. | `mixed` and `combined` overwrite each array; cluster/bridge |
| S3 | `Bridge()` returns at once. `wait_for_analysis` says whether a job gets the next step, and raises `ValueError` for clashing blocks. | `mixed`, `combined`; cluster/bridge/test_readiness |
| S4 | `accepted` means analysed or on two workers. `skipped` holds on every rank. `pending` changes once the outcome is known. | `soak`, `endings`, `waking`, `mixed`, `combined`, `scan`, `compiled`, `two_takeovers`; short/test_saved |
| S5 | A default `put` waits up to 10 ms in small runs (32 ranks, 4 MiB, no particles), otherwise never. `wait=True` waits at most 3/4 of `put_timeout`. A solver may hold the GIL. | `soak` with `--hold-gil`; cluster/bridge/test_waiting_and_backlogs |
| S6 | Each second of `put_timeout` allows a rank 1 GB (half if static), 200,000 boxes or 40 million listed elements. A job beyond that is refused. | Tests only: cluster/bridge |
| S7 | A rank holds four steps or 32 MiB, its static arrays, and 40 MiB of library. | Tests only: cluster/bridge |
| S8 | `close` makes pending steps safe, and returns `accepted`, `skipped` and `undelivered`, within 30 s, or 600 s while a worker takes steps, or 9 s with none pending. | `endings`, `soak`, `mixed`; short/test_endings |
| S9 | `job.ending` is `closed` if all ranks closed, `aborted` after a failure, exception or kill, and `unconfirmed`, treated as aborted, if Python exits with a bridge open. Exit still delivers pending steps, and in C status 0 closes. | `endings`, `soak`, `mixed`; short/test_endings |
| S10 | `every=N` arrays are needed on multiples of N, and static ones once. If `wants` is false a block may be left out. A `buffer` is put without a copy. | `soak` with `--lend` |
| S11 | **Changed.** Ranks form a run only with the same name and launch id. Others skip their steps, and rank 0 and the status say what to set. The status names the simulations that wait. | Tests only: cluster/bridge |
| S12 | No C call aborts or exits. A mistake returns `TAILRACE_ERROR` or NULL, prints, sets `tailrace_error()` and uses no step. Calls fail on a NULL bridge or after a fork. Ghosts, layouts and staging deliver the declared elements. The last 1,024 receipts can be awaited. | `mixed`, `combined`, `compiled` for the values; cluster/bridge/test_native for the mistakes |
| S13 | Fortran's `phi(i,j,k)` is `phi[:, i-1, j-1, k-1]`. Sections are read in place, a put takes 32 arrays, and `stat` is 0 or `TAILRACE_FAILED`. | `mixed`, `combined`, `compiled` for the values; cluster/bridge/test_native for the mistakes |
| S14 | The library leaves signal handlers, floating-point traps and locale alone, and ignores `PYTHONHOME` and `PYTHONPATH`. It builds with GCC 12, Clang, Flang 22 and CMake. Ranks load a matching `TAILRACE_BUNDLE`, or else the environment. | Tests only: cluster/bridge |
| S15 | **New.** A put may state its `step`. After a put that raised on one of several ranks the next must, or the run is aborted. | Tests only: cluster/bridge |
| S16 | **New.** `bridge.id` identifies the run, and serves as `follows`, also in C and Fortran. | `combined`, `scan`, with a Python rank 0 |
| S17 | **New.** A rank makes its sums only if they cost `put` no more than the copy. Results are the same to the bit as on the workers. A new job may turn sums into elements, and `job.contract` says who makes each. | `soak` as `sums`, `combined`, `scan`; cluster/analyses/test_sums |
| S18 | **New.** A block on a device is cut there, so that only the contracted elements reach the host. The manual says that no GPU has run this. | Tests only: cluster/bridge |

### X. Boxes and redistribution (simulations.md#redistributing)

| Id | Promise | Judged by |
|---|---|---|
| X1 | A rank may hold 8,192 blocks of an array, whose edges need not line up. On a nodal face only the block that starts there is sent. | Tests only: cluster/bridge |
| X2 | `redistribute` waits for nobody, and steps are skipped until jobs are ready. `wait_for_analysis` raises `ValueError` if blocks clash or a rank left the call out. | `mixed`, `combined`, `scan`, `waking`. They always wait for a leg, but the generator does not |
| X3 | Jobs, states, results, steering, recordings, the dashboard and earlier checkpoints go on. `result.run` gains `+1`, `+2`, and 32 legs are kept. | `mixed`, `combined`, `scan`, `waking`. They always wait for a leg, but the generator does not |
| X4 | **Changed.** A dict's job of any size goes on without its analyst, and keeps its meaning. Captures stay within a leg, and streams resume. | `mixed`, `combined`; cluster/client/test_legs |
| X5 | Rank 0's `shift` reaches alerts, results, recordings, captures, the dashboard and, with `moving=`, `x.coords`. `sel`, lags and states keep to declared cells. Stale coordinates fail the step. | Tests only: cluster/analyses/test_moving_window |

### E. The ADIOS2 engine (adios2.md)

| Id | Promise | Judged by |
|---|---|---|
| E1 | A code on shared ADIOS2 2.12 or 2.13 needs only settings and `tailrace config --adios2-plugin`. S1 and all guarantees hold. | Tests only: cluster/engine |
| E2 | Global arrays arrive with units and without ghosts, single values from rank 0, and local values by rank. `time` stamps the step. | Tests only: cluster/engine |
| E3 | openPMD, variable- or file-based, gives the arrays that `replay` gives: SI units, labels, positions with offsets, and `iteration`. | Tests only: cluster/engine |
| E4 | Each parameter works as listed. The first step waits up to 60 s, and later ones 0. Iteration N is step N / `Interval`, also after a restart. | Tests only: cluster/engine |
| E5 | **Changed.** By default no error stops the simulation. An array that cannot be served costs only its readers, any other error aborts the analysis, and each names its cause. `OnError = raise` makes them the simulation's errors. | Tests only: cluster/engine |
| E6 | **New.** With `Output`, each output is a member of a pool. `StopSignal` is sent once, and only to a program that handles it. `Static` arrays outlast an append. | Tests only: cluster/engine |

### Y. Replay (commands.md#replay)

| Id | Promise | Judged by |
|---|---|---|
| Y1 | `replay` plays netCDF, HDF5, Zarr and openPMD on `--ranks` ranks once a job runs, and skips no step (of the highest priority). | Tests only: cluster/cli/test_replay |
| Y2 | Labels, times, shifts and species survive, and fill values are NaN. It reads only wanted arrays, and holds a step and at most 1 GiB more of each. | Tests only: cluster/cli/test_replay |

### T. Streams (streams.md)

| Id | Promise | Judged by |
|---|---|---|
| T1 | A stream gives each step once, in order, of any size, as writable arrays, even if a worker or the scheduler crashes. It goes on after `TimeoutError` or Ctrl-C. It reserves 12 to 14 large steps, or is refused. | `mixed` |
| T2 | `shard=(i, k)` receives only part i, as `np.array_split` cuts. All readers get the same steps. One whose arrays differ gets `JobRefused`. | `mixed` |
| T3 | Five or six large steps, or up to 80 small, wait for a slow reader. By default only the stream then skips. It never exceeds its reservation. | Tests only: cluster/client/test_streams, and the generator |
| T4 | The last steps outlast the run. A reader that leaves, or is silent for 30 s, cancels the job and frees its name. The others get the ready steps, then `ClusterError`. | Tests only: cluster/client/test_streams, and the generator |

### Q. Particles (particles.md, simulations.md#particles)

| Id | Promise | Judged by |
|---|---|---|
| Q1 | A rank puts any number of rows, or none, from Python, C or Fortran. Results and states do not depend on which rank holds a particle, beyond rounding. | `mixed` and `combined`, for histograms and sums |
| Q2 | Only columns that are read leave a rank, and only rows that pass comparisons with numbers, for up to four selections an analysis. | Tests only: cluster/bridge/test_particles, cluster/analyses/test_particle_analyses |
| Q3 | Reductions and histograms match NumPy, and percentiles are exact. A step without rows gives the listed values, and a quiet alert. | `mixed` and `combined`, for histograms and sums |
| Q4 | `top` is highest first, NaN last, ties sorted. `rows(most)` fails beyond `most`. `track` keeps order, has `found`, and fails on a doubled id. 64-bit ids stay exact. | Tests only: cluster/bridge/test_particles, cluster/analyses/test_particle_analyses |
| Q5 | **Changed.** Beyond `put_timeout`, the buffer or the workers' room, `put` does not raise. The step is `skipped` for that priority and the lower ones, with a reason that names rank and limit. The top priority has about an eighth of a worker's limit. | Tests only: cluster/bridge/test_particles, cluster/analyses/test_particle_analyses |

### L. The language (language.md)

| Id | Promise | Judged by |
|---|---|---|
| L1 | Listed NumPy functions give NumPy's answer, and honour or refuse every argument. The rest is refused as written, with a way out. Limits: results under 64 MiB, 10,000 probes, 300 elementwise or 2,000 other operations. | Tests only: unit/graph, cluster/analyses |
| L2 | `job.contract` shows all that leaves the ranks. `nbytes` counts what is sent, and `distinct_bytes` each element once. Ranks' summaries and narrowing match the workers' to the bit. | `main_job` counts the bytes; cluster/analyses/test_summaries |
| L3 | **Changed.** A time slice applies to the whole analysis. `lag(k)` gives k `warmup` results, and reaches across skips, but never with `exact=True`. `window` is oldest first, refills after a gap, and fills even under overload. | `mixed` for lags, `combined` for exact ones; cluster/analyses/test_history |
| L4 | `sel` and `isel` work as in xarray. Named axes pair by name, others by position. Clashing or ambiguous axes are refused, and untrue labels dropped. | Tests only: unit/graph, cluster/analyses |
| L5 | `groupby` leaves out negative labels. An unused label has sum and count 0, otherwise NaN. A fixed connectivity or sparse matrix sends only its nodes. | Tests only: unit/graph, cluster/analyses |
| L6 | `apply` gets each whole step once, read-only. An exception fails that step, naming the line. `concurrent=`, up to 32, keeps order and states. | `combined` for `apply`; cluster/analyses/test_concurrent |
| L7 | `map` calls its function once. Global random generators and a false `elementwise=True` are refused or fail. A skipped or failed step leaves a `scan`'s state unchanged. | `soak` and `mixed` for `map` and `scan`; cluster/own_code |
| L8 | Each call copies your functions, variables and modules as they are on that line. What cannot be copied is refused by name, and works through `import_on_workers`. | Tests only: cluster/own_code |
| L9 | Types follow NumPy, but sums, means, variances, norms and the products that feed them use float64. Results repeat to the bit on like processors. | `mixed`, whose `slope` overflows float32 |
| L10 | `packed()` sends 16 bits a value, within 2^-15 of the largest finite magnitude in its group of 256. Zeros, NaN and infinities survive. Other jobs never affect it. | Tests only: unit/graph, cluster/analyses |
| L11 | `evaluate` gives a cluster's results up to the last digits, from files larger than memory. | Tests only: unit/graph, cluster/analyses |
| L12 | **New.** `apply(state=)` computes in the order of the steps. Its state outlives crashes, redistributions and restarts, and a skipped or failed step leaves it as it was. | `combined`, `scan` |
| L13 | **New.** The numbers of `noise` depend only on the seed, the step and the block, so no fault changes a draw. | Tests only: cluster/own_code |
| L14 | **New.** A fresh copy of a function whose variables had changed is announced. What an import reads is pinned for the run, or the steps fail and name the file. | Tests only: cluster/own_code |

### A. Built-ins (analyses.md, under each name)

| Id | Promise | Judged by |
|---|---|---|
| A1 | `derivative` is right on uneven times and across skips, at any order. The first `order` steps are `warmup`, and time that has not advanced is `failed`. | `soak`, `waking` |
| A2 | **Changed.** `time_average` is the float64 trapezoidal mean, over the intervals at both of whose ends `where` holds. A time that goes back begins a new one, and says so. | `mixed`, `campaign`, and `combined` with `where`; cluster/client/test_new_clocks |
| A3 | `alert` fires beyond a level, and on NaN or infinity, with exact `count`, `peak` and `excess`. `index` is global wherever `is_global`. | `soak`, `waking` |
| A4 | A PCA covers all steps so far, with scikit-learn's variances. Non-finite steps only count in `steps_left_out`. `error` is seldom off by over three times. `thin` and `components` change only what is published. | `soak`, `waking` |
| A5 | The full method is exact to 512 features, or 2,048 with several samples a step. Each mode's largest entry is positive. | `soak`, `waking` |
| A6 | `"auto"` sketches a POD of 256 MB or more, unless whole modes are read. Broad modes' variances are right to about 1%, signs are stable, and the state is at most 0.9 GB. | The checker's `whole`, which no routine run selects; cluster/analyses/test_pod |
| A7 | **New.** `time_statistics` has the mean of `time_average`, the variance with the same weights, and an error of which two cover the truth about 95% of the time. That is NaN for a series that is too short. | `combined` and `scan` for the variance; unit/analyses/test_time_statistics for the error |
| A8 | **New.** `spectrum` is Welch's estimate as SciPy gives it. No segment spans a skipped step, or has uneven times. | `combined` and `scan` for the density, on even times |

### R. Reacting (reacting.md)

| Id | Promise | Judged by |
|---|---|---|
| R1 | Rank 0 alone reads the latest steering values, without waiting. They last until the run ends. Limits: 8 KiB and 64 names. | `campaign`, `waking` |
| R2 | A capture is published wherever `when` turns true, with its `before` and `after` steps, at most 1,024. `save` works beyond the client's memory. `open_capture` names any damaged or missing file. | `campaign`; cluster/client/test_captures |
| R3 | Captures survive a worker's loss and their job's end. An analysis holds 16, or a recipe's 128 small ones. The oldest is then `dropped`, and raises `CaptureLost`. | `campaign`; cluster/client/test_captures |
| R4 | `peek` returns the next step's value, below every priority. With state it uses the matching job's, or raises `JobRefused`. | `campaign`; cluster/client/test_captures |
| R5 | **New.** `--notify` tells of `fired`, `blind`, `stalled`, `aborted`, `closed` and `cluster-lost`. The first of a kind in a run goes at once, repeats in the quiet time go as one with their count, and a slow or failing command holds up nothing. | `combined`, but for `blind`, `stalled` and the quiet time; cluster/cli/test_notify |

### K. Campaigns and recordings (campaigns.md)

| Id | Promise | Judged by |
|---|---|---|
| K1 | `submit --keep` records results, and saves and resumes states, on any number of ranks and workers. A checkpoint called saved has its states and rows on disk. | `kept`, `mixed`, `combined`, `scan` |
| K2 | A killed recorder, run again, goes on after its last step, and workers keep results and captures until then. On a full disk it says so and retries. A directory has one recorder. | `kept`, `scan`; cluster/campaign/test_failed_saves |
| K3 | `open_results` works during the run, with NaN for no value and `missed` for an unrecorded one. A restart at N hides rows from N on, and deletes none. Stores are plain Zarr 3. Captures are kept up to 50 GB. | `kept`, `mixed`, `combined`, `scan` |
| K4 | With the state after N - 1, an analysis goes on as if never stopped. With an earlier one it leaves steps out. Otherwise it starts afresh, and old states stay. `since` and the first `reason` say which. Lags go on if they feed a state or hold up to 1 MiB. | `kept`, `mixed`, `combined`, `scan` |
| K5 | A directory keeps 100 checkpoints or 50 GB, thinned evenly, and always the last two of each simulation and of each changed analysis. | Tests only: cluster/campaign |
| K6 | **Changed.** A restart follows the parent that it states, or else its only candidate, or else starts afresh and lists the runs. It never guesses. After a forgotten `first_step`, the right one brings results and states back. | `mixed`, `combined`, `scan`; the generator for mistakes |
| K7 | A state starts afresh just when a changed input reaches it: code, variables, files or environment read, arrays or small packages. Comments, other analyses, later thresholds, the processor and library versions do not count. An unrepeatable new recipe is refused. | Tests only: cluster/campaign |
| K8 | With `version=`, a state goes on while version, name, grid, units, shape and type match. | Tests only: cluster/campaign |
| K9 | `adopt` resumes the named state, or refuses if it is missing or does not fit. `reason` names candidates. At other checkpoints it does nothing. | Tests only: cluster/campaign |
| K10 | A recipe serves every run until cancelled, and is `refused` for one where it raises or does not fit. `save` returns once states are on disk, for `resume=` on any cluster. | `campaign` |
| K11 | An interrupted save leaves the previous one whole. A damaged state or store is named. A field that changes form goes on as `value#2`. | Tests only: cluster/campaign |
| K12 | **New.** A marked checkpoint's state gives way only to later checkpoints of its own line, until it is saved or forgotten. A run that has added no step pushes out no state and hides no result. | Tests only: cluster/campaign, and the generator |
| K13 | **New.** `forget` makes a run no candidate, and deletes nothing on disk. Simulations of different names hide none of each other's results. | Tests only: cluster/campaign, and the generator |
| K14 | **New.** On SIGTERM to itself or to all workers, the recorder saves the states, with every accepted step that the time allows. | `combined`; cluster/campaign/test_sigterm |

### P. The client (api.md)

| Id | Promise | Judged by |
|---|---|---|
| P1 | Threads may share a client. Calls raise `ClusterError` after 60 s without a scheduler. A step over `deadline` is `failed`. `replace` takes over between two steps. | `soak`, `waking`; short/test_late_requests |
| P2 | **Changed.** A job begins with the next step if it can, and a replacement after the promised ones (6.5 s, and at least two). It outlives its client. `cancel` ends it at once, leaves results readable, and returns the last step sent for it. | `soak`, `waking`; short/test_late_requests |
| P3 | A result is `ok`, `warmup`, `skipped`, `failed` or `lost`. A skip's reason begins with `overload`, `recovery`, `late offer`, `suspended` or `the run is ending`. | `soak`, which reads everything twice; cluster/client/test_results |
| P4 | Results are kept in 5% of a worker's memory, and dropped ones raise `ResultsMissed`. Iteration goes on after that or `TimeoutError`. Cancelling `async for` loses nothing. | `soak`, which reads everything twice; cluster/client/test_results |

### C. Commands (commands.md)

| Id | Promise | Judged by |
|---|---|---|
| C1 | Commands start in any order, and say what they wait for. The exit code is 2 for a wrong argument, and 1 for other errors. The scheduler and dashboard listen on loopback by default. | Tests only: cluster/cli |
| C2 | `submit` never cancels its job. After an aborted run `--until closed` waits, `ended` exits 1, and `stopped` exits 0. A refused run exits 1, except under `cancelled`. | Tests only: cluster/cli |
| C3 | `watch` prints each result, follows replacements, and exits 1 after an unclosed run or failed command. `--on-alert` runs on each change from quiet to fired. | Tests only: cluster/cli |
| C4 | `plan` needs no cluster, writes nothing, and exits 1 if a job would be refused. The limit that it names, or any larger, will do (12.8GB for Halden). With `--keep` it says which states go on. | `planned_limit`, `soak` with tight memory |
| C5 | `demo`, the manual's code and `examples/` run as written. The tutorial alerts from step 31, and counts steps 0 to 69 once. The drill in operations.md gives 200 lines. | Tests only: cluster/manual, cluster/cli/test_demo |

### O. Operations (operations.md)

| Id | Promise | Judged by |
|---|---|---|
| O1 | **Changed.** Up to three machines keep a stand-in. One takes over within 1 s of a crash or of a silence shared with a worker, and otherwise after about 2 s, and rewrites the contact file. After four crashes in turn, the newest job is cancelled. | `soak`, `mixed`, `combined`, `two_takeovers`, and tests/model. None judges the seconds |
| O2 | One scheduler leads, whatever the clocks. A new one refuses while the old answers, and otherwise recovers everything. Without the contact file the cluster starts empty. | `soak`, `mixed`, `combined`, `two_takeovers`, and tests/model. None judges the seconds |
| O3 | Second copies and stand-ins lie in other racks, or other machines if there is one rack. The status is `degraded` whenever such a loss is not survivable. | Tests only: simulated/recovery/test_racks, and the generator |
| O4 | SIGTERM retires a worker. It stays until others have its data, while a job, unsaved state or unrecorded result remains, even if all are signalled. Another signal after 3 s exits 1. | `soak`, `mixed`, `combined`; cluster/worker/test_leaving |
| O5 | `tailrace stop` ends the scheduler and all workers at once, and names silent ones. | Tests only: cluster/cli, cluster/worker |
| O6 | A worker's limit covers its processes and those that analyses start, and defaults to a share of 80% of the machine. A job reserves three steps with second copies, or five with several analyses, or is refused with figures. | `planned_limit`, `soak` with tight memory |
| O7 | A slow analysis causes skips only at its priority and below. A top-priority alert gets every step, even on slow links. A hung analysis is suspended after about 20 s, and keeps its accepted steps. | `neighbours`, `hanging`, `mixed` with priorities, `combined`; short/test_sharing |
| O8 | A worker that is slow for two steps and 8 s, or hung for 10 s, loses work, and gets it back after 30 s if well. | short/test_stragglers |
| O9 | The status explains every wait, and names the job and worker behind an overload. The log has every refusal, cancel and steering command. A missing module fails only that job, naming the worker. | Tests only: cluster/cli, cluster/worker |
| O10 | **Changed.** Silence never gives data up. Only death, `give-up`, `--lost-timeout` or a new cluster (W1) does, and only what those alone held. | short/test_silence |
| O11 | The scheduler and workers ignore SIGUSR1, SIGUSR2, SIGXCPU and SIGALRM. | Tests only: cluster/cli, cluster/worker |
| O12 | **New.** An alert of the highest priority gets every step, and stays prompt, on links that are too slow for the field. | `combined` with a small `--mbit` judges that it gets every step, and reports its delays |

### Z. Security (operations.md#security)

| Id | Promise | Judged by |
|---|---|---|
| Z1 | Both ends of every connection prove the token without sending it. A proof is good only at the process dialled. A false scheduler gets no declaration or data from ranks. | short/test_strangers |
| Z2 | Analysts' links, and workers' to the scheduler, use TLS 1.3. One forwarded port serves jobs, results, peeks, captures and the dashboard, and its holder can read or change nothing. | short/test_networks; unit/net |
| Z3 | Only its owner can read the contact file. If others could, or it is gone, a restart makes a new token, which ends old clients' connections. Workers never import from their current folder. | Tests only: unit/net, cluster |

### D. Dashboard and metrics (dashboard.md)

| Id | Promise | Judged by |
|---|---|---|
| D1 | The page shows every job or a recording, without internet. Its viewing token cannot run code, ends with the cluster's token, and is left out of redirected output. | Tests only: cluster/dashboard |
| D2 | Red is firing, also through a replacement. Green is all alerts quiet, with their last 10 steps seen. Amber is unseen steps or an aborted run. Grey is no watch. `stalled` is twice the usual step and at least 5 s. | Tests only: cluster/dashboard |
| D3 | Thinning keeps hot cells and extremes. NaN is magenta, restarts are marked, and superseded steps hidden. The server reads each result once, and keeps 65,536 steps of a series and 512 MiB of pictures. | Tests only: cluster/dashboard |
| D4 | All listed metrics are served. `tailrace_up` is 0 while the cluster is silent, and `tailrace_alert_fired` NaN while it sees no steps. | Tests only: cluster/dashboard |

### J. Slurm (slurm.md, side_by_side.sbatch)

| Id | Promise | Judged by |
|---|---|---|
| J1 | With `ANALYSIS_NODES` of 2 or more, losing one is survived. Leaf switches count as racks. A killed scheduler or recorder is replaced. | Tests only: cluster/cli/test_slurm |
| J2 | Under `bash` the script only plans, and fails on a refusal. With `PLAN`, a refusal ends the first job before the simulation starts. | Tests only: cluster/cli/test_slurm |
| J3 | A chain of at most `LINKS` jobs goes on after a time limit, failed simulation, lost node, requeue or killed script. It ends on finishing or `scancel`. A second job with the same `KEEP` fails at once. | Tests only: cluster/cli/test_slurm |
| J4 | Ranks get SIGUSR1 180 s before the limit, then `CHECKPOINT_S`, and analyses `FINISH_S`. Handled as in `restarting.py`, no step is lost. | Tests only: cluster/cli/test_slurm |
| J5 | **New.** With `ANALYSIS_CORES` the cluster shares the simulation's nodes, and a node's loss costs no state or accepted step. | Tests only: cluster/cli/test_slurm |

### U. Upgrades

| Id | Promise | Judged by |
|---|---|---|
| U1 | **Changed.** A program that follows the manual of 0.7.0 keeps working, apart from the steps of UPGRADING.md. | Tests only: stored samples, and [the tester of the release](release-0.8.md) |
| U2 | **Changed.** What users stored with 0.4.0 to 0.7.0 opens whole, and resumes. | Tests only: stored samples, and [the tester of the release](release-0.8.md) |
| U3 | **Changed.** Each step of UPGRADING.md works, and no result to distrust recurs. Different versions refuse each other. | Tests only: stored samples, and [the tester of the release](release-0.8.md) |

### W. Replacing a cluster (operations.md)

| Id | Promise | Judged by |
|---|---|---|
| W1 | **New.** A simulation outlives its cluster. A new one with the same contact file begins at once, or after 16 s if the old one is silent. Old workers that wake drop what they hold. | `combined`; cluster/test_replacement |
| W2 | **New.** Recipes come back, unless they were cancelled or the cluster was stopped. Readers and recorders follow. Dicts and streams end with their run. | `combined`; cluster/test_replacement |
| W3 | **New.** Under `--keep`, a state lacks no accepted step after a SIGTERM with time to save. Otherwise it lacks the steps since its last save, and every value names the gap. Without a directory it starts afresh, and says so. | `combined`; cluster/test_replacement |
| W4 | **New.** Ranks hand in up to 6.5 s of steps, which a job of the highest priority gets. | Tests only: cluster/test_replacement. `combined` checks the values of such steps, but does not demand them |

### N. Pools (scans.md)

| Id | Promise | Judged by |
|---|---|---|
| N1 | **New.** Each member has a cluster of its own, for which all guarantees hold, and none can touch another's state. A restart under its name gets its saved states. | `scan` |
| N2 | **New.** A queued member's simulation is not held up. A member frees its place once its results and states are on disk, and no state is dropped for a place. | Tests only: cluster/pool |
| N3 | **New.** One table has all members' results, also with no pool. Fields whose axes differ are never padded. | Tests only: cluster/pool |
| N4 | **New.** Members outlive the `pool` command. The workers of a machine that is silent for 10 s are made up on the others, and SIGTERM moves a machine's members. | `scan`, but for SIGTERM; cluster/pool |
