# What the releases up to 0.6.0 added and fixed

[Upgrading](../UPGRADING.md) has what users must do, and which results to distrust. This is the rest, as it was written then.

## 0.6.0

### Fixed

**The cluster**

- A `cancel` during a failover no longer hides the job's last results from later readers.
- Schedulers no longer depend on their clocks. Workers, ranks and clients all move to the one in the contact file, and the old one exits. Without that file the cluster starts empty, also for workers that were paused or given `tcp://`. A hidden file beside it lists its schedulers.
- A frozen machine, a firewall's ICMP answers, or ranks that have yet to dial no longer cost a campaign or its states. An old worker no longer erases a new cluster's recipe.
- A machine that is cut off no longer publishes, confirms a `steer` or `cancel`, or aborts the run on its own. Nor does half of a larger cluster publish or confirm, until a rank has reached it.
- Two simulations that start together are kept apart, and a recipe that is compiled again is never mixed with its first program.
- One silent link, a stalled log, or a waiting rank that has lost power no longer stops the cluster. A short cut no longer ends a new worker.
- A rank, a scheduler or a worker now exits even if its standard error is a full pipe.
- A dead simulation is noticed while workers are replaced, and its arrays are not offered for the next.
- A proof of the token cannot be passed on to a worker, and whoever passes one on to the scheduler can send nothing of their own. A scheduler that returns no longer hears from every rank.
- Accepted steps could be `lost` when work moved after a worker had been paused, or while a job of an earlier run was finishing. So could a hung analysis' steps, if the next simulation was already waiting.
- A worker that got SIGTERM could exit with the only copies: after 30 s, while the scheduler was away, or between runs. It now stays until others have them, even for a worker that has started while the scheduler was away.
- States and results could be lost if the scheduler's machine was cut off and died as a worker on another got SIGTERM. They are now kept if every rank lives, and none has gone over to that machine.
- Both copies could lie on one machine, if another had a little less memory or had lately been paused or cut off. The status is now `healthy` only while the loss of any worker or machine would be survived.
- After two schedulers were lost in a row, an accepted step could be published as `skipped`.
- Receipts stayed `pending` if the ranks had turned to an empty cluster before their own came back. Those steps are now delivered.
- After `cancel`, some steps were `accepted` although every remaining analysis skipped them.
- Without the scheduler, an analysis with a large state stopped after one of its admitted steps.
- A new scheduler could wait for good for a silent worker whose data had long been copied again.
- Workers that join without an analysis' module no longer fail its steps, stall it or stop a handover, and they get work once the module is installed. Nor do they get a running recipe refused in the next run.
- A lasting cut between workers no longer benches the one with the only copies, or keeps a long step from ever ending.
- Several workers that could not reach the others got healthy ones benched, and caused failovers without end. They are now benched together until they can.
- A step that is skipped just after a suspension no longer names the suspended analysis.
- An analysis that hangs as the next run starts now waits for its state, and leaves no step out. If it will never wake, replace the recipe.

**Analyses**

- A stencil's coordinates no longer depend on the order of its terms. Inside `map`, selections and ties no longer depend on the ranks.
- A capture left out the steps on which its condition was `warmup`, as between two hops of a window.
- Beside a field of an alert, named axes were paired by position, and coordinates were ignored.
- Inside `map`, `a[0, ::-1] = b` mirrored `b` along the wrong axis, so distrust such results.
- An alert named the wrong cell where a rolled array met a scan or a function of itself.
- A scan's `initial` function ran on every step, and could fail it.
- `evaluate` truncated packed netCDF variables.
- `fftshift` of `x.coords` stays on its axis, and points that DataArrays choose follow xarray. A function is no longer given a flipped array beside coordinates that are not flipped.
- A PCA's `error` no longer depends on the processor, and is seldom off by more than three times. For that, a truncated PCA's state is about a quarter larger.
- A sketch gave `weights` to the wrong cells, lost the modes of a field that had decayed, and published modes at new points before they were right.
- A weighted PCA lost small float32 features beside large ones, and huge values under a weight of 0 made a POD leave out every later step.
- All lags of an analysis now mean the same steps, also after a failed step and in a peek. Hopping windows meet again after a skip.
- A lag or a slice no longer draws your function's noise again, and a function may return a work array.
- Lags and windows that feed a state go on with it through restarts and edits. If they cannot, the first `reason` says so.
- Float32 arithmetic that feeds a mean, `min`, `max`, a time average or an alert no longer overflows or underflows, also in a quotient or behind a list, roll, reshape, window, gradient, `maximum`, `clip` or `select`.
- A function keeps its variables' values from the call, also if it is an instance of your own class or gets a container by keyword.
- `evaluate`, or reading a result, no longer rewinds your own class to its earlier variables.
- A function sees the variables that you have changed in your own modules, in `analyses` too. The workers used the values in the files.
- A function of `map` or `scan` that draws from a global generator is refused, also through a helper, `scipy.stats` or Python's `random`. It gave the same noise on every step.
- A local class finds the recipe's global variables, and a lambda finds `lib.gains` after `import lib.gains`.
- An alert named the wrong cell after a roll and an integer index, and `sel` rounded the ends of a slice to float32.
- An alert named the wrong cell where rolled arrays of different rank met. Inside `map`, `a[mask] = value` wrote only the first block along an axis where the value had length 1.
- A derivative is right after maths on another derivative, and takes no slope against a time that went back.
- `derivative(derivative(x))` is now `order=2`. Inside `map`, a ufunc's `dtype`, `lstsq`, `insert`, and `@` and `einsum` of small integers or booleans give NumPy's answer.
- More mistakes are caught: a function that is not elementwise for the real data fails the step, and ranks that disagree on inner coordinates are refused. `without_copies` cannot overwrite what is also published.
- A clock that begins again restarts only the time averages of an analysis, and leaves its other scans their steps.
- Arithmetic after `np.broadcast_to` failed every step, and the last bits of a sum depended on what other analyses read.

**Campaigns and recordings**

- A recipe beside an alert of a higher priority gets the first steps of each run. An interrupted replacement no longer ends the recipe, and `cancel` reaches the hung job that it replaced.
- A state's items go by their keys. A backup by hard links is independent of its original.
- The Slurm script held its nodes until the time limit if Slurm's controller was away as the simulation ended. Copy the script anew.
- States of two definitions could be mixed: after an edit to a helper file, also during a run, or a change to a data file, an environment variable, an installed helper or the blocks.
- A scan goes on after a restart if its function has no source text, or if a lag that feeds it exceeds 2 GiB a rank.
- A resumed state's objects keep their types, and belong to the recipe's present classes.
- A trial call in a recipe no longer resets a state through a variable that the function only writes, such as a sum of timings.
- A list that a recipe or its helper makes from a set no longer resets a state by chance under `tailrace submit`.
- Unchanged analyses no longer start afresh after an upgrade of NumPy or Python, with a dataclass on Python 3.14, with a `KDTree`, or with a sliced state on other ranks.
- An edit no longer mixes up a state's items, or scans that are alike. Where they cannot be matched, the analysis starts afresh and says why.
- A restart on other ranks no longer drops a step from a state whose lag is sliced after a `map` or a list.
- A sliced state outlasts an edit that needs no more of it.
- `submit` also sends the modules that a recipe imports inside a function, or from a subfolder without `__init__.py`.
- Each run is noted as it forms, with its checkpoints and times. A rollback stays in force, and a forgotten `first_step` is undone without a stateful analysis too, and erases no state. Checkpoints serve after any number of runs.
- A directory's history is never mixed with another's. A backup with `job.save`, a path with `~` and a missing old folder no longer disturb saving or resuming.
- The recorder goes on through a replacement, a refused run, a hung analysis, an odd value, a read-only disk, a renamed directory and other Zarr stores in it. It no longer ends before the run does, and it saves every checkpoint of a slow analysis.
- Recordings, captures and copied states are synced. A damaged store is named, and does not stop the next batch job. Recording takes up to twice as long.
- Recordings keep masks, records, large integers, labels, similar keys, any number of shapes, and units with "since". Steps before a late recorder have rows.
- Other jobs no longer push out a recipe's earlier runs, and its readers raise `ResultsMissed` for one that is gone.
- A replacement that is refused leaves the old recipe whole. A recipe that was refused before all workers had joined is tried again. `submit` never replaces a job unasked.
- `watch` goes past a run for which the recipe was refused, and runs no command for old alerts after a scheduler's restart.
- Of two Slurm jobs with one `KEEP` that start together, one goes on. A chain outlives a killed script, since each link queues the next as it starts, and a killed recorder starts again.
- A restart's own first time tells a run that forgot `first_step` from a new phase, even once another run has gone on from it.
- A wrong `first_step` no longer thins out the true state, if `time=` shows the mistake. A rollback counts even if its first cluster is replaced before a recorder has seen it.
- Thinning keeps whole checkpoints beside a slow analysis, and a checkpoint that lacks a state is not called saved.
- A directory and its copy stay two campaigns on one cluster. A recorder that was killed goes on although the recipe's file has been edited.
- The last checkpoint before a simulation outlived its cluster still serves a later rollback.
- A restart's first time passes over a trial that began at step 0 and time 0, and decides for a link before it that put no step.
- Ranks that were given up, and wake after the simulation's restart, no longer take the campaign back. An older copy in the directory's place undoes a rollback on a standing cluster too.
- A failed read as a batch job starts is tried again. A save writes a state again whose files were deleted. The states of edited analyses no longer push out the others' checkpoints.
- The recorder waits for workers that a restarted scheduler has yet to hear from, and no longer gives up a capture while they are silent.
- The recorder no longer gives up its last save after a minute, if the disk is full.
- The Slurm script restarts a killed scheduler, and asks `sacct` whether the link before was cancelled.
- Results and captures wait for a recorder that is slow, killed or short of disk, and are no longer dropped. A recipe keeps up to 128 small captures, not 16.
- A Python rank that ends by `sys.exit(1)` or `raise SystemExit(1)` outside `with Bridge(...)` aborts its run.

**Workers and their environment**

- A job no longer stops if the workers that are left on a second machine cannot hold its second copies. Those then share the first, and the status is `degraded`.
- A slow job's backlog leaves room for large results of no declared shape, and for those of the job that stopped last.
- Workers give back the memory that large results have freed, and count an earlier run's steps on the workers that really hold them.
- Second copies that a large job had brought onto one machine also move apart when that job ends with its run.
- One recipe could end the scheduler, and every one after it. A float `nbytes` or a coordinate with `units=1` was enough, and both now work. A recipe with a large constant overfilled every worker.
- `multiprocessing.Pool` and `terminate()` could hang in an analysis, and a forked child could stop all jobs of its priority. Children now count against the memory limit, and end with their job.
- An analysis that leaked failed every later step. One that took over another worker's ranks could fail on its old memory limit. `deadline` now counts a step's work on all workers.
- Jobs were refused under a large `ulimit -s`, or once a worker's temporary or current folder was removed. Under a low `ulimit -n`, `submit` might never be answered.
- Long error messages made all of an analysis' results unreadable, and are now cut to 1,000 characters. Results piled up while the scheduler was away, and steered arrays filled its log.
- Older results could not be read with msgspec 0.19, so 0.20 is required. A job that another version of Dask cannot load is refused with both versions.
- A `LocalCluster` outlived a process that had forked.
- Workers outgrew their memory limit: with the programs of stopped jobs, with large results, with several jobs' static arrays, after the loss of a machine, and when a run of another size began beside an unfinished job.
- A worker could pass its memory limit for a moment, when many analyses started after a job that had filled it. A smaller worker that joined was given more of a backlog than it had room for.
- A worker ran files from its current folder whose names were those of Python's own modules, such as `statistics.py`, without any token.
- `tailrace worker --count N` died of SIGUSR1. On the Slurm script's defaults, the warning before the time limit thus cost every link its last steps.

**The simulation and priorities**

- A rank that `multiprocessing` has forked closes its bridge as it ends. After a failed open, `tailrace_wants` is 0.
- `wait_for_analysis` returns False at once if another rank has already skipped the step.
- The status is `degraded` while steps that were left `pending` have one copy.
- A skipped step's `reason` no longer blames a job of a lower priority.
- The steps that a hung analysis leaves `pending` at `close` get a second copy in any memory that is free before it returns, and are no longer `lost` while their worker is cut off from the others.
- A new job no longer costs an alert of a higher priority a step, by taking the ranks' last buffers.
- Probes, masks, long lists, and jobs that cross each other could hold `put` for seconds, or make an alert skip for minutes. A transposed view, or a stack of Fortran arrays, could overrun `put_timeout` too.
- A receipt's `nbytes` now counts the second copies that some analyses get, so it can be larger.
- If the solver holds the GIL, a failover that began slowly ends with the first `put` that finds the workers prompt.
- A rank's memory no longer doubles after a peek, or grows with each job that reads a static array. `put` is no longer slow after a `fork`.
- `close` returns after 30 s, not 600, if the cluster can do nothing more with its steps. It works in a signal handler, and without standard streams. Timeouts may be `math.inf`.
- `tailrace_stage` copies an array from `tailrace_buffer` too, and a failed put keeps what was staged.
- A lower job no longer fills the ranks' buffers. In 0.5.0 one that hung, or two on slow links, made an alert of a higher priority skip every step, and one that read more shrank a higher job's backlog to four steps.
- A slow job, or a peek at a hung one, no longer delays the next run, and a hung job no longer gets the next run's jobs refused. A suspended analysis' pending steps are no longer dropped.
- A job is no longer refused because a lower one came first, unless that one's state or lags leave it no step. A task that runs for over 20 s keeps half of its core.
- A worker that runs out of memory kills the analyses of the lowest priority, and not its largest one. It first gives back the buffers that it is not using.
- A failover no longer ends a suspension, and a hung job with a long window is suspended too.

**The client, the commands and the dashboard**

- A call that waits for a new scheduler no longer goes by what the client knew before. The JSON of `watch` has all of a DataArray or a Series.
- The dashboard sees alerts in a dict, keeps a hot cell on a profile, and never draws a negative curve as positive unasked.
- `tailrace_alert_fired` stayed 0 for an alert that had ended. It is now NaN, unless the alert ended while firing.
- `watch --json` and `--on-alert` left a result's `since` out.
- After `replace`, the old job's backlog overwrote newer steering values, and could clear a latched `stop`.
- The banner and the metrics now follow the job that serves a name. They could show a quiet alert during a `replace` while it fired, or long after a run had stalled at its first step.
- A running dashboard kept a token that had been replaced, and showed it the new cluster.
- A client that was reading results went on getting them after its token had been replaced.
- The live page kept steps that a restart had superseded, and lost its history to a forgotten `first_step`. Its counts fell to zero while no worker answered.
- The page put some rings on the wrong cell, and showed places within a slice as global. After a change of unit, slice or shape it mislabelled or dropped earlier steps.
- A CSV of thinned values now says so, and the line that saves a capture saves the one that you clicked.
- `job.aborted` was empty until results had been read to their end, and for good if the scheduler was down then.
- `to_xarray` rounded large integers beside a step without a value, and gave a recipe's earlier runs the latest run's coordinates and units. A negative `start` now reaches earlier runs.
- `watch` ended at a `--replace`, so its alerts stopped. It now follows the replacement. `client.job(name)` gave the replaced job if that ended last.
- The `timeout` of `array`, `peek`, `job.captures`, a recipe's `results` and a capture's `read` and `save` holds while the scheduler or the workers are away. A table with `wait=False` waits for no earlier run.
- A NaN time hung every reader of a result over 512 KiB, and NumPy's strings failed as names.

## 0.5.0

### Added

- **A POD of any size.** `incremental_pca` takes `method=`, and a slice as `components=`. The sketch takes under 1 CPU s for 768 MB, where the full method takes 12 to 16. A `PCA` has the fields `method` and `n_mode_samples`.
- **Earlier alerts.** Ranks reduce as they copy, so `alert`, `max` and `min` do not wait for the field's transfer. `astype` to a narrower float sends fewer bytes.
- **Half the memory.** A derivative, an alert and a PCA need 6.5 GB a worker for 16 ranks of 48 MB. `status.degradation` says why a cluster is degraded.
- `status.departed` names the workers that have gone during the run, and that are not replaced.
- `result.since` is the first step that a value with state covers. Tables, recordings and the dashboard show it.
- `version=` of `scan`, `time_average` and `incremental_pca` lets a state outlive an edit.
- A recording says which definition made each row, and keeps pictures in far fewer files.
- `tailrace submit` takes `--priority`, `--keep-states`, `--keep-captures` and `--until stopped`.
- A C or Fortran rank may hold several blocks of one array. `tailrace_block_buffer`, and Fortran's `block=`, lend one block's buffer.
- `put` takes any array in host memory that offers DLPack.
- `sel` and `isel` take `drop=`, masks, and DataArrays that choose points. `x.median`, `x.quantile` and `x.transpose(..., ...)` work as in xarray. For this, pandas is installed with Tailrace, though ranks never import it.
- The dashboard shows a value's `reason`, a missing worker, why the cluster is degraded, and how to save a capture.
- The scheduler logs every refusal, cancel and steering command.

### Fixed

**Faults**

- A restarted scheduler could erase every job, and one that had been cut off could go on with one worker while the others were healthy.
- The loss of the scheduler's machine restarted every analysis' state, and could erase every job. If that machine was only cut off, its workers never joined the new scheduler.
- A step could be `accepted` and then `lost`, if rank 0 had no data for it and died with its worker.
- A result of 256 kB or more could be lost with one worker, if a later step was skipped or had a small result.
- Workers that returned late to a restarted scheduler lost their jobs.
- A rank with nothing to send could be told `accepted` for a step that was then skipped.
- A rank that died just as its run formed left the run open. A waiting simulation ended a run whose solver held the GIL.
- A job that only just fitted stopped for good after the loss of one worker.
- With a solver that holds the GIL, a failover took up to four steps. It now ends with the next `put`.
- `submit` could raise `StopIteration` while the scheduler was being replaced. A peek failed if its client lost the scheduler for 5 s.
- `cancel`, `submit`, `steer` and `save` could wait out the client's timeout on a dead link, although the scheduler was back.
- A restart on fewer ranks could end the scheduler, and a job of hundreds of analyses could get a healthy worker evicted.
- On slow links, `close` and `receipt.wait()` could delay results by many steps, and get healthy workers evicted.
- A rank's forked child could hide the rank's death, or crash at its own exit.

**Priorities and overload**

- Steps could be `accepted` and used by nobody while a job of a higher priority loaded. A new job could skip steps that others of its priority got.
- A slow recipe cost a job of a higher priority its first step, and a recipe's suspended analysis delayed the next run by 30 s.
- A hung analysis' `pending` steps could leave the next run no room. Those that every rank left `pending` are now `lost` instead.
- With room for only one step, a solver that holds the GIL skipped most steps.
- After `wants`, `wait_for_analysis` could wait in vain.
- A window beside a slow analysis never filled again. A long window or lag of small values took gigabytes.
- A skip's reason could say falsely that the slowest rank was at step 0.

**Campaigns**

- A state went on after an edit of a helper file or a Dask constant, or under other coordinates or units. An unchanged one was refused if it used Numba, or packages on `PYTHONPATH`.
- A sliced time average had zeros in it, if it was resumed on other ranks and then widened.
- A checkpoint during warm-up broke `save`. On Python 3.14, a file system error during a save could remove every saved state.
- A forgotten `first_step` could not be undone once its run had passed the restart step.
- A damaged state file had the whole job refused. Now only its analysis starts afresh, and says why.
- A full disk ended `--keep` for good, and a recorder that was killed just after `--replace` left steps without a row.

**Analyses**

- `average`, `where=`, `clip`, `vecdot`, `einsum` and other functions dropped axis names, so weights could land on the wrong axis.
- `sel` took the wrong cell on a logarithmic axis or among large integers, and lost a slice's ends with float32 coordinates in `evaluate`. `diff` after `roll` had the wrong coordinates.
- With `components=False`, the scores of a small PCA flipped their signs. NaN under a weight of 0 left every step out.
- A `scan` could not combine its state with an alert's `"fired"`.
- A strided slice after a `reshape` could fail where a piece was one element wide.
- Long lists of indices were slow to submit, and thousands of probes were slow on every step.
- Tracing a function for `map` or `scan` changed how Dask arrays behaved on other threads.
- On Python 3.14, a function with a literal slice could not be sent.

**Dashboard**

- It drew a recorded slice at the wrong place, lost short bursts from an image over time, and drew a line through skipped steps.
- A noisy alert pushed a rare one out of the table.
- A paused page kept superseded values, a tap paused it, and its controls seemed to work after the server had stopped.

## 0.4.0

### Wrong answers and losses, fixed

- Accepted steps were lost when the simulation ended or was killed around a worker's fault.
- A solver that held the GIL had its run aborted after a worker's fault. Its pieces now go out without the GIL.
- A long cut with the scheduler on the small side lost accepted steps, and could change a published result.
- An analysis that took over 20 s had every step failed, as had all steps that reached a worker without the job's module.
- Cancelling the last job under overload ended the scheduler.
- Any submit or cancel made every job start its steps again. A worker with little memory stopped the run.
- A late result could stall every store on fresh memory, so that healthy workers were evicted.
- A large constant got workers evicted, and a failover's messages grew with the ranks.
- A function sent between different minor versions of Python gave wrong values, or crashed. It is now refused.
- SIGUSR1 or SIGUSR2 from a batch system killed the workers, and a stalled file system held up a failover.
- A cheaper analysis demoted the others for good. Misplaced blocks could exhaust the scheduler's memory.
- Workers divide each control group's limit only among those inside it, and run under `ulimit -v`, `-d` and `-f`.
- `--host ::` serves IPv4 too, a wildcard host no longer advertises loopback, and a locked congestion control does no harm.
- Results are retained until a worker's room for them is full, with no limit by count.
- A reader that cannot reach an analysis' keeper reads from the second keeper.
- Many readers of a large result no longer get workers evicted, or take a store past its memory limit.
- The dashboard stayed green with a dead scheduler, a hung run, skipped steps or a cancelled alert. It also showed a
  stretch's wrong peak, and thinned hot cells out of pictures. `tailrace_up` now covers the scheduler.
- A long lag of a number kept whole raw steps, and computed the number again for each lag.
- `map`, `scan` and the built-in analyses raised under Dask's `array.query-planning`.
- A surrogate in an exception's text killed the executor.
- Arguments such as `reshape`'s `order` were dropped. Every NumPy argument is now honoured or refused, under any spelling.
- `gradient` and sums of outer products could lose a NaN, depending on the ranks' borders.
- Inside `map`, `np.percentile` was an estimate, a wide `np.pad` was cut short, and small integers wrapped in `np.average`.
- The fill values of masked constants could pass for data.

### New

- `submit(..., priority=, replace=)`, and suspension of an analysis that hangs.
- A worker with a slow link or full cores is given fewer ranks until it recovers, and skips name the slow part.
- On slow links, analysis overlaps the transfer.
- An analysis that is stuck when the next run comes finishes its accepted steps beside it.
- `tailrace give-up`. The status names silent workers and ranks, and the bottleneck. `cancel()` returns the job's last step.
- Campaigns: a recipe serves every run, and its analyses go on from a checkpoint, under any decomposition
  and on another cluster. See `put(checkpoint=True)`, `Bridge(first_step=)`, `job.save` and `submit(resume=)`. The Slurm example can be a chain.
- `tailrace submit ADDRESS FILE [--keep DIR]`, `tailrace cancel`, and `tailrace.open_results` for recorded results.
- Analyses compute once a transform that they have in common.
- An exact PCA of 2,048 features takes about NumPy's CPU time, also in hundreds of pieces. `map_overlap` and 3-D FFTs compile faster.
- `tailrace watch --on-alert COMMAND`.
- Reacting: `tailrace.steer` and `client.steer` send values to the simulation, `tailrace.capture` keeps the full field
  around an event, and `client.peek` fetches one step, or a running job's whole mean or mode.
- `bridge.wants` and `bridge.buffer` spare a rank the work on an unread array, and the copy in `put`.
  C and Fortran have them too, with `first_step`, checkpoints, labels, steering and the automatic timeout of `close`.
- In Python a rank may hold several blocks of one array.
- Sending a large piece, and waiting between steps, take less of a rank's core.
- `to_pandas(wait=False)` and `to_xarray(wait=False)` give the results so far. A result has its `run`.
- The dashboard keeps the whole campaign. It can zoom, pause, go back to a step, show a curve over
  time, and save plots as PNG and CSV. It marks restarts, lists captures, and shows a recording with no cluster.
  `/metrics` has `tailrace_alert_fired`, and each result that is a number.
- `x.window` and `tailrace.time_average`, with examples of a spectrogram, a growth rate and DMD.
- `tailrace.evaluate` runs a recipe on NumPy or xarray arrays with no cluster.
- `map_chunks`, `reduce_chunks`, `chunk_starts`, `without_copies` and `with_turnover`, which the built-in analyses are made of, are public.
- A PCA has `scores`, `weights=` and `forget=`, and gathers only the fields that are published. A POD takes far less CPU and traffic.
- Read-only arrays in a scan's state, and the large values of a carried window or lag, go to the second worker once and not on every step.
- An alert has `is_global`, `excess` and `coords`.
- Names, coordinates and units: `Block(..., dims=, coords=, units=)`, `x.sel`, `x.isel` and axis names.
- `x.apply(f, shape=, dtype=)` runs plain NumPy or SciPy code on each step.
- `histogram`, `tensordot`, `matrix @ x`, `cross`, `ravel`, `size`, `broadcast_to`, `norm` with `ord`, `einsum` with `...`, point probes,
  `where=` and `initial=` in reductions, and `gradient` over a static coordinate.
- Several ranks may declare the same scalar or coordinate. It is sent once.

## 0.3.0

### Wrong answers and losses, fixed

- When a rank died, an analysis with a lag could lose a step that every rank had accepted.
- A rank that ended without `close` dropped its pending steps.
- After the loss of the scheduler together with workers, accepted steps could be published as `skipped`, and published results could change.
- On overloaded links, `close` timed out on a last step that had been analysed.
- `close` could sit out its timeout for the vote of a paused rank.
- A waiting `put` could overrun its bound by a few milliseconds on a busy machine.
- Results stopped while a machine with several workers, or two workers, could reach no other worker.
- An interrupt while a result was loading left a gap in the stream.
- Norms, and real parts of products, could overflow float32.
- An analyst who was quicker than a restarted simulation got the dead run's arrays, and an empty job.
- Workers did not start on conda's Pythons.
- A `LocalCluster` lost its contact file when it was dropped, or when a forked child ended.

### Improvements

- The first `put` of a run that is too large to be accepted in time no longer waits.
- Timeouts grow while evictions follow each other with no result between them.
- `derivative(x, order=n)` is right on uneven times and across skips.
- Stencils compile over ten times faster at 4,096 ranks. Loops of up to 2,000 shifts compile, and `reshape` takes any spatial shape.
- A large POD takes less CPU.
- Each worker keeps buffers ready for a simulation that speeds up. They take up to 96 MiB more, within its limit.
- Commands start sooner, and `watch --json` is quicker on large arrays.
- An analyst is warned when the run was aborted.

## 0.2.0

### Wrong answers and losses, fixed

- `put` could overrun `put_timeout` after a job was submitted, and on step 0 with static arrays.
- Accepted steps got no result if the simulation died during a recovery, or if a worker had to pass on 2 GiB at once.
- After the loss of the scheduler and most workers, a rank could be told `skipped` for an admitted step.
- A rank could leave its static arrays unsent when it closed, or be told `accepted` for a piece that an aborted run never got.
- Ten jobs with different strides could hold up ranks and the cluster for over a minute.
- A cut between workers could go unnoticed while jobs came and went.
- All executors drew the same numbers from `np.random`.
- A function that wrote to its argument could change another task's input, or a scan's state.
- `np.average` with static weights, wide or reflected `np.pad`, ties in a flat `argmax`, and some float32 roots under a sum
  differed from NumPy.
- The exact PCA of float32 data got weak directions wrong, and a POD missed modes that began late.
- `alert` could name a quiet element as its peak, and miss 64-bit integers above 2^53.
- `to_xarray` showed a skipped step's alert as fired, and a table lost its rows after a timeout.
- The Slurm script ended the analyst's script when the simulation failed.
- The dashboard's banner stayed green while an alert was failing, and its series went blank under overload.

### Improvements

- The copy in `put` is quicker for large pieces, strided ones too. See Performance.
- Chains of float arithmetic, matrix products and POD are quicker. POD needs about half the memory.
- Saturated links rarely evict a healthy worker.
- `close` is a little quicker on slow links.
- A late reader no longer adds to the scheduler's bytes.
- The dashboard's link carries a token that can only view. The cluster's token still works.
- Slices shrink the contract through `gradient`, `roll`, `pad`, `stack`, lists of indices and the `nan` reductions.
- Contracts print sizes in decimal units, as `status` does.
