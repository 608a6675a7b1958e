# A cluster is replaced under a running simulation

## The problem

A model that stressed 0.7.0 replaced a whole cluster in three ways. The simulation always survived, but somebody had to be there.

| The old cluster | What happened |
|---|---|
| Was killed | The jobs were gone, readers raised `ClusterError`, and 27 steps stayed `pending`. |
| Had 15 s of warning | The same. |
| Lost power | The new cluster still waited after 90 s (bug 6022). |

Much was there already. Ranks form a new run on the next cluster, a recipe with a directory goes on from its last saved state and names the gap, and a recorder saves until the open steps are done once all workers have had SIGTERM.

## Recipes

The scheduler keeps its living recipes in one file beside the log. One that somebody starts reads that file, and takes the recipes on if no worker brings a job.

| Choice | Why |
|---|---|
| A recipe keeps its id. | Every reader finds its job by id, so the dashboard and the recorder needed no change. The feed only has to notice that spans are counted anew. Following the name would have made the change a replacement, at which `job.results` ends. |
| The recipes are in the new cluster's first placement. | A reader that saw a placement without its job would take it for forgotten. Restoring them only once ranks had come would also have let a batch script's `submit` get in first, under a new id. |
| A file for each scheduler, and not an entry of the log. | A submit must not wait for the file system, and a recipe can be large. A deposed scheduler writes only its own file. The price is that a kill within about 0.1 s of a submit or a cancel can undo it. |
| A restored recipe gives way to any submit of its name. | Batch scripts for 0.7.0 repeat their `tailrace submit`, perhaps of an edited file, and would otherwise fail with "a job of that name is running". At first even the very same recipe replaced it, and the study's script showed its readers ending there. So that now changes nothing. |
| `tailrace stop` forgets the recipes. | In 0.7.0 it ends the jobs, and `watch` and recorders with them. SIGTERM is the orderly end that expects a successor. |
| A list of runs is kept only for a recipe without a directory. | Without any, tables and the dashboard would hide all earlier rows. With a directory, a second list would undo a user's restoring of a backup. |
| Readers get a warning, and no `ResultsMissed`. | That error would end a plain loop, which is the reader that has nobody beside it. |

A file of another release is left out with a warning, so its format needs no number.

## The fence

The three conditions below lost data, and [have been replaced](giving-up.md). The fence itself stays.

Silence alone gives up no confirmed data. So the new scheduler goes on without silent workers only if all of this holds:

1. Somebody has started it, and no worker that has reported has ever had a placement.
2. For 16 s the log has answered, and no old worker has answered a call. An old side that is alive and can write the log takes it back within that time.
3. A whole simulation waits in its lobbies.

Its first entry then has no base, and names its own epoch as the fence. A worker that reports a placement from before the fence is dismissed, and starts again empty.

The first idea was to check the fence when a worker registers. But a worker that the new scheduler has sealed registers with the new epoch, and one that registers while the entry is still being appended would be dismissed by a scheduler that may yet lose the log.
A report has neither race, since a seal follows its entry.

A new cluster id would have fenced the old workers with no new code. But the scheduler would have had to start over with a new contact file, and the id is what tells a replacement from a user's wish for an empty cluster.

It first seemed that no fence was needed, since the newer placement wins anyway. That fails if the new cluster has had no job, or has died too. The old workers would then bring back a run that the same ranks still match.
The model finds this with the planted error "no fence". With the fence it finds no state in which a result passes from one cluster into the other, with two machines, two schedulers and four entries.

## The steps that ranks still hold

A rank copies the steps that it has promised, even once its cluster is gone. On the new cluster it reports the first of those as its position. When an offer comes, it looks for the new cut's tiles among the old ones, by their parts, and votes and puts at once.
The scheduler and the workers see only a rank that is quick, and then skips a stretch. So admission needed no change, and no byte is copied again.

| Which steps | Why not |
|---|---|
| All that are pending | A quick analysis may have published and saved steps that were pending for a slow one. The new run would supersede those, fire its alerts again, and go back behind its saved state. |
| Those that the primary has not confirmed | That was built first. But a primary now holds its confirmations back for up to eight steps. |
| **Those put after the primary's link had closed, or had been silent for 1.5 s** | Chosen. Only a cluster that hears the ranks while they do not hear it can have published them, and the new run then supersedes those results. |

In one run with ten steps a second, 64 steps were pending after a kill, and the new cluster accepted 58 of them.
If the new cluster is lost too before a rank has caught up, the rest of those steps stay `pending`. The simulation's own puts are skipped while a rank catches up. That takes a few round trips, so with a solver that holds the GIL it may cost as many steps as it saves. That was not measured.

## Both holders of a state are dead

The step that was lost here [no longer is](bugs/8407-a-lost-state-is-found-out-by-losing-a-step.md).

In 0.7.0 the analysis started afresh beside a good checkpoint. Now its coordinator writes the lost step with the state version `RECALLING`, and writes nothing more. A helper process lists the directory, and the next epoch gives the pipeline the last saved state of its line as an origin, exactly as at a restart. The admitted steps wait, so only one is lost.

| Other design | Why not |
|---|---|
| Compile the recipe again, as its own replacement. | A version has one program in a leg. Under a new id, `job.results` would end. The promised steps would also go to the fresh state, and be thrown away. |
| Let the analysis go on afresh, and exchange its state at the next epoch. | The scheduler's watermark lags behind the coordinator's, so there is no one step at which to exchange it. A pipeline that stands still has one. |
| Keep the last saved state's description in the placement. | Each save would then send a message to every worker, against the fifth promise. |

A state that is lost before it has taken a step starts afresh, so a damaged file is tried only once.

## Workers on the simulation's nodes

The scheduler already had a way to keep a machine's ranks from some workers, for detours. But a worker that any rank avoids takes no ranks when the loads are evened out, and here that would be every worker.
So the ranks are placed as before, and those that have landed on their own machine trade with others of like loads. Trades alone failed the test with two machines and two hot ranks, which had both gone to one machine. What is left after the trades now moves to the least loaded worker elsewhere.

What a memory-bound solver loses to such workers has not been measured.

## Test

`tests/cluster/test_replacement.py` runs one simulation through four clusters: the first has SIGTERM, the second is killed, and the third is frozen and later woken. Each rank's block is 1 at the step's number, so a sum over time shows exactly which steps it has.
Every value that a plain reader gets, and every recorded row, is compared with what its `since`, its `reason` and the skipped results say. Frozen processes stand in for a loss of power, so their kernel still accepts connections. The simulator has the truly silent case.

The study's own script cuts the machines' network namespaces off, with four steps a second and a new cluster 5 s later. These are single runs on four busy cores.

| Fault | The kept analyses went on after | Steps left `pending` |
|---|---|---|
| All killed | 12 s | 6, where 0.7.0 left 27 |
| All without power | 27 s, where 0.7.0 still waited after 90 s | 9 |
| Both holders killed | 5 s, from the save after step 25, with one step `lost` | 0 |

In the first two, only the alert got the steps that the ranks held. The kept job had a lower priority, and was ready 2 s later.
